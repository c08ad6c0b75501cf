import java.nio.file.Path;
import java.time.Duration;
import vsrlog.*;

/** Polls a subscription once for each line of its standard input, and prints the outcome. */
public class PromptedSubscriber {
    public static void main(String[] arguments) throws Exception {
        LogClient log = LogClient.connect(Path.of(arguments[0]), ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(2)));
        Subscription<LogRecord> subscription = log.subscribe(log.append(new byte[1]).join());
        var input = new java.util.Scanner(System.in);
        while (input.hasNextLine()) {
            input.nextLine();
            try {
                System.out.println(subscription.nextBatch(Duration.ofSeconds(1)).size() + " records");
            } catch (VsrlogException error) {
                System.out.println(error.getKind());
            }
        }
    }
}
