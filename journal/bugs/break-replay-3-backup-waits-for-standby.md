# A slow standby failed the backup of a healthy voter

- **Found by:** an independent tester (a model).
- **Symptom:** `backup create` failed after 60 s while a running standby did not write its checkpoint, with one voter and one standby or with three of each.
- **Cause:** Without a majority of all members, the confirmation needed every running member, although a stopped standby was ignored.
- **Fix:** The confirmation needs every running voter. It waits for running standbys only if those that have not reported are a majority, and so could outvote the voters.
- **Test:** `replay::checkpoint_is_confirmed_without_slow_standbys_unless_they_are_a_majority`.
- **Later fix:** A shutdown waits for the confirmation, so the backup of a stopped replica succeeds (`replay_evidence::shutdown_waits_for_the_confirmation_by_a_slower_peer`).
- **Cost and limits:** A slow standby may later dispute a state that is already in a backup. With one of three voters down and one stalled, a wrong state looks like a correct one, so the backup needs `--allow-unconfirmed-checkpoint`.
  The reproduction is manual, because it waits 60 s for that refusal, and a shutdown that is not final waits only 400 ms for its peers.
