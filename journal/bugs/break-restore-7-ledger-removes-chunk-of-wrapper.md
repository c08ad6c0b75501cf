# break-restore-7: the ledger removed or misread a wrapper's chunk

- **Found by:** an independent tester (a model).
- **Symptom:** A wrapper's setting under the key 6 × 2^124 disappeared with a later checkpoint. Under 2^125, the replica could not start from its checkpoint.
- **Cause:** The ledger scans ranges of keys, and neither reserved them nor documented a free one.
- **Fix:** It reserves every range that it can reach at any size, with `write_reserved_chunks`, which is now public. The manual names a free range.
- **Test:** `chunk_of_a_wrapper_is_kept_or_fails_its_checkpoint` in `crates/fernhollow/tests/state_machine/checkpoints.rs`, and the reproduction.
- **Cost:** A fifth of all keys are reserved, and three sixteenths more while the ledger has transfers of release 0.1.0. A wrapper with such a key must change it, even if
  its ledger has not reached that key yet. A checkpoint lists the ledger's chunks four more times.
- **Rejected:** Reserving everything from 2^124 on, which would stop working wrappers with a hashed key or with `u128::MAX`.
