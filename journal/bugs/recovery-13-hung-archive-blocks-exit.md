# A replica does not exit while a FUSE archive hangs (open)

**Found by.** An independent tester (a model).

**How it showed.** After SIGTERM the main thread ends, but two `vsr-objects` threads stay in state D, so the parent's
`wait` does not return.

**Cause.** The kernel waits uninterruptibly for a request that a FUSE server has read, and reports a process's exit only
after its last thread.

**Fix.** None, and none was attempted. No signal ends that wait, so every access to a directory archive would have to
move to a child process, also in programs that embed the library.

**Test.** `known-issues/recovery/hung_archive_blocks_exit.py` is expected to fail.
