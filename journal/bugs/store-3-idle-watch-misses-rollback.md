# store-3: an idle watch skipped events after a rollback of all disks

- **Found by:** an independent tester (a model).
- **Symptom:** The watch had neither the event at a reused op nor an error.
- **Cause:** The hub that polls for idle watches had no check for a rollback, and woke a watch only at an event after its cursor.
- **Fix:** When a new connection answers the hub, it asks the oldest connection. Unless that answers, each watch rewinds. See [the journal of rollbacks](../positions-after-rollback.md#rewinding).
- **Cost:** One read for each idle watch after all connections were replaced.
- **Tests:** `idle_watches_skip_no_event_at_a_reused_op`, and the reproduction `store-3`.
