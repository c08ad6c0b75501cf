package vsrlog;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A session with a cluster that runs a plain log. Threads can share it. Writes execute in the order of the calls. */
public final class LogClient implements AutoCloseable {
    private final Session session;

    private LogClient(Session session) {
        this.session = session;
    }

    /** Connects with the default options. */
    public static LogClient connect(Path configPath) {
        return connect(configPath, ClientOptions.DEFAULT);
    }

    /** Connects to the cluster of a configuration file, or throws a {@link VsrlogException}. */
    public static LogClient connect(Path configPath, ClientOptions options) {
        return new LogClient(Session.connectSession(configPath, options));
    }

    /** Appends a record, and yields its position once it is synced on a quorum. */
    public CompletableFuture<Position> append(byte[] record) {
        return appendBatch(List.of(record));
    }

    /** Appends all of the records or none, and yields the position of the first. */
    public CompletableFuture<Position> appendBatch(List<byte[]> records) {
        ByteBuffer request = Codec.encodeRecords(Codec.NO_ARGUMENTS, records);
        return session.startCall(Operation.APPEND, request, Codec::decodePosition);
    }

    /**
     * Like {@link #appendBatch}, but fails with {@link ErrorKind#POSITION_MISMATCH} unless {@code expectedLast} equals
     * the result of {@link #findLastPosition}. Repeating it after an unknown outcome never appends twice.
     */
    public CompletableFuture<Position> appendAfter(Position expectedLast, List<byte[]> records) {
        ByteBuffer request = Codec.encodeRecords(Arguments.builder().position(expectedLast).build(), records);
        return session.startCall(Operation.APPEND_AFTER, request, Codec::decodePosition);
    }

    /** Yields the log's only writer. From then on, every other append fails with {@link ErrorKind#FENCED}. */
    public CompletableFuture<LogWriter> acquireWriter() {
        return session.startCall(
                Operation.ACQUIRE_WRITER,
                Codec.NO_ARGUMENTS,
                (header, data) -> new LogWriter(session, header.callId(), header.position()));
    }

    /** Yields the position of the last record, or {@link Position#ZERO} if there has been none. */
    public CompletableFuture<Position> findLastPosition() {
        return session.startCall(Operation.FIND_LAST_POSITION, Codec.NO_ARGUMENTS, Codec::decodePosition);
    }

    /** Yields up to {@code maxCount} records from a position on. It waits for no new record. */
    public CompletableFuture<List<LogRecord>> readRecords(Position from, int maxCount) {
        Codec.checkRange("maxCount", maxCount, Integer.MAX_VALUE);
        Arguments arguments = Arguments.builder().position(from).maxCount(maxCount).build();
        return session.startCall(Operation.READ_RECORDS, arguments, Codec::decodeRecords);
    }

    /** Returns the records from a position on. Reads fail with {@link ErrorKind#ROLLED_BACK} if it is of another history. */
    public Subscription<LogRecord> subscribe(Position from) {
        Arguments arguments = Arguments.builder().position(from).build();
        return new Subscription<>(session, Operation.SUBSCRIBE, arguments, Codec::decodeRecords);
    }

    /** Yields what the log holds. */
    public CompletableFuture<LogBounds> getBounds() {
        return session.startCall(
                Operation.GET_BOUNDS, Codec.NO_ARGUMENTS, (header, data) -> LogBounds.readFrom(data, data.position()));
    }

    /** Permanently removes the records before {@code firstOp}. It needs {@link ClientOptions#withOperatorRole}. */
    public CompletableFuture<Void> trim(long firstOp) {
        // As an unsigned number, a negative op would remove every record.
        Codec.checkRange("firstOp", firstOp, Long.MAX_VALUE);
        Arguments arguments = Arguments.builder().position(new Position(firstOp, 0)).build();
        return session.startCall(Operation.TRIM, arguments, Codec::decodeNothing);
    }

    /** Stores the position at which {@code consumer} continues. */
    public CompletableFuture<Void> storeOffset(String consumer, Position position) {
        return session.startCall(Operation.STORE_OFFSET, encodeConsumer(consumer, position), Codec::decodeNothing);
    }

    /** Yields the stored position of {@code consumer}. */
    public CompletableFuture<Optional<Position>> findOffset(String consumer) {
        return session.startCall(
                Operation.FIND_OFFSET,
                encodeConsumer(consumer, Position.ZERO),
                (header, data) -> Codec.decodeItems(data, Position.BYTES, Position::readFrom).stream().findFirst());
    }

    /** Deletes the stored position of {@code consumer}, if it has one. */
    public CompletableFuture<Void> deleteOffset(String consumer) {
        ByteBuffer request = encodeConsumer(consumer, Position.ZERO);
        return session.startCall(Operation.DELETE_OFFSET, request, Codec::decodeNothing);
    }

    /** Completes when the client has room for a call of any size, which avoids {@link ErrorKind#QUEUE_FULL}. */
    public CompletableFuture<Void> waitForCapacity() {
        return session.startCall(Operation.WAIT_FOR_CAPACITY, Codec.NO_ARGUMENTS, Codec::decodeNothing);
    }

    /** Ends the session, fails the incomplete calls and frees the client's threads. */
    @Override
    public void close() {
        session.closeSession();
    }

    private static ByteBuffer encodeConsumer(String consumer, Position position) {
        byte[] name = Codec.encodeText(consumer);
        return Codec.allocateRequest(Arguments.builder().position(position).build(), name.length).put(name);
    }
}
