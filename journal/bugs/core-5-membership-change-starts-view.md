# core-5: a membership change on slow disks started views

- **Found by:** an independent tester (a model).
- **Symptom:** at 80 ms per write, every change started a view.
- **Cause:** the primary resigned after two suspicion timeouts without confirmations, which need a superblock write.
- **Fix:** while a confirmation quorum is linked, verified and has no stalled disk, the primary waits for two health
  timeouts.
- **Tests:** `membership_change_on_slow_disks_starts_no_view`.
- **Cost:** if a needed disk hangs during the change, the resignation takes 2 s instead of 120 ms, and 4 s if only the
  confirmations are lost.
