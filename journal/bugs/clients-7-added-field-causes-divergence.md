# An added field makes every replica unready

- **Found by:** an independent tester (a model).
- **Symptom:** After an upgrade with one replica a checkpoint behind, all reported different replies permanently.
- **Cause:** That replica replayed old requests with the new `Reply` type, and the checksum of replies was cumulative.
- **Fix:** The first `ViewStart` entry after the start of its primary resets the checksum. A reset at each checkpoint was rejected, because the next one can be months away.
- **Test:** `added_reply_field_causes_no_lasting_divergence` in `tests/cluster/typed.rs`.
- **Cost and limits:** A restart of all replicas clears a report of different replies until they differ again. Checkpoints are still compared, and differ while a session retains a replayed reply. `a31b98e` cannot read the new entry.
