# epochs-4: `--trust-disk` on one of two voters started views without end

- **Found by:** an independent tester (a model).
- **Symptom:** two voters restarted while a standby was down, one with `--trust-disk`. It began two view changes per second, and none completed.
- **Cause:** the check of [record3-1](record3-1-two-rollbacks-revive-two-voters.md) did not accept the peer's trusted disk as current, so only the trusted voter voted.
- **Fix:** a trusted disk waives the check for both voters.
- **Test:** `one_trusted_disk_of_two_voters_waives_the_check_for_both`.
- **Cost:** none.
