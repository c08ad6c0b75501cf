# clients1-2: a subscription misses a rollback after a cancelled wait

- **Found by:** an independent tester (a model).
- **Symptom:** The reply to a cancelled wait arrived before a rollback of all disks. The subscription then returned five discarded records, and
  skipped five new ones, without an error.
- **Cause:** `client/poller.rs` returns the replica's current connection number instead of that of the reply, so `rollback_check.rs` never checks the
  new connection.
- **Fix:** The core client numbers the connections, and records that of a reply when it arrives.
- **Cost:** None.
- **Tests:** `reply_to_a_cancelled_wait_does_not_vouch_for_a_later_connection`, and the reproduction `clients1-2`.
