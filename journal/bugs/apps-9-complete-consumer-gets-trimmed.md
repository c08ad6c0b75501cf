# A consumer that had every record got `Trimmed`

- **Found by:** an independent tester (a model).
- **How it showed:** A consumer stored `position.to_next()`, and a trim removed exactly the ops that it had consumed. Its next subscription failed.
- **Cause:** That position is still in the removed op, and the log did not know where the last removed record ended.
- **Fix:** A fetch names a whole position. Each block starts with the end of the previous one, so the first kept block always has the end of the last
  removed record, and `apply` reads nothing. `tail --from` had the same fault, and so had `Client::subscribe`, which now starts at the next op.
- **Tests:** `fetch_fails_exactly_if_a_record_from_its_position_on_is_removed`, `position_after_the_last_trimmed_record_continues_also_after_a_restore`.
- **Cost:** 20 bytes per block in format 4. A refusal shortly before the first kept op reads one block.
- **Limit:** If a trim ends exactly at a block of an earlier format, the record count is deleted with it, and such a position still fails.
