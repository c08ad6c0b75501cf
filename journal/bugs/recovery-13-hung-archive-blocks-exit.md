# A replica does not exit while a FUSE archive hangs (open)

**Found by.** An independent tester (a model).

**How it showed.** After SIGTERM the main thread ends, but two `vsr-objects` threads stay in state D, so the parent's
`wait` does not return.

**Cause.** The kernel waits uninterruptibly for a request that a FUSE server has read, and reports a process's exit only
after its last thread.

**Fix.** None exists within the process. On Linux 6.18, with one thread in `stat` on such a mount, a process outlived
`_exit`, SIGKILL and `execve` alike. It exited when a child process made that call. So every access to a directory archive
would have to move to a child process, also in programs that embed the library. That was not attempted. A probe from a child
before each access would leave the hang for any call that is in progress.

**Test.** `reproductions/recovery/hung_archive_blocks_exit.py` is expected to fail.
