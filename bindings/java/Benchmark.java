import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import vsrlog.Account;
import vsrlog.AccountState;
import vsrlog.BatchReply;
import vsrlog.LedgerClient;
import vsrlog.Transfer;
import vsrlog.TransferOutcome;
import vsrlog.TransferResult;
import vsrlog.Uint128;

/** Measures the rate of transfers from one process, and checks every result and balance. */
public final class Benchmark {
    private static final int ACCOUNT_COUNT = 100_000;
    private static final int ACCOUNT_BATCH_SIZE = 5000;

    private final SplittableRandom random = new SplittableRandom();
    private final List<Uint128> accountIds = LedgerClient.generateTransferIds(ACCOUNT_COUNT);
    private final long[] expectedBalances = new long[ACCOUNT_COUNT];

    private Benchmark() {}

    public static void main(String[] arguments) {
        if (arguments.length != 4) {
            throw new IllegalArgumentException("usage: Benchmark.java CONFIG BATCH_SIZE CALLS_IN_FLIGHT SECONDS");
        }
        int batchSize = Integer.parseInt(arguments[1]);
        int maxCallCount = Integer.parseInt(arguments[2]);
        Benchmark benchmark = new Benchmark();
        try (LedgerClient ledger = LedgerClient.connect(Path.of(arguments[0]))) {
            benchmark.createAccounts(ledger);
            double rate = benchmark.measureRate(ledger, batchSize, maxCallCount, Double.parseDouble(arguments[3]));
            benchmark.checkBalances(ledger);
            System.out.printf("%.0f transfers/s%n", rate);
        }
    }

    private void createAccounts(LedgerClient ledger) {
        for (int start = 0; start < ACCOUNT_COUNT; start += ACCOUNT_BATCH_SIZE) {
            List<Uint128> ids = accountIds.subList(start, start + ACCOUNT_BATCH_SIZE);
            ledger.createAccounts(ids.stream().map(id -> Account.builder().id(id).ledger(1).build()).toList()).join();
        }
    }

    /** It prefers the low debit accounts, so that a few are far busier than the others. */
    private List<Transfer> drawTransfers(int count) {
        List<Transfer> transfers = new ArrayList<>(count);
        Transfer.Builder builder = Transfer.builder().ledger(1);
        for (Uint128 id : LedgerClient.generateTransferIds(count)) {
            double value = random.nextDouble();
            int debit = (int) (value * value * value * ACCOUNT_COUNT);
            int credit = (debit + random.nextInt(1, ACCOUNT_COUNT)) % ACCOUNT_COUNT;
            long amount = 1 + random.nextLong(1000);
            expectedBalances[debit] -= amount;
            expectedBalances[credit] += amount;
            builder.id(id).debitAccountId(accountIds.get(debit)).creditAccountId(accountIds.get(credit));
            transfers.add(builder.amount(amount).build());
        }
        return transfers;
    }

    private double measureRate(LedgerClient ledger, int batchSize, int maxCallCount, double seconds) {
        Queue<CompletableFuture<BatchReply<TransferOutcome>>> calls = new ArrayDeque<>();
        long transferCount = 0;
        long startNs = System.nanoTime();
        while (true) {
            while (calls.size() < maxCallCount && System.nanoTime() - startNs < seconds * 1e9) {
                calls.add(ledger.createTransfers(drawTransfers(batchSize)));
            }
            if (calls.isEmpty()) {
                return transferCount * 1e9 / (System.nanoTime() - startNs);
            }
            for (TransferOutcome outcome : calls.remove().join().results()) {
                if (outcome.result() != TransferResult.OK) {
                    throw new IllegalStateException("a transfer has the result " + outcome.result());
                }
                transferCount++;
            }
        }
    }

    private void checkBalances(LedgerClient ledger) {
        for (int start = 0; start < ACCOUNT_COUNT; start += ACCOUNT_BATCH_SIZE) {
            var states = ledger.lookupAccounts(accountIds.subList(start, start + ACCOUNT_BATCH_SIZE)).join().results();
            for (int index = 0; index < ACCOUNT_BATCH_SIZE; index++) {
                AccountState state = states.get(index).orElseThrow();
                if (state.credits().low() - state.debits().low() != expectedBalances[start + index]) {
                    throw new IllegalStateException("the balance differs from that of the transfers: " + state);
                }
            }
        }
    }
}
