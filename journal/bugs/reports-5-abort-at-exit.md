# A Python program with a daemon thread in a call aborted at exit

**Found by.** An independent tester (a model).

**How it showed.** 51 of 150 runs ended with SIGABRT.

**Cause.** Closing the session at exit woke the threads with `ClosedError`. They printed it during finalization, and
CPython aborted on the lock of standard error.

**Fix.** At exit such a thread gets `SystemExit`, which prints nothing, and a task stays suspended. Blocking the thread
was rejected, because a later exit handler may join it or need a lock that it holds.

**Test.** `test_exit_raises_no_error_in_daemon_threads`.
