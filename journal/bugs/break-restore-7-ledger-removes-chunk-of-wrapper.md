# break-restore-7: the ledger removes a wrapper's chunk

- **Found by:** an independent tester (a model).
- **Symptom:** A setting that a wrapper of `Ledger` stored under the key 6·2^124 disappeared with a later checkpoint. With the key 2^125, the replica
  could not start from its checkpoint.
- **Cause:** `ledger/checkpoint/runs.rs` uses all 16 values of a key's top four bits, and the ledger does not reserve its keys as the store does.
- **Fix:** None yet. The tester's suggestion: Document a free range of keys.
- **Test:** The reproduction `break-restore-7`, `protocol/ledger_removes_chunk_of_wrapper.py`.
