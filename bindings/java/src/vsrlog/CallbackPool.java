package vsrlog;

import java.util.LinkedList;
import java.util.Queue;

/**
 * Threads that complete futures, and so run the callers' callbacks. A callback can block on anything, which no pool
 * can detect, so this one adds a thread whenever its queue has not advanced for {@link #STALL_TIMEOUT_MS}.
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

    /** Its monitor guards it and the counts. */
    private final Queue<Runnable> tasks = new LinkedList<>();
    private int workerCount;
    private int idleCount;
    private long startedTaskCount;
    private final Object supervisorSignal = new Object();
    private boolean isSupervisorNeeded;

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
            tasks.add(task);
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
        for (long stalledTaskCount = -1; ; ) {
            boolean needsWorker;
            synchronized (tasks) {
                if (tasks.size() <= idleCount) {
                    return;
                }
                needsWorker = workerCount < PARALLELISM || (idleCount == 0 && startedTaskCount == stalledTaskCount);
                stalledTaskCount = needsWorker ? -1 : startedTaskCount;
                if (needsWorker) {
                    new Worker().start();
                    workerCount++;
                    idleCount++;
                }
            }
            if (!needsWorker) {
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
            startedTaskCount++;
            return tasks.remove();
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
