package tests;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import vsrlog.ClientOptions;
import vsrlog.ErrorKind;
import vsrlog.Subscription;
import vsrlog.VsrlogException;

/** What the tests share. bindings/tests/test_bindings.py starts their clusters, and sets the variables. */
final class Assertions {
    /** Only a failing test reaches these timeouts. */
    static final ClientOptions OPTIONS =
            ClientOptions.DEFAULT.withTimeout(Duration.ofMinutes(2)).withConnectTimeout(Duration.ofMinutes(2));

    static final Path LEDGER_CONFIG = Path.of(System.getenv("LEDGER_CONFIG"));
    static final Path LOG_CONFIG = Path.of(System.getenv("LOG_CONFIG"));

    private Assertions() {}

    static void assertEqual(Object actual, Object expected) {
        if (!Objects.equals(actual, expected)) {
            throw new AssertionError("got " + actual + ", expected " + expected);
        }
    }

    static <T extends Exception> T assertThrows(Class<T> expectedClass, Callable<?> action) {
        try {
            throw new AssertionError("got " + action.call() + ", expected " + expectedClass);
        } catch (CompletionException error) {
            return expectedClass.cast(error.getCause());
        } catch (Exception error) {
            return expectedClass.cast(error);
        }
    }

    static VsrlogException assertRefusal(ErrorKind expectedKind, Callable<?> action) {
        VsrlogException error = assertThrows(VsrlogException.class, action);
        assertEqual(List.of(error.getKind(), error.mayHaveExecuted()), List.of(expectedKind, false));
        return error;
    }

    static void killPrimary(String variable) {
        assertEqual(ProcessHandle.of(Long.parseLong(System.getenv(variable))).orElseThrow().destroyForcibly(), true);
    }

    static <T> List<T> readItems(Subscription<T> subscription, int count) throws InterruptedException {
        List<T> items = new ArrayList<>();
        while (items.size() < count) {
            items.addAll(subscription.nextBatch());
        }
        return items;
    }
}
