# admits-3: `--trust-disk` did not end an only voter's wait

- **Found by:** an independent tester (a model).
- **Symptom:** with `uses_restart_record`, one standby running and another down or new, the voter kept advising `--trust-disk` after a start with that option.
- **Cause:** the running standby witnessed the restart, which replaced the standing `Trusted` with `Resumed`. A resumed only voter checks its membership.
- **Fix:** the check remembers the option.
- **Test:** `trusted_disk_ends_the_wait_of_an_only_voter_with_a_restart_record`.
