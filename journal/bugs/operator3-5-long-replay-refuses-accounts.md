# operator3-5: the ledger refuses new accounts after one replica's long replay

- **Found by:** an independent tester (a model).
- **Symptom:** A replacement with 800 MiB replayed 7 million transfers. With 8,000 accounts, `create-account` then failed with `memory_limit_reached` until
  that replica restarted.
- **Cause:** `ledger/memory.rs` reserves 5/3 of the allocated records. The replay had allocated more than their share, and only a restore freed them.
- **Reproduction:** `deploy/smaller_replacement_refuses_accounts.py`. It is manual, because it needs root and version 1 control groups.
- **Fix:** None yet.
