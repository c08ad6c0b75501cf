# A preserved log was freed because a peer reported the same ops

- **Found by:** A model, by reading. A test with real replicas then showed it.
- **Symptom:** The replica answered `Trimmed` before the import, so damage to the one other copy lost those ops.
- **Cause:** A peer's `trimmed_op` counted as a copy, although it says nothing about damage.
- **Fix:** Only a checkpoint that no longer requires the ops frees them, as for every other log.
- **Test:** `required_log::preserved_log_is_kept_although_a_peer_reports_the_same_ops`.
- **Cost:** The disk must hold the old log and the transferred checkpoint until the import, even if peers have that log.
