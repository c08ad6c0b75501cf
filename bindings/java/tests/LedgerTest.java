package tests;

import static tests.Assertions.*;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import vsrlog.*;

final class LedgerTest {
    private final LedgerClient ledger;
    /** It has no limit. */
    private final Uint128 bank = LedgerClient.generateTransferId();
    /** It cannot be overdrawn. */
    private final Uint128 customer = Uint128.of(UUID.randomUUID());

    private LedgerTest(LedgerClient ledger) {
        this.ledger = ledger;
        Account account = new Account(customer, 7, 65535, Account.DEBITS_MUST_NOT_EXCEED_CREDITS | Account.ACCEPTS_OVERDRAFT, -1);
        var reply = ledger.createAccounts(List.of(Account.builder().id(bank).ledger(7).build(), account)).join();
        assertEqual(reply.results(), List.of(AccountResult.OK, AccountResult.OK));
        var states = ledger.lookupAccounts(List.of(customer, LedgerClient.generateTransferId())).join().results();
        assertEqual(List.of(states.get(0).orElseThrow().account(), states.get(1)), List.of(account, Optional.empty()));
    }

    public static void main(String[] arguments) throws Exception {
        try (LedgerClient ledger = LedgerClient.connect(LEDGER_CONFIG, OPTIONS)) {
            new LedgerTest(ledger).testTransfersExecuteOnceAndInOrderAcrossFailover();
            new LedgerTest(ledger).testHoldsReferencesAndControls();
            new LedgerTest(ledger).testStatementsHaveRunningTotals();
            new LedgerTest(ledger).testConcurrentLookupsGetTheirOwnResults();
            new LedgerTest(ledger).testGrantsAndAuditLog();
            new LedgerTest(ledger).testReportsEndAtAnOp();
            new LedgerTest(ledger).testInvalidCallsHaveNoEffect();
        }
        testUint128KeepsAllBits();
    }

    private static Transfer.Builder buildTransfer(Uint128 debit, Uint128 credit, long amount) {
        Transfer.Builder builder = Transfer.builder().id(LedgerClient.generateTransferId()).ledger(7);
        return builder.debitAccountId(debit).creditAccountId(credit).amount(amount);
    }

    private TransferOutcome submitTransfer(Transfer transfer) {
        return ledger.createTransfers(List.of(transfer)).join().results().get(0);
    }

    private AccountState lookupCustomer() {
        return ledger.lookupAccounts(List.of(customer)).join().results().get(0).orElseThrow();
    }

    private void testGrantsAndAuditLog() {
        long op = ledger.createTransfers(List.of(buildTransfer(bank, customer, 1).build())).join().op();
        String caller = ledger.lookupCallers(List.of(op)).join().get(0).orElseThrow();
        List<AuditEvent> events = ledger.listEvents(AuditFilter.builder().accountId(customer).build(), caller).join().events();
        assertEqual(events.stream().map(AuditEvent::action).toList(), List.of("create_account"));
        assertEqual(events.get(0).details().get("code"), "65535");
        Grant grant = new Grant(Permission.TRANSFERS, List.of(3, 7));
        assertRefusal(ErrorKind.NOT_PERMITTED, () -> ledger.setGrant(caller, grant).join());
        try (LedgerClient operator = LedgerClient.connect(LEDGER_CONFIG, OPTIONS.withOperatorRole())) {
            assertRefusal(ErrorKind.INVALID_REQUEST, () -> operator.setGrant("operator:x", grant).join());
            operator.setGrant(caller, grant).join();
            assertEqual(operator.listGrants().join(), java.util.Map.of(caller, grant));
            assertRefusal(ErrorKind.NOT_PERMITTED, () -> ledger.lookupAccounts(List.of(bank)).join());
            var transfers = List.of(buildTransfer(bank, customer, 1).build(), buildTransfer(bank, customer, 1).ledger(8).build());
            var outcomes = ledger.createTransfers(transfers).join().results();
            assertEqual(outcomes.stream().map(TransferOutcome::result).toList(), List.of(TransferResult.OK, TransferResult.NOT_GRANTED));
            operator.removeGrant(caller).join();
        }
        AuditPage page = ledger.listEvents(AuditFilter.builder().firstOp(op).build(), "").join();
        assertEqual(page.events().stream().map(AuditEvent::action).toList(), List.of("set_grant", "remove_grant"));
        assertEqual(page.nextOp(), page.events().get(1).op() + 1);
    }

