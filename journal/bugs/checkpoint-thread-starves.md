# A starved checkpoint thread delays commits and recovery

- **Found by:** an independent tester (a model).
- **Symptom:** With four runnable threads per core, a restarted replica stayed behind for over 90 s.
- **Cause:** The threads that save checkpoints and copy chunks had a nice value of 10, and so a tenth of the usual share of a core, also while commits
  or a recovery waited for them.
- **Fix:** They keep the nice value of the process, and their long time slice, which is what lets other threads preempt them. An erased replica with 4
  million accounts, on two cores beside eight busy loops, was ready after 9.7, 12.2 and 13.4 s instead of 27.0, 26.6 and 28.3 s, in alternating runs
  on a shared machine.
- **Rejected:** Lowering the nice value only while something waits needs a privilege. A second thread for that case cannot take over a checkpoint that
  has begun.
- **Test:** `checkpoint_thread_has_the_usual_share_of_a_contended_core`.
- **Cost:** On saturated cores, a checkpoint takes more processor time from requests while it runs.
