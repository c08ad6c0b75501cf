# A replica with an embedded store stayed behind

- **Found by:** An independent tester (a model).
- **Symptom:** Under a saturating load with a memory limit of 64 MiB, a replica that had been down was still behind after 90 s.
- **Cause:** Checkpoints limited the load, and that replica wrote the same checkpoints at the same speed as the primary.
- **Fix:** It [hashes on four threads](../store-catch-up.md) while applying waits for a checkpoint. That needs idle processors.
- **Test:** `replica_that_is_several_checkpoints_behind_uses_helper_threads`.
