# operator1-2: a plain log with an archive exceeds its memory limit

- **Found by:** an independent tester (a model).
- **Symptom:** With a limit of 512 MiB and a directory archive, the anonymous memory reached 780 to 850 MiB. Without the archive, it reached about 380
  MiB.
- **Cause:** Each of four history workers holds several copies of a segment, which no budget counts. The `vsrlog` binary keeps glibc's defaults, so
  each thread's arena retains them.
- **Fix:** None yet. The tester's suggestion: Set the allocator's mmap threshold. With `MALLOC_MMAP_THRESHOLD_=1048576`, the peak was 440 MiB in one
  run.
- **Test:** The reproduction `operator1-2`, `operator/archive_exceeds_memory_limit.py`.
