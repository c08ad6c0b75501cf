# One failed sync during `bootstrap` broke the formation for good

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** The replica reported that it was empty, so a repeated `bootstrap` prepared a second id, or the replica joined beside its own committed files.
- **Cause:** An error of the commit became a response, and only the next start looked at `formation-committed`.
- **Fix:** The replica exits after that response, as after any failed write. Every read of the state first finishes a committed directory.
- **Test:** `failed_commit_stops_the_replica_and_is_finished_at_its_next_start`.
- **Cost:** A restart.
