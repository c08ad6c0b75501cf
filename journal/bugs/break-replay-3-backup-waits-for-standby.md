# A slow standby failed the backup of a healthy voter

- **Found by:** an independent tester (a model).
- **Symptom:** `backup create` failed after 60 s while a running standby did not write its checkpoint, with one voter and one standby or with three of each.
- **Cause:** Without a majority of all members, the confirmation needed every running member, although a stopped standby was ignored.
- **Fix:** The confirmation needs every running voter. It waits for running standbys only if those that have not reported are a majority, and so could outvote the voters.
- **Test:** `replay::checkpoint_is_confirmed_without_slow_standbys_unless_they_are_a_majority`.
- **Cost and limits:** A slow standby may later dispute a state that is already in a backup. With one of three voters down and one stalled, no peer has confirmed the state, so the backup still fails unless it is `--offline`. So can the backup of a replica that has stopped before the confirmation of its last checkpoint.
