package vsrlog;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The only client that may append to a log. The log holds a prefix of its appends, so a success confirms all earlier
 * ones. After a future has failed, new ones fail with {@link ErrorKind#WRITER_STOPPED}.
 */
public final class LogWriter implements AutoCloseable {
    private final Session session;
    private final Arguments arguments;
    private final Position previousPosition;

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
        return appendBatch(List.of(record));
    }

    /** Like {@link LogClient#appendBatch}. */
    public CompletableFuture<Position> appendBatch(List<byte[]> records) {
        return session.startCall(Operation.APPEND, Codec.encodeRecords(arguments, records), Codec::decodePosition);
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
