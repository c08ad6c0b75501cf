# operator1-4: a hung directory archive takes every thread

- **Found by:** an independent tester (a model).
- **Symptom:** With an `RLIMIT_NPROC` of 32 and a hung archive, no query thread could start, so reads of local records timed out. `status` called all
  replicas ready.
- **Cause:** `objects/mod.rs` allows 64 blocked calls on tokio's blocking pool, outside the reserve of `ThreadPool`.
- **Fix:** None yet. The tester's suggestion: Bound the blocking threads by the spare threads, and start no call on a directory while earlier ones
  hang.
- **Test:** The reproduction `operator1-4`, `operator/hung_archive_exhausts_threads.py`.