    private static <T> List<T> readUntilEnd(Subscription<T> export) throws InterruptedException {
        List<T> items = new ArrayList<>();
        try (export) {
            while (!export.isFinished()) {
                items.addAll(export.nextBatch());
            }
        }
        return items;
    }

    private void testReportsEndAtAnOp() throws Exception {
        long op = ledger.createTransfers(List.of(buildTransfer(bank, customer, 5).build())).join().op();
        var later = ledger.createTransfers(List.of(buildTransfer(bank, customer, 7).build())).join();
        assertEqual(ledger.findOpBeforeTime(later.timestampNs()).join(), later.op() - 1);
        var transfers = readUntilEnd(ledger.exportTransfersUntil(new Position(op, 0), op));
        assertEqual(transfers.stream().map(state -> state.transfer().amount()).toList(), List.of(5L));
        List<AccountState> accounts = readUntilEnd(ledger.exportAccounts(op));
        assertEqual(accounts.get(accounts.size() - 1).credits().toBigInteger(), BigInteger.valueOf(5));
        LedgerTotals sums = ledger.getTrialBalance(op).join().stream().filter(it -> it.ledger() == 7).findAny().orElseThrow();
        assertEqual(sums.accountCount(), accounts.stream().filter(state -> state.account().ledger() == 7).count());
        assertEqual(sums.debitBalances(), sums.creditBalances());
    }

