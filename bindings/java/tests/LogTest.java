package tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tests.Assertions.*;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import vsrlog.*;

final class LogTest {
    private static final byte[] EMPTY = {};

    private LogTest() {}

    public static void main(String[] arguments) throws Exception {
        try (LogClient log = LogClient.connect(LOG_CONFIG, OPTIONS)) {
            testAppendsExecuteOnceAndInOrderAcrossFailover(log);
            testWritersAndConditionalAppends(log);
            testOffsetsAndTrim(log);
            testInterruptLosesNoRecord(log);
            testCallbacksMayWaitForCalls(log);
            testCallbacksMayWaitUnderALock(log);
            testWriterStopsAtAFailureInJava(log);
        }
        testCloseEndsIncompleteCalls();
        testGroupsOpenByName();
    }

    private static void testGroupsOpenByName() throws Exception {
        Path configPath = Path.of(System.getenv("DEPLOYMENT_CONFIG"));
        for (String name : List.of("first", "second")) {
            try (LogClient log = LogClient.connect(configPath, OPTIONS.withGroup(name))) {
                assertEqual(log.findLastPosition().join().op(), 0L);
                Position position = log.append(EMPTY).join();
                assertEqual(log.findLastPosition().join(), position);
            }
        }
        assertRefusal(ErrorKind.CONNECT, () -> LogClient.connect(configPath, OPTIONS.withGroup("third")));
    }

    private static void testAppendsExecuteOnceAndInOrderAcrossFailover(LogClient log) throws Exception {
        int recordCount = 2000;
        int maxCallCount = 100;
        try (LogWriter writer = log.acquireWriter().join();
                Subscription<LogRecord> subscription = log.subscribe(writer.getPreviousPosition().toNext())) {
            List<CompletableFuture<Position>> calls = new ArrayList<>();
            for (int index = 0; index < recordCount; index++) {
                if (index >= maxCallCount) {
                    calls.get(index - maxCallCount).join();
                }
                calls.add(writer.append(Integer.toString(index).getBytes(UTF_8)));
                if (index == recordCount / 2) {
                    killPrimary("LOG_PRIMARY_PID");
                }
            }
            List<LogRecord> records = readItems(subscription, recordCount);
            for (int index = 0; index < records.size(); index++) {
                assertEqual(new String(records.get(index).body(), UTF_8), Integer.toString(index));
                assertEqual(records.get(index).position(), calls.get(index).join());
            }
            writer.releaseLog().join();
        }
    }

    private static void testWritersAndConditionalAppends(LogClient log) throws Exception {
        LogWriter deposed = log.acquireWriter().join();
        LogWriter writer = log.acquireWriter().join();
        assertRefusal(ErrorKind.FENCED, () -> deposed.append(EMPTY).join());
        assertRefusal(ErrorKind.WRITER_STOPPED, () -> deposed.append(EMPTY).join());
        Position position = writer.append(new byte[] {1}).join();
        writer.releaseLog().join();
        writer.close();
        assertRefusal(ErrorKind.CLOSED, () -> writer.append(EMPTY).join());
        assertEqual(log.findLastPosition().join(), position);
        var mismatch = assertRefusal(ErrorKind.POSITION_MISMATCH, () -> log.appendAfter(Position.ZERO, List.of(EMPTY)).join());
        assertEqual(mismatch.getPosition(), position);
        log.appendAfter(position, List.of(EMPTY, new byte[] {2, 3})).join();
        List<LogRecord> records = log.readRecords(position, 10).join();
        assertEqual(records.stream().map(record -> new String(record.body(), UTF_8)).toList(), List.of("\1", "", "\2\3"));
        assertEqual(log.subscribe(Position.parseText(position.toString()).toNext()).nextBatch(), records.subList(1, 3));
        assertEqual(Position.parseText(position.toString()).timeline(), records.get(0).position().timeline());
        assertEqual(log.subscribe(new Position(position.op() + 1, 0)).nextBatch(), records.subList(1, 3));
        Position lost = new Position(position.op(), position.index(), position.timeline() + 1);
        assertRefusal(ErrorKind.ROLLED_BACK, () -> log.subscribe(lost.toNextOp()).nextBatch());
    }

