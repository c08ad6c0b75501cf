# The import could omit entries that a lagging replica had not recorded as committed

- **Found by:** A review of the documented limits (a model).
- **Symptom:** Not reproduced. The replica learns from the view history of the primary that these entries are committed, and storage records that
  within about 20 ms.
- **Cause:** A reset within that time preserved only the entries up to the older commit number.
- **Fix:** The writer records the commit number before a reset.
- **Test:** `required_log::preserved_log_has_the_entries_that_were_not_recorded_as_committed`. It does not force that race, and passed before the fix.
- **Cost:** None.
- **Later:** Entries that nothing confirms [must be named](unconfirmed-ops-need-an-option.md).
