# A zeroed first block of the last record was an unreported lost write

- **Found by:** a reading of the journal (a model).
- **Symptom:** the log silently ended before an acknowledged record.
- **Cause:** a block of zeros is the terminator of the previous record.
- **Fix:** the [sync marker](limits-5-damaged-last-write.md) after the record states the head, so the ops are reported
  as damaged.
- **Tests:** `damage_to_the_last_completed_write_keeps_the_head`,
  `s5_truncated_suffix_stays_removed_when_the_rewrite_is_lost`.
- **Cost:** that of the sync marker.
