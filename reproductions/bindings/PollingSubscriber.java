import java.nio.file.Path;
import java.time.Duration;
import vsrlog.*;

/** Polls a subscription every 200 ms for 12 s, with a wait of the given milliseconds, and counts the errors. */
public class PollingSubscriber {
    public static void main(String[] arguments) throws Exception {
        LogClient log = LogClient.connect(Path.of(arguments[0]), ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(2)));
        Subscription<LogRecord> subscription = log.subscribe(log.append(new byte[1]).join());
        subscription.nextBatch();
        System.out.println("READY");
        int errorCount = 0;
        for (long deadlineNs = System.nanoTime() + 12_000_000_000L; System.nanoTime() < deadlineNs; Thread.sleep(200)) {
            try {
                subscription.nextBatch(Duration.ofMillis(Long.parseLong(arguments[1])));
            } catch (VsrlogException error) {
                errorCount++;
            }
        }
        System.out.println(errorCount);
        System.exit(0);
    }
}
