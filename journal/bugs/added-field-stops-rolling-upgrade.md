# A new field with a default stops a rolling upgrade

- **Symptom:** With a new state field, the first upgraded replica was outvoted, and no binary started on its directory. A new reply field stopped
  the whole cluster, and was refused after a kill of all replicas.
- **Cause:** Replicas compared bytes, and saved a checkpoint before they compared it.
- **Fix:** They [compare digests](../comparing-two-releases.md) that ignore empty fields, and a replica with the minority's executable compares before it saves.
- **Tests:** `reproductions/protocol/added_field_in_upgrade.py`, `value::digest::`, and
  `divergence::restarted_replica_is_outvoted_before_it_saves_a_differing_checkpoint`.
