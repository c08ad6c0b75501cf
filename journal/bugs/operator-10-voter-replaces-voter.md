# `member replace` removed a voter and added none

- **Found by:** an independent tester (a model).
- **Symptom:** With the address of an added voter, it succeeded and left five of six voters.
- **Cause:** Any member at that address counted as an interrupted replacement.
- **Fix:** The command fails if both are voters. The exchange of roles is conditional, so that also holds for overlapping commands.
- **Test:** `voter_does_not_replace_another_voter`.
- **Cost:** None.
