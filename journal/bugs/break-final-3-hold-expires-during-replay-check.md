# break-final-3: a hold expires during the replay check

- **Found by:** an independent tester (a model).
- **Symptom:** While all replicas waited for the confirmation of a minority's checkpoint, a hold of 3 s expired.
- **Cause:** `StallCause::Replay` ended when the sessions were loaded.
- **Fix:** It lasts until the primary or a linked peer has finished its replay check.
- **Test:** `replay_evidence::wait_for_a_confirmation_does_not_count_toward_a_timer`, and the reproduction `break-final-3`. Its setup raced with an idle checkpoint, and now waits for that one.
- **Failed attempt:** Only extending the cause. Each commit ended the stall, and the primary's own `TimeMark` entries commit once a second, so no stall became an outage. This stall now outlasts commits.
