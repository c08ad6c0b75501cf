import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import vsrlog.*;

/** Keeps the given number of appends in flight for 25 s. Each callback holds one lock for 100 microseconds, as for a shared connection. */
public class LockedCallbacks {
    public static void main(String[] arguments) throws Exception {
        LogClient log = LogClient.connect(Path.of(arguments[0]));
        Semaphore window = new Semaphore(Integer.parseInt(arguments[1]));
        Object connection = new Object();
        for (long deadlineNs = System.nanoTime() + 25_000_000_000L; System.nanoTime() < deadlineNs; ) {
            window.acquire();
            log.append(new byte[100]).whenComplete((position, error) -> {
                synchronized (connection) {
                    LockSupport.parkNanos(100_000);
                }
                window.release();
            });
        }
        String outcome = "a new thread started";
        try {
            new Thread(() -> {}).start();
        } catch (OutOfMemoryError error) {
            outcome = error.toString();
        }
        System.out.println("RESULT " + outcome + ", with " + ManagementFactory.getThreadMXBean().getPeakThreadCount() + " threads");
        Runtime.getRuntime().halt(0);
    }
}
