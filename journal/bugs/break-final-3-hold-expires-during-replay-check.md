# break-final-3: a hold expires during the replay check

- **Found by:** an independent tester (a model).
- **Symptom:** While all replicas waited for the confirmation of a minority's checkpoint, a hold of 3 s expired.
- **Cause:** `StallCause::Replay` ends when the sessions are loaded.
- **Fix:** None yet. The tester suggests extending it until the replay check has finished.
- **Test:** The reproduction `break-final-3`, `caveats/hold_expires_during_replay_check.py`.