    private static void testOffsetsAndTrim(LogClient log) {
        Position first = log.append(EMPTY).join();
        Position second = log.append(EMPTY).join();
        String consumer = "gr\u00f6\u00dfe \ud83d\udcb6";
        log.storeOffset(consumer, first.toNext()).join();
        assertEqual(log.findOffset(consumer).join(), Optional.of(first.toNext()));
        log.deleteOffset(consumer).join();
        assertEqual(log.findOffset(consumer).join(), Optional.empty());
        assertThrows(IllegalArgumentException.class, () -> log.findOffset("\ud83d"));
        assertRefusal(ErrorKind.INVALID_REQUEST, () -> log.append(new byte[20 << 20]).join());

        assertRefusal(ErrorKind.NOT_PERMITTED, () -> log.trim(second.op()).join());
        try (LogClient operator = LogClient.connect(LOG_CONFIG, OPTIONS.withOperatorRole())) {
            assertThrows(IllegalArgumentException.class, () -> operator.trim(-1));
            operator.trim(second.op()).join();
        }
        LogBounds bounds = log.getBounds().join();
        assertEqual(bounds.lastOp(), second.op());
        assertEqual(assertRefusal(ErrorKind.TRIMMED, () -> log.readRecords(first, 1).join()).getPosition().op(), bounds.firstOp());
    }

    private static void testInterruptLosesNoRecord(LogClient log) throws Exception {
        Subscription<LogRecord> subscription = log.subscribe(log.append(EMPTY).join().toNext());
        assertEqual(subscription.nextBatch(Duration.ofMillis(20)), List.of());
        Thread.currentThread().interrupt();
        assertThrows(InterruptedException.class, subscription::nextBatch);
        Position position = log.append(EMPTY).join();
        assertEqual(subscription.nextBatch().get(0).position(), position);
        new Thread(subscription::close).start();
        assertRefusal(ErrorKind.CLOSED, subscription::nextBatch);
    }

    private static void testCallbacksMayWaitForCalls(LogClient log) {
        List<CompletableFuture<Integer>> calls = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            calls.add(log.append(EMPTY).thenApply(first -> first.compareTo(log.append(EMPTY).join())));
        }
        calls.forEach(call -> assertEqual(call.join(), -1));
    }

    private static void testCallbacksMayWaitUnderALock(LogClient log) {
        Object lock = new Object();
        // The library sees the first wait, and neither of the others.
        List<Supplier<Position>> waits = List.of(
                () -> log.append(EMPTY).thenApply(position -> position).join(),
                () -> CompletableFuture.completedFuture(EMPTY).thenCompose(log::append).join(),
                () -> log.waitForCapacity().thenCompose(unit -> log.append(EMPTY)).join());
        for (Supplier<Position> wait : waits) {
            List<CompletableFuture<Integer>> calls = new ArrayList<>();
            for (int index = 0; index < 200; index++) {
                // The odd callbacks belong to calls that a callback has started.
                var call = index % 2 == 0 ? log.append(EMPTY) : log.append(EMPTY).thenCompose(first -> log.append(EMPTY));
                calls.add(call.thenApply(first -> {
                    synchronized (lock) {
                        return first.compareTo(wait.get());
                    }
                }));
            }
            CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)).orTimeout(2, TimeUnit.MINUTES).join();
            calls.forEach(call -> assertEqual(call.join(), -1));
        }
    }

    private static void testWriterStopsAtAFailureInJava(LogClient log) {
        LogWriter first = log.acquireWriter().join();
        assertThrows(NullPointerException.class, () -> first.append(null));
        assertRefusal(ErrorKind.WRITER_STOPPED, () -> first.append(EMPTY).join());
        LogWriter second = log.acquireWriter().join();
        while (!second.append(EMPTY).cancel(false)) {
            // The reply has arrived before the cancellation.
        }
        assertRefusal(ErrorKind.WRITER_STOPPED, () -> second.append(EMPTY).join());
        second.releaseLog().join();
    }

    private static void testCloseEndsIncompleteCalls() throws Exception {
        LogClient log = LogClient.connect(LOG_CONFIG, OPTIONS);
        Subscription<LogRecord> subscription = log.subscribe(log.append(EMPTY).join().toNext());
        assertEqual(subscription.nextBatch(Duration.ZERO), List.of());
        log.close();
        log.close();
        assertEqual(assertThrows(VsrlogException.class, subscription::nextBatch).getKind(), ErrorKind.CLOSED);
        assertRefusal(ErrorKind.CLOSED, () -> log.waitForCapacity().join());
    }
}
