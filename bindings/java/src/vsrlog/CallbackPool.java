package vsrlog;

import java.util.LinkedList;
import java.util.Queue;

/**
 * Threads that complete futures, and so run the callers' callbacks. A callback can block on anything, which no pool
 * can detect, so this one adds a thread every {@link #STALL_TIMEOUT_MS} while a task has been queued for that long.
 * Beyond {@link #MAX_ADVANCING_WORKER_COUNT} threads, it does so only while its queue does not advance at all.
 *
 * <p>It uses only monitors, because the locks and the executors of the JDK lose wakeups or threads if the heap is full.
 */
final class CallbackPool {
    /** For calls that an application's thread has started. */
    static final CallbackPool OUTER = new CallbackPool();
    /** For calls that a callback has started. It may wait for them, so they must not queue behind its like. */
    static final CallbackPool NESTED = new CallbackPool();
    /** For calls that a thread waits for in {@code join} or {@code get}. It may hold a lock that callbacks need. */
    static final CallbackPool AWAITED = new CallbackPool();

    private static final long STALL_TIMEOUT_MS = 10;
    private static final long IDLE_TIMEOUT_MS = 60_000;
    private static final int PARALLELISM = Runtime.getRuntime().availableProcessors();
    /** More threads gain nothing for callbacks that compute or share a lock, and would grow with the calls in flight. */
    private static final int MAX_ADVANCING_WORKER_COUNT = PARALLELISM + 256;

    /** Its monitor guards it and the counts. */
    private final Queue<QueuedTask> tasks = new LinkedList<>();
    private int workerCount;
    private int idleCount;
    private long lastStartTimeNs = System.nanoTime();
    private final Object supervisorSignal = new Object();
    private boolean isSupervisorNeeded;

    private record QueuedTask(Runnable task, long submitTimeNs) {}

    private CallbackPool() {
        Thread supervisor = new Thread(this::superviseWorkers, "vsrlog-callback-supervisor");
        supervisor.setDaemon(true);
        supervisor.start();
    }

    /** Returns the pool for a call that the current thread starts. */
    static CallbackPool selectPool() {
        return Thread.currentThread() instanceof Worker ? NESTED : OUTER;
    }

    /** Waits before the repetition of a step that has failed for lack of memory or threads. */
    static void delayRetry() {
        try {
            Thread.sleep(STALL_TIMEOUT_MS);
        } catch (InterruptedException | OutOfMemoryError error) {
            // The library's threads ignore interrupts, because every client depends on them.
        }
    }

    /** If this throws, {@code task} is not queued. */
    void submitTask(Runnable task) {
        synchronized (tasks) {
            tasks.add(new QueuedTask(task, System.nanoTime()));
            tasks.notify();
            if (tasks.size() <= idleCount) {
                return;
            }
        }
        synchronized (supervisorSignal) {
            isSupervisorNeeded = true;
            supervisorSignal.notify();
        }
    }

    private void superviseWorkers() {
        while (true) {
            try {
                addRequiredWorkers();
                synchronized (supervisorSignal) {
                    while (!isSupervisorNeeded) {
                        supervisorSignal.wait();
                    }
                    isSupervisorNeeded = false;
                }
            } catch (InterruptedException | OutOfMemoryError error) {
                delayRetry();
            }
        }
    }

    /** Returns once an idle worker is available for each task. */
    private void addRequiredWorkers() {
        while (true) {
            boolean hasAllCoreWorkers;
            synchronized (tasks) {
                if (tasks.size() <= idleCount) {
                    return;
                }
                hasAllCoreWorkers = workerCount >= PARALLELISM;
                long waitStartNs = workerCount < MAX_ADVANCING_WORKER_COUNT ? tasks.element().submitTimeNs() : lastStartTimeNs;
                boolean isStalled = idleCount == 0 && System.nanoTime() - waitStartNs >= STALL_TIMEOUT_MS * 1_000_000;
                if (!hasAllCoreWorkers || isStalled) {
                    new Worker().start();
                    workerCount++;
                    idleCount++;
                }
            }
            if (hasAllCoreWorkers) {
                delayRetry();
            }
        }
    }

    /** Returns null, and counts the worker as ended, if no task arrives within {@link #IDLE_TIMEOUT_MS}. */
    private Runnable takeTask() {
        synchronized (tasks) {
            long startNs = System.nanoTime();
            while (tasks.isEmpty() && System.nanoTime() - startNs < IDLE_TIMEOUT_MS * 1_000_000) {
                try {
                    tasks.wait(IDLE_TIMEOUT_MS);
                } catch (InterruptedException | OutOfMemoryError error) {
                    // A callback has left its thread interrupted.
                }
            }
            idleCount--;
            if (tasks.isEmpty()) {
                workerCount--;
                return null;
            }
            lastStartTimeNs = System.nanoTime();
            return tasks.remove().task();
        }
    }

    private final class Worker extends Thread {
        Worker() {
            super("vsrlog-callbacks");
            setDaemon(true);
        }

        /** A task throws nothing, because a future catches the exceptions of its callbacks. */
        @Override
        public void run() {
            for (Runnable task; (task = takeTask()) != null; ) {
                task.run();
                Thread.interrupted();
                synchronized (tasks) {
                    idleCount++;
                }
            }
        }
    }
}
