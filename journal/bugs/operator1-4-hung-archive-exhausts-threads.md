# operator1-4: a hung directory archive takes every thread

- **Found by:** an independent tester (a model).
- **Symptom:** With an `RLIMIT_NPROC` of 32 and a hung archive, no query thread could start, so reads of local records timed out. `status` called all
  replicas ready.
- **Cause:** `objects/mod.rs` allows 64 blocked calls on tokio's blocking pool, outside the reserve of `ThreadPool`.
- **Fix:** The calls on one store get at most a sixteenth of the lower of `RLIMIT_NPROC` and `pids.max` as threads. Further calls wait, and time out.
- **Test:** The reproduction `operator1-4`, `operator/hung_archive_exhausts_threads.py`.
- **Cost:** Under a limit of 32, two calls on a directory run at a time. From 1,024 on, nothing changes.
