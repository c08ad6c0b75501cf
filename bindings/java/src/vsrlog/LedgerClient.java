package vsrlog;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A session with a ledger cluster. Threads can share it. Writes execute in the order of the calls, and reads are
 * linearizable. A batch has 1 to {@link #MAX_BATCH_SIZE} items, and is copied before its method returns.
 */
public final class LedgerClient implements AutoCloseable {
    /** The most items in one call. */
    public static final int MAX_BATCH_SIZE = 8000;

    private static final Codec.Decoder<BatchReply<AccountResult>> ACCOUNT_RESULTS =
            createDecoder(AccountResult.BYTES, AccountResult::readFrom);
    private static final Codec.Decoder<BatchReply<Optional<AccountState>>> ACCOUNT_STATES =
            createLookupDecoder(AccountState.BYTES, AccountState::readFrom, state -> state.account().id());

    private final Session session;

    private LedgerClient(Session session) {
        this.session = session;
    }

    /** Connects with the default options. */
    public static LedgerClient connect(Path configPath) {
        return connect(configPath, ClientOptions.DEFAULT);
    }

    /** Connects to the cluster of a configuration file, or throws a {@link VsrlogException}. */
    public static LedgerClient connect(Path configPath, ClientOptions options) {
        return new LedgerClient(Session.connectSession(configPath, options));
    }

    /** Returns one new transfer id. For a batch, {@link #generateTransferIds} is faster. */
    public static Uint128 generateTransferId() {
        return generateTransferIds(1).get(0);
    }

    /** Returns new transfer ids: ascending UUIDv7 with the current time. */
    public static List<Uint128> generateTransferIds(int count) {
        Codec.checkRange("count", count, Integer.MAX_VALUE / 2);
        long[] halves = new long[2 * count];
        NativeLibrary.generateTransferIds(halves);
        return IntStream.range(0, count).mapToObj(index -> new Uint128(halves[2 * index + 1], halves[2 * index])).toList();
    }

    /** Creates accounts. */
    public CompletableFuture<BatchReply<AccountResult>> createAccounts(List<Account> accounts) {
        ByteBuffer request = Codec.encodeItems(Codec.NO_ARGUMENTS, accounts, Account.BYTES, Account::writeTo);
        return session.startCall(Operation.CREATE_ACCOUNTS, request, ACCOUNT_RESULTS);
    }

    /** Replaces the controls of accounts. */
    public CompletableFuture<BatchReply<AccountResult>> updateAccounts(List<AccountUpdate> updates) {
        updates.forEach(update -> Codec.checkRange("overdraftLimit", update.overdraftLimit(), Long.MAX_VALUE));
        ByteBuffer request = Codec.encodeItems(Codec.NO_ARGUMENTS, updates, AccountUpdate.BYTES, AccountUpdate::writeTo);
        return session.startCall(Operation.UPDATE_ACCOUNTS, request, ACCOUNT_RESULTS);
    }

    /**
     * Executes transfers, one after another, in one op. After a failure it is safe to submit the same transfers again,
     * because an id takes effect at most once.
     *
     * @throws IllegalArgumentException If an amount or a timeout is negative, except for {@link Transfer#WHOLE_AMOUNT}
     *     in a post or a balancing transfer.
     */
    public CompletableFuture<BatchReply<TransferOutcome>> createTransfers(List<Transfer> transfers) {
        transfers.forEach(LedgerClient::checkSigns);
        return session.startCall(
                Operation.CREATE_TRANSFERS,
                Codec.encodeItems(Codec.NO_ARGUMENTS, transfers, Transfer.BYTES, Transfer::writeTo),
                createDecoder(TransferOutcome.BYTES, TransferOutcome::readFrom));
    }

    /** Reads accounts at one op. */
    public CompletableFuture<BatchReply<Optional<AccountState>>> lookupAccounts(List<Uint128> ids) {
        return session.startCall(Operation.LOOKUP_ACCOUNTS, encodeIds(Codec.NO_ARGUMENTS, ids), ACCOUNT_STATES);
    }

    /** Reads accounts with their totals exactly after {@code op}. */
    public CompletableFuture<BatchReply<Optional<AccountState>>> lookupAccountsAt(long op, List<Uint128> ids) {
        Arguments arguments = Arguments.builder().position(new Position(op, 0)).build();
        return session.startCall(Operation.LOOKUP_ACCOUNTS_AT, encodeIds(arguments, ids), ACCOUNT_STATES);
    }

    /** Reads transfers of any age. */
    public CompletableFuture<BatchReply<TransferState>> lookupTransfers(List<Uint128> ids) {
        return session.startCall(
                Operation.LOOKUP_TRANSFERS,
                encodeIds(Codec.NO_ARGUMENTS, ids),
                createDecoder(TransferState.BYTES, TransferState::readFrom));
    }

    /** Reads the holds that are open. */
    public CompletableFuture<BatchReply<Optional<Hold>>> lookupHolds(List<Uint128> ids) {
        return session.startCall(
                Operation.LOOKUP_HOLDS,
                encodeIds(Codec.NO_ARGUMENTS, ids),
                createLookupDecoder(Hold.BYTES, Hold::readFrom, Hold::debitAccountId));
    }

    /**
     * Reads up to {@code maxCount} open holds of an account, or of all accounts if {@code accountId} is zero.
     * {@code maxCount} is 1 to {@link #MAX_BATCH_SIZE}, and fewer holds end the list. {@code afterId} is zero, or the id
     * of the previous page's last hold.
     */
    public CompletableFuture<List<Hold>> listHolds(Uint128 accountId, Uint128 afterId, int maxCount) {
        return session.startCall(
                Operation.LIST_HOLDS,
                encodeIds(encodeRowCount(maxCount), List.of(accountId, afterId)),
                (header, data) -> Codec.decodeItems(data, Hold.BYTES, Hold::readFrom));
    }

    /** Reads the post, the void or the expiry that has ended a hold. It is not found if the hold is open or has never existed. */
    public CompletableFuture<TransferState> findHoldRelease(Uint128 id) {
        return session.startCall(
                Operation.FIND_HOLD_RELEASE,
                encodeIds(Codec.NO_ARGUMENTS, List.of(id)),
                (header, data) -> TransferState.readFrom(data, data.position()));
    }

    /** Reads the id of the transfer that has each unique reference in {@code ledger}, if that is remembered. */
    public CompletableFuture<BatchReply<Optional<Uint128>>> lookupReferences(int ledger, List<Uint128> references) {
        return session.startCall(
                Operation.LOOKUP_REFERENCES,
                encodeIds(Arguments.builder().ledger(ledger).build(), references),
                createLookupDecoder(Uint128.BYTES, Uint128::readFrom, id -> id));
    }

    /** Reads the ledger's counters and its balance digest. The reply has one result. */
    public CompletableFuture<BatchReply<Summary>> getSummary() {
        return session.startCall(
                Operation.GET_SUMMARY, Codec.NO_ARGUMENTS, createDecoder(Summary.BYTES, Summary::readFrom));
    }

    /**
     * Reads the first rows of an account's successful transfers, each with the totals after it. The statement ends with
     * the latest write before the call. {@code maxRowCount} is 1 to {@link #MAX_BATCH_SIZE}.
     */
    public CompletableFuture<StatementPage> getStatement(StatementQuery query, int maxRowCount) {
        Codec.checkRange("fromTimeNs", query.fromTimeNs(), Long.MAX_VALUE);
        Codec.checkRange("toTimeNs", query.toTimeNs(), Long.MAX_VALUE);
        ByteBuffer request =
                Codec.encodeItems(encodeRowCount(maxRowCount), List.of(query), StatementQuery.BYTES, StatementQuery::writeTo);
        return session.startCall(Operation.GET_STATEMENT, request, StatementPage::decodeResult);
    }

    /** Reads the rows after those of the page with {@code cursor}. */
    public CompletableFuture<StatementPage> continueStatement(byte[] cursor, int maxRowCount) {
        ByteBuffer request = Codec.allocateRequest(encodeRowCount(maxRowCount), cursor.length).put(cursor);
        return session.startCall(Operation.CONTINUE_STATEMENT, request, StatementPage::decodeResult);
    }

    /** Yields the position from which an export has the transfers since a time in Unix nanoseconds. */
    public CompletableFuture<Position> findPositionAtTime(long timestampNs) {
        Arguments arguments = Arguments.builder().timestampNs(timestampNs).build();
        return session.startCall(Operation.FIND_OP_AT_TIME, arguments, Codec::decodePosition);
    }

    /** Returns the decided transfers from a position on. Each id appears once, with its first result. */
    public Subscription<TransferState> exportTransfers(Position from) {
        return openExport(from, 0, -1);
    }

    /** Like {@link #exportTransfers}, with what remains of the ops from which release 0.1.0 may have discarded some. */
    public Subscription<TransferState> exportIncompleteTransfers(Position from) {
        return openExport(from, Arguments.ALLOW_INCOMPLETE, -1);
    }

    /** Like {@link #exportTransfers}, but ends with the transfers of {@code lastOp}. */
    public Subscription<TransferState> exportTransfersUntil(Position from, long lastOp) {
        Codec.checkRange("lastOp", lastOp, Long.MAX_VALUE);
        return openExport(from, 0, lastOp);
    }

    /** Yields the op after which the accounts had their totals of a time in Unix nanoseconds. */
    public CompletableFuture<Long> findOpBeforeTime(long timestampNs) {
        Arguments arguments = Arguments.builder().timestampNs(timestampNs).build();
        return session.startCall(Operation.FIND_OP_BEFORE_TIME, arguments, (header, data) -> header.position().op());
    }

    /** Adds up all accounts of each ledger, exactly after {@code op}. */
    public CompletableFuture<List<LedgerTotals>> getTrialBalance(long op) {
        return session.startCall(
                Operation.GET_TRIAL_BALANCE,
                encodeOp(op),
                (header, data) -> Codec.decodeItems(data, LedgerTotals.BYTES, LedgerTotals::readFrom));
    }

    /** Returns all accounts in the order of their creation, with their totals exactly after {@code op}. */
    public Subscription<AccountState> exportAccounts(long op) {
        return new Subscription<>(
                session,
                Operation.EXPORT_ACCOUNTS,
                encodeOp(op),
                (header, data) -> Codec.decodeItems(data, AccountState.BYTES, AccountState::readFrom));
    }

    /**
     * Replaces the grant of {@code subject}, which is {@code client:NAME}, {@code reader:NAME} or {@code default}. It
     * needs the operator's role.
     */
    public CompletableFuture<Void> setGrant(String subject, Grant grant) {
        byte[] text = Codec.encodeText(subject);
        int ledgerCount = grant.ledgers().size();
        Arguments arguments = Arguments.builder().maxCount(ledgerCount).flags(grant.permissions()).build();
        ByteBuffer request = Codec.allocateRequest(arguments, (long) Integer.BYTES * ledgerCount + text.length);
        grant.ledgers().forEach(request::putInt);
        return session.startCall(Operation.SET_GRANT, request.put(text), Codec::decodeNothing);
    }

    /** Removes the grant of {@code subject}, so that the default applies. Without a default, everything is permitted. */
    public CompletableFuture<Void> removeGrant(String subject) {
        byte[] text = Codec.encodeText(subject);
        ByteBuffer request = Codec.allocateRequest(Codec.NO_ARGUMENTS, text.length).put(text);
        return session.startCall(Operation.REMOVE_GRANT, request, Codec::decodeNothing);
    }

    /** Reads all grants by their subjects. */
    public CompletableFuture<Map<String, Grant>> listGrants() {
        return session.startCall(Operation.LIST_GRANTS, Codec.NO_ARGUMENTS, Grant::decodeResult);
    }

    /** Reads the first events that match {@code filter} and, unless it is empty, have {@code caller}. */
    public CompletableFuture<AuditPage> listEvents(AuditFilter filter, String caller) {
        byte[] text = Codec.encodeText(caller);
        ByteBuffer request = Codec.allocateRequest(Codec.NO_ARGUMENTS, AuditFilter.BYTES + text.length);
        filter.writeTo(request, Arguments.BYTES);
        request.position(Arguments.BYTES + AuditFilter.BYTES).put(text);
        return session.startCall(Operation.LIST_EVENTS, request, AuditPage::decodeResult);
    }

    /**
     * Reads who submitted the transfers of each of {@code ops}, which must be those of decided transfers. The result is
     * empty for an op of a release before 0.3.0.
     */
    public CompletableFuture<List<Optional<String>>> lookupCallers(List<Long> ops) {
        ByteBuffer request = Codec.encodeItems(Codec.NO_ARGUMENTS, ops, Long.BYTES, (op, buffer, offset) -> buffer.putLong(offset, op));
        return session.startCall(Operation.LOOKUP_CALLERS, request, (header, data) -> {
            List<Optional<String>> callers = new ArrayList<>();
            while (data.hasRemaining()) {
                callers.add(Optional.of(Codec.readText(data)).filter(caller -> !caller.isEmpty()));
            }
            return List.copyOf(callers);
        });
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

    /** The library reads a {@code lastOp} of -1 as the highest op. */
    private Subscription<TransferState> openExport(Position from, int flags, long lastOp) {
        return new Subscription<>(
                session,
                Operation.EXPORT_TRANSFERS,
                Codec.allocateRequest(Arguments.builder().position(from).flags(flags).build(), Long.BYTES).putLong(lastOp),
                (header, data) -> Codec.decodeItems(data, TransferState.BYTES, TransferState::readFrom));
    }

    /** The ledger would read a negative amount as one of at least 2^63. */
    private static void checkSigns(Transfer transfer) {
        int computedAmountFlags = Transfer.POST_PENDING | Transfer.BALANCING_DEBIT | Transfer.BALANCING_CREDIT;
        if (transfer.amount() != Transfer.WHOLE_AMOUNT || (transfer.flags() & computedAmountFlags) == 0) {
            Codec.checkRange("amount", transfer.amount(), Long.MAX_VALUE);
        }
        Codec.checkRange("timeoutS", transfer.timeoutS(), Integer.MAX_VALUE);
    }

    private static Arguments encodeOp(long op) {
        Codec.checkRange("op", op, Long.MAX_VALUE);
        return Arguments.builder().position(new Position(op, 0)).build();
    }

    private static Arguments encodeRowCount(int maxRowCount) {
        Codec.checkRange("maxRowCount", maxRowCount, Integer.MAX_VALUE);
        return Arguments.builder().maxCount(maxRowCount).build();
    }

    private static ByteBuffer encodeIds(Arguments arguments, List<Uint128> ids) {
        return Codec.encodeItems(arguments, ids, Uint128.BYTES, Uint128::writeTo);
    }

    private static <T> Codec.Decoder<BatchReply<T>> createDecoder(int itemBytes, Codec.ItemReader<T> reader) {
        return (header, data) -> new BatchReply<>(
                header.position().op(),
                header.position().index(),
                header.timestampNs(),
                Codec.decodeItems(data, itemBytes, reader));
    }

    /** An item whose key is zero was not found. */
    private static <T> Codec.Decoder<BatchReply<Optional<T>>> createLookupDecoder(
            int itemBytes, Codec.ItemReader<T> reader, Function<T, Uint128> getKey) {
        return createDecoder(itemBytes, (buffer, offset) -> Optional.of(reader.readFrom(buffer, offset))
                .filter(item -> !getKey.apply(item).equals(Uint128.ZERO)));
    }
}
