# clients1-4: a follower is silent after a rollback

- **Found by:** an independent tester (a model).
- **Symptom:** After a rollback of all disks, `tail --follow` and `export --follow` printed neither the new items nor an error.
- **Cause:** The rollback check needs a reply, and the poll waits for the old op. `client/polls.rs` counts `OpNotReached` as an idle log.
- **Fix:** None yet.
- **Test:** The reproduction `clients1-4`, `writer/follower_is_silent_after_rollback.py`.
