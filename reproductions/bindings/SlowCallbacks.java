import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import vsrlog.*;

/** Starts 2,000 transfers a second for 5 s. Each callback waits for a future of another service, which takes the given milliseconds. */
public class SlowCallbacks {
    public static void main(String[] arguments) throws Exception {
        Path configPath = Path.of(arguments[0]);
        long serviceTimeMs = Long.parseLong(arguments[1]);
        LedgerClient ledger = LedgerClient.connect(configPath, ClientOptions.DEFAULT);
        LedgerClient otherLedger = LedgerClient.connect(configPath, ClientOptions.DEFAULT);
        Uint128 bank = Uint128.of(1), shop = Uint128.of(2);
        ledger.createAccounts(List.of(Account.builder().ledger(1).id(bank).build(), Account.builder().ledger(1).id(shop).build())).join();
        ScheduledExecutorService service = Executors.newSingleThreadScheduledExecutor();
        long dueTimeNs = System.nanoTime();
        for (Uint128 id : LedgerClient.generateTransferIds(10_000)) {
            TimeUnit.NANOSECONDS.sleep((dueTimeNs += 500_000) - System.nanoTime());
            Transfer transfer = Transfer.builder().id(id).debitAccountId(bank).creditAccountId(shop).amount(1).ledger(1).build();
            ledger.createTransfers(List.of(transfer)).thenAccept(reply -> {
                CompletableFuture<Void> response = new CompletableFuture<>();
                service.schedule(() -> response.complete(null), serviceTimeMs, TimeUnit.MILLISECONDS);
                response.join();
            });
        }
        CountDownLatch latch = new CountDownLatch(1);
        long startTimeNs = System.nanoTime();
        otherLedger.getSummary().thenRun(latch::countDown);
        latch.await(60, TimeUnit.SECONDS);
        long delayMs = (System.nanoTime() - startTimeNs) / 1_000_000;
        System.out.println("RESULT " + delayMs + " ms, with at most " + ManagementFactory.getThreadMXBean().getPeakThreadCount() + " threads");
        System.exit(0);
    }
}
