package vsrlog;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Committed items in log order, each once, across failovers. An exception or an interrupt loses nothing: the next
 * call continues at the same position. Only one thread at a time may read from it. Any may close it.
 *
 * @param <T> The type of an item.
 */
public final class Subscription<T> implements AutoCloseable {
    private final Session session;
    private final long handle;
    private final Codec.Decoder<List<T>> decoder;
    /** The fetch that has started and whose result has not been returned. */
    private CompletableFuture<List<T>> fetch;
    /**
     * Whether that fetch repeats one whose timeout was not reported. Its own timeout is always reported, so it ends
     * without items once the outage is over.
     */
    private boolean isRetry;
    private boolean isFinished;

    Subscription(Session session, Operation operation, Arguments arguments, Codec.Decoder<List<T>> decoder) {
        this(session, operation, Codec.allocateRequest(arguments, 0), decoder);
    }

    Subscription(Session session, Operation operation, ByteBuffer request, Codec.Decoder<List<T>> decoder) {
        this.session = session;
        this.handle = session.openHandle(operation, request);
        this.decoder = decoder;
    }

    /** Returns whether a call has returned an empty list because an export has reached its end. */
    public boolean isFinished() {
        return isFinished;
    }

    /**
     * Waits for the next item, without a limit while the log is idle, and returns it with all that came with it. The
     * list is empty after the last item of an export with an end.
     */
    public List<T> nextBatch() throws InterruptedException {
        return nextBatch(Duration.ofNanos(Long.MAX_VALUE));
    }

    /** Like {@link #nextBatch()}, but returns an empty list after {@code timeout}. */
    public List<T> nextBatch(Duration timeout) throws InterruptedException {
        long timeoutNs = Math.max(0, TimeUnit.NANOSECONDS.convert(timeout));
        long startTimeNs = System.nanoTime();
        List<T> batch = awaitFetch(timeoutNs);
        if (batch.isEmpty() && fetch == null && !isFinished) {
            return awaitFetch(timeoutNs - (System.nanoTime() - startTimeNs));
        }
        return batch;
    }

    /** Returns an empty list after {@code timeoutNs}, or if a repeated fetch has ended without items. */
    private List<T> awaitFetch(long timeoutNs) throws InterruptedException {
        if (fetch == null || (!isRetry && hasTimedOut(fetch))) {
            isRetry = fetch != null;
            int flags = isRetry ? Arguments.RETURN_ON_PROGRESS : 0;
            fetch = session.startCall(Operation.FETCH_BATCH, Arguments.builder().handle(handle).flags(flags).build(), decoder);
        }
        try {
            List<T> batch = fetch.get(timeoutNs, TimeUnit.NANOSECONDS);
            fetch = null;
            return batch;
        } catch (TimeoutException error) {
            return List.of();
        } catch (ExecutionException error) {
            // After any other failure a fetched batch is lost, so the subscription must not continue.
            if (error.getCause() instanceof VsrlogException cause) {
                fetch = null;
                isFinished = cause.getKind() == ErrorKind.END_OF_EXPORT;
                if (isFinished) {
                    return List.of();
                }
            }
            throw VsrlogException.unwrapCause(error);
        }
    }

    /** A timeout that no read was waiting for may be from an outage that is over. */
    private static boolean hasTimedOut(CompletableFuture<?> fetch) {
        return fetch.isCompletedExceptionally() && fetch.handle((batch, error) -> error instanceof VsrlogException cause && cause.getKind() == ErrorKind.TIMEOUT)
                .getNow(false);
    }

    /** Frees the subscription, and fails a read that is waiting. */
    @Override
    public void close() {
        session.freeHandle(handle);
    }
}
