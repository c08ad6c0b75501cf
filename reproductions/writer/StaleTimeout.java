import java.nio.file.Path;
import java.time.Duration;
import java.util.Scanner;
import vsrlog.*;

/** Waits briefly, and reads again after a line on standard input. */
public class StaleTimeout {
    public static void main(String[] arguments) throws Exception {
        try (LogClient log = LogClient.connect(Path.of(arguments[0]), ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(2)))) {
            Subscription<LogRecord> subscription = log.subscribe(Position.ZERO);
            subscription.nextBatch(Duration.ofMillis(500));
            System.out.println("waited");
            new Scanner(System.in).nextLine();
            try {
                System.out.println("records " + subscription.nextBatch().size());
            } catch (VsrlogException error) {
                System.out.println(error.getKind() + " " + error.getMessage());
            }
        }
    }
}
