package vsrlog;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The only client that may append to a log. The log holds a prefix of its appends, so a success confirms all earlier
 * ones. After an append has thrown, or its future has failed or was cancelled, new ones fail with
 * {@link ErrorKind#WRITER_STOPPED}.
 */
public final class LogWriter implements AutoCloseable {
    private final Session session;
    private final Arguments arguments;
    private final Position previousPosition;
    /** The native writer does not see the failures that originate in Java. */
    private volatile boolean hasFailed;

    LogWriter(Session session, long handle, Position previousPosition) {
        this.session = session;
        this.arguments = Arguments.builder().handle(handle).build();
        this.previousPosition = previousPosition;
    }

    /** Returns the position of the last record before this writer, or {@link Position#ZERO}. */
    public Position getPreviousPosition() {
        return previousPosition;
    }

    /** Like {@link LogClient#append}. */
    public CompletableFuture<Position> append(byte[] record) {
        return appendBatch(Collections.singletonList(record));
    }

    /** Like {@link LogClient#appendBatch}. */
    public CompletableFuture<Position> appendBatch(List<byte[]> records) {
        if (hasFailed) {
            return CompletableFuture.failedFuture(VsrlogException.createRefusal(
                    ErrorKind.WRITER_STOPPED, "an earlier append of this writer has failed, so acquire a new one"));
        }
        try {
            PendingCall<Position> call = new PendingCall<>(Codec::decodePosition, () -> hasFailed = true);
            return session.startCall(Operation.APPEND, Codec.encodeRecords(arguments, records), call);
        } catch (RuntimeException | Error error) {
            hasFailed = true;
            throw error;
        }
    }

    /** Ends this writer after its earlier appends, and lets clients append without a writer again. */
    public CompletableFuture<Void> releaseLog() {
        return session.startCall(Operation.RELEASE_LOG, arguments, Codec::decodeNothing);
    }

    /** Frees the writer. Like a crash, it does not release the log. */
    @Override
    public void close() {
        session.freeHandle(arguments.handle());
    }
}
