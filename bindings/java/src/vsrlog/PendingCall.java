package vsrlog;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Passes the outcome of one call from the dispatcher to its future, on a thread of a {@link CallbackPool}. */
final class PendingCall<T> implements Runnable {
    static final Runnable IGNORE_FAILURE = () -> {};

    private final Codec.Decoder<T> decoder;
    private CallbackPool pool = CallbackPool.selectPool();
    /** Null once a thread has begun to complete it, so that a dependent future does not retain the result. */
    private CompletableFuture<T> future;
    /** The bytes of the completion, or the error that has prevented their copy. */
    private Object outcome;

    /** {@code onFailure} runs before the future fails or is cancelled. */
    PendingCall(Codec.Decoder<T> decoder, Runnable onFailure) {
        this.decoder = decoder;
        this.future = new CallFuture<>(this, onFailure);
    }

    /** Call it before the call starts. */
    CompletableFuture<T> getFuture() {
        return future;
    }

    /** After an {@link OutOfMemoryError} it can be repeated. */
    synchronized void receiveCompletion(long completion) {
        if (future == null) {
            return;
        }
        try {
            outcome = outcome != null ? outcome : NativeLibrary.copyCompletion(completion);
        } catch (OutOfMemoryError error) {
            outcome = error;
        }
        pool.submitTask(this);
    }

    private synchronized void markAwaited() {
        if (pool != CallbackPool.AWAITED && outcome != null) {
            CallbackPool.AWAITED.submitTask(this);
        }
        pool = CallbackPool.AWAITED;
    }

    /** The call can be in two queues, and only its first run has an effect. */
    @Override
    public void run() {
        CompletableFuture<T> claimedFuture;
        Object claimedOutcome;
        synchronized (this) {
            claimedFuture = future;
            claimedOutcome = outcome;
            future = null;
            outcome = null;
        }
        while (claimedFuture != null) {
            try {
                // If the future is already done, this runs the callbacks that an error has left over.
                if (claimedOutcome instanceof byte[] bytes) {
                    completeFuture(claimedFuture, bytes);
                } else {
                    claimedFuture.completeExceptionally((Throwable) claimedOutcome);
                }
                return;
            } catch (RuntimeException | Error error) {
                if (claimedOutcome instanceof byte[]) {
                    claimedOutcome = error;
                } else {
                    CallbackPool.delayRetry();
                }
            }
        }
    }

    private void completeFuture(CompletableFuture<T> claimedFuture, byte[] bytes) {
        ByteBuffer buffer = Codec.wrapBytes(bytes);
        Completion header = Completion.readFrom(buffer, 0);
        buffer.position(Completion.BYTES);
        if (header.errorKind() == ErrorKind.NONE) {
            claimedFuture.complete(decoder.decodeResult(header, buffer));
        } else {
            String message = StandardCharsets.UTF_8.decode(buffer).toString();
            claimedFuture.completeExceptionally(new VsrlogException(header, message));
        }
    }

    /** The future of a call, or one that depends on it. A wait for it moves the call ahead of queued callbacks. */
    private static final class CallFuture<U> extends CompletableFuture<U> {
        private final PendingCall<?> call;
        private final Runnable onFailure;

        CallFuture(PendingCall<?> call, Runnable onFailure) {
            this.call = call;
            this.onFailure = onFailure;
        }

        @Override
        public <V> CompletableFuture<V> newIncompleteFuture() {
            return new CallFuture<>(call, IGNORE_FAILURE);
        }

        @Override
        public U join() {
            call.markAwaited();
            return super.join();
        }

        @Override
        public U get() throws InterruptedException, ExecutionException {
            call.markAwaited();
            return super.get();
        }

        @Override
        public U get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
            call.markAwaited();
            return super.get(timeout, unit);
        }

        @Override
        public boolean completeExceptionally(Throwable error) {
            reportFailure();
            return super.completeExceptionally(error);
        }

        @Override
        public boolean cancel(boolean mayInterruptIfRunning) {
            reportFailure();
            return super.cancel(mayInterruptIfRunning);
        }

        private void reportFailure() {
            if (!isDone()) {
                onFailure.run();
            }
        }
    }
}
