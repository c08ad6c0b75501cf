# operator1-2: a plain log with an archive exceeds its memory limit

- **Found by:** an independent tester (a model).
- **Symptom:** With a limit of 512 MiB and a directory archive, the anonymous memory reached 780 to 850 MiB. Without the archive, it reached about 380
  MiB.
- **Cause:** Each of four history workers holds several copies of a segment, which no budget counts. The `vsrlog` binary keeps glibc's defaults, so
  each thread's arena retains them.
- **Fix:** `vsrlog` sets glibc's mmap threshold to 2 MiB, so that a freed segment returns to the kernel. The peak was then 419 MiB. A program that embeds a replica
  selects its own allocator, and needs the same setting with that of glibc.
- **Cost:** A block of over 2 MiB takes page faults each time. That was not timed.
- **Test:** The reproduction `operator1-2`, `operator/archive_exceeds_memory_limit.py`.