    private void testTransfersExecuteOnceAndInOrderAcrossFailover() throws Exception {
        int batchCount = 60;
        int batchSize = 500;
        int maxCallCount = 8;
        Position start = new Position(ledger.getSummary().join().op() + 1, 0);
        List<Transfer> submitted = new ArrayList<>();
        List<CompletableFuture<BatchReply<TransferOutcome>>> calls = new ArrayList<>();
        Transfer.Builder builder = buildTransfer(bank, customer, 3);
        for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
            if (batchIndex >= maxCallCount) {
                calls.get(batchIndex - maxCallCount).join();
            }
            LedgerClient.generateTransferIds(batchSize).forEach(id -> submitted.add(builder.id(id).build()));
            calls.add(ledger.createTransfers(submitted.subList(batchIndex * batchSize, submitted.size())));
            if (batchIndex == batchCount / 2) {
                killPrimary("LEDGER_PRIMARY_PID");
            }
        }
        try (Subscription<TransferState> export = ledger.exportTransfers(start)) {
            List<TransferState> states = readItems(export, submitted.size());
            assertEqual(states.stream().map(TransferState::transfer).toList().equals(submitted), true);
            for (int index = 0; index < states.size(); index++) {
                BatchReply<TransferOutcome> reply = calls.get(index / batchSize).join();
                assertEqual(reply.results().get(index % batchSize).result(), TransferResult.OK);
                assertEqual(states.get(index).position(), new Position(reply.op(), reply.firstItemIndex() + index % batchSize));
            }
        }
        BatchReply<TransferOutcome> firstReply = calls.get(0).join();
        Position firstPosition = new Position(firstReply.op(), firstReply.firstItemIndex());
        TransferState second;
        try (var export = ledger.exportTransfers(firstPosition.toNext())) {
            second = export.nextBatch().get(0);
            assertEqual(second.transfer(), submitted.get(1));
        }
        Position lost = new Position(firstPosition.op(), 1, second.position().timeline() + 1);
        try (var export = ledger.exportTransfers(lost)) {
            assertRefusal(ErrorKind.ROLLED_BACK, () -> export.nextBatch());
        }
        assertEqual(submitTransfer(submitted.get(0)).result(), TransferResult.EXISTS);
        assertEqual(lookupCustomer().credits(), Uint128.of(3L * batchCount * batchSize));
    }

    private void testHoldsReferencesAndControls() throws Exception {
        Uint128 reference = new Uint128(-1, 1);
        Transfer.Builder builder = buildTransfer(customer, bank, 80).code(9).timeoutS(3600).reference(reference);
        Transfer hold = builder.userData(5).valueDate(20300101).flags(Transfer.PENDING | Transfer.UNIQUE_REFERENCE).build();
        Transfer duplicate = builder.id(LedgerClient.generateTransferId()).build();
        Transfer deposit = buildTransfer(bank, customer, 100).build();
        var first = ledger.createTransfers(List.of(deposit, hold, duplicate, buildTransfer(customer, bank, 21).build())).join();
        assertEqual(
                first.results().stream().map(TransferOutcome::result).toList(),
                List.of(TransferResult.OK, TransferResult.OK, TransferResult.DUPLICATE_REFERENCE, TransferResult.EXCEEDS_CREDITS));
        assertEqual(
                ledger.lookupHolds(List.of(deposit.id(), hold.id())).join().results(),
                List.of(Optional.empty(), Optional.of(new Hold(hold.id(), customer, bank, 80, 7, 9, first.timestampNs() + 3_600_000_000_000L))));
        assertEqual(
                ledger.listHolds(customer, Uint128.ZERO, 10).join(), List.of(new Hold(hold.id(), customer, bank, 80, 7, 9, first.timestampNs() + 3_600_000_000_000L)));
        assertEqual(ledger.listHolds(customer, hold.id(), 10).join(), List.of());
        assertEqual(
                ledger.lookupReferences(7, List.of(reference, bank)).join().results(),
                List.of(Optional.of(hold.id()), Optional.empty()));

        Transfer post = buildTransfer(Uint128.ZERO, Uint128.ZERO, Transfer.WHOLE_AMOUNT)
                .pendingId(hold.id()).flags(Transfer.POST_PENDING).build();
        assertEqual(submitTransfer(post), new TransferOutcome(80, TransferResult.OK));
        var states = ledger.lookupTransfers(List.of(hold.id(), post.id(), LedgerClient.generateTransferId())).join().results();
        assertEqual(states.get(0).transfer(), hold);
        assertEqual(ledger.findHoldRelease(hold.id()).join(), states.get(1));
        assertEqual(states.get(1).amounts(), new Amounts(80, 0, 80));
        assertEqual(List.of(states.get(2).presence(), states.get(2).result()), List.of(Presence.NOT_FOUND, TransferResult.UNKNOWN));
        AccountState past = ledger.lookupAccountsAt(first.op(), List.of(customer)).join().results().get(0).orElseThrow();
        assertEqual(List.of(past.debits(), past.credits(), past.debitsPending()), List.of(Uint128.ZERO, Uint128.of(100), Uint128.of(80)));
        try (var export = ledger.exportTransfers(ledger.findPositionAtTime(first.timestampNs()).join())) {
            assertEqual(readItems(export, 2).get(1), states.get(0));
        }

        AccountUpdate update = AccountUpdate.builder().id(customer).overdraftLimit(50).flags(AccountControls.CREDITS_FROZEN).build();
        assertEqual(ledger.updateAccounts(List.of(update)).join().results(), List.of(AccountResult.OK));
        assertEqual(lookupCustomer().controls(), new AccountControls(50, 1, update.flags()));
        assertEqual(submitTransfer(buildTransfer(bank, customer, 1).build()).result(), TransferResult.CREDITS_FROZEN);
    }

    private void testStatementsHaveRunningTotals() {
        List<Transfer> transfers = List.of(
                buildTransfer(bank, customer, 100).build(),
                buildTransfer(customer, bank, 30).build(),
                buildTransfer(customer, bank, 20).flags(Transfer.PENDING).build());
        transfers.forEach(this::submitTransfer);
        var states = ledger.lookupTransfers(transfers.stream().map(Transfer::id).toList()).join().results();
        List<StatementRow> rows = List.of(
                new StatementRow(states.get(0), new AccountTotals(Uint128.ZERO, Uint128.of(100), Uint128.ZERO, Uint128.ZERO)),
                new StatementRow(states.get(1), new AccountTotals(Uint128.of(30), Uint128.of(100), Uint128.ZERO, Uint128.ZERO)),
                new StatementRow(states.get(2), new AccountTotals(Uint128.of(30), Uint128.of(100), Uint128.of(20), Uint128.ZERO)));

        StatementQuery.Builder query = StatementQuery.builder().accountId(customer);
        StatementPage first = ledger.getStatement(query.build(), 2).join();
        assertEqual(first.rows(), rows.subList(0, 2));
        assertEqual(List.of(first.account().id(), first.lastOp()), List.of(customer, states.get(2).position().op()));
        StatementPage second = ledger.continueStatement(first.cursor().orElseThrow(), 2).join();
        assertEqual(
                List.of(second.openingTotals(), second.rows(), second.cursor()),
                List.of(rows.get(1).totals(), rows.subList(2, 3), Optional.empty()));
        query.flags(StatementQuery.NEWEST_FIRST);
        assertEqual(ledger.getStatement(query.build(), 2).join().rows(), List.of(rows.get(2), rows.get(1)));
        query.fromTimeNs(states.get(1).timestampNs()).toTimeNs(states.get(2).timestampNs());
        assertEqual(ledger.getStatement(query.build(), 2).join().rows(), rows.subList(1, 2));

        assertRefusal(ErrorKind.INVALID_REQUEST, () -> ledger.getStatement(query.build(), 0).join());
        assertRefusal(ErrorKind.INVALID_REQUEST, () -> ledger.continueStatement(new byte[3], 1).join());
        assertRefusal(ErrorKind.ACCOUNT_NOT_FOUND, () -> ledger.getStatement(query.accountId(transfers.get(0).id()).build(), 1).join());
        assertThrows(IllegalArgumentException.class, () -> ledger.getStatement(query.fromTimeNs(-1).build(), 1));
    }

    private void testConcurrentLookupsGetTheirOwnResults() {
        List<Uint128> ids = LedgerClient.generateTransferIds(1000);
        ledger.createAccounts(ids.stream().map(id -> Account.builder().id(id).ledger(7).build()).toList()).join();
        var calls = ids.stream().map(id -> ledger.lookupAccounts(List.of(id))).toList();
        var states = calls.stream().flatMap(call -> call.join().results().stream());
        assertEqual(states.map(state -> state.orElseThrow().account().id()).toList(), ids);
    }

    private void testInvalidCallsHaveNoEffect() {
        assertRefusal(ErrorKind.INVALID_REQUEST, () -> ledger.createTransfers(List.of()).join());
        ledger.lookupAccounts(Collections.nCopies(LedgerClient.MAX_BATCH_SIZE, bank)).join();
        assertRefusal(ErrorKind.INVALID_REQUEST, () -> ledger.lookupAccounts(Collections.nCopies(LedgerClient.MAX_BATCH_SIZE + 1, bank)).join());
        assertRefusal(ErrorKind.CONFIG, () -> LedgerClient.connect(Path.of("missing.toml")));
        assertThrows(IllegalArgumentException.class, () -> submitTransfer(buildTransfer(bank, customer, -1).build()));
        assertThrows(IllegalArgumentException.class, () -> buildTransfer(bank, customer, 1).code(65536).build());
        assertThrows(IllegalArgumentException.class, () -> ledger.updateAccounts(List.of(new AccountUpdate(customer, -1, 0, 0))));
        assertEqual(lookupCustomer().credits(), Uint128.ZERO);
    }

    private static void testUint128KeepsAllBits() {
        Uint128 value = new Uint128(-1, 2);
        assertEqual(value.toString(), "340282366920938463444927863358058659842");
        assertEqual(List.of(Uint128.of(value.toBigInteger()), Uint128.of(value.toUuid())), List.of(value, value));
        assertEqual(LedgerClient.generateTransferId().toUuid().version(), 7);
        assertThrows(IllegalArgumentException.class, () -> Uint128.of(BigInteger.ONE.shiftLeft(128)));
    }
}
