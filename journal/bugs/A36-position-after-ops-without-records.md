# A consumer that had lost nothing got `LostHistory` (partly fixed)

- **Found by:** a review of the documented limits.
- **How it showed:** A consumer stored `Subscription::get_position()`, and a restore kept every record that it had read. It could not continue.
- **Cause:** That position was the next buffered record, or the end of the log, and so lay beyond ops without records that the restore discarded.
- **Fix:** For the plain log, it directly follows the last returned record.
- **Test:** `position_of_a_subscription_continues_if_its_records_are_restored`.
- **Cost:** `get_position()` no longer advances while the plain log is idle.
- **Still open:** A position that is taken from the first lost record itself. Let a backup end at op 2, and the position be op 4. If op 3 was a registration,
  the consumer may continue; if it was a record, it must fail. The backup and the position are the same in both cases, so the restored cluster cannot decide.
  `position_before_the_first_lost_record_continues` is expected to fail. `get_position()` of `Client::subscribe` also still passes ops without
  requests, because a trim of those would otherwise fail it with `Trimmed`. `to_next()` is not affected.
