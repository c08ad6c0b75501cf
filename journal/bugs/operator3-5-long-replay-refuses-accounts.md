# operator3-5: the ledger refuses new accounts after one replica's long replay

- **Found by:** an independent tester (a model).
- **Symptom:** A replacement with 800 MiB replayed 7 million transfers. With 8,000 accounts, `create-account` then failed with `memory_limit_reached` until
  that replica restarted.
- **Cause:** `ledger/memory.rs` reserves 5/3 of the allocated records. The replay had allocated more than their share, and only a restore freed them.
- **Reproduction:** `deploy/smaller_replacement_refuses_accounts.py`. It is manual, because it needs root and version 1 control groups.
- **Fix:** If the unsaved records exceed 11/20 of the working memory when a checkpoint finishes, the ledger evicts all saved records. It returns their pages, those
  of their index and the buffer of postings to the kernel. Their share is 1/2, and accounts are refused from 3/5 on.
- **Test:** `accounts_are_accepted_after_the_replay_of_a_log_that_preceded_the_limit` and `release_zeroes_only_free_pages_and_keeps_them_reusable`.
- **Cost:** The id cache is empty after such a checkpoint. Accounts are still refused until it has finished.
- **What remains:** The replay itself can exceed 800 MiB (operator3-1), which ends the reproduction with a setup error. The kernel killed the replica in 2 of 22 runs
  with the fix, and in 1 of 20 without it. Among the measured runs that survived, it kept 313 to 460 MiB instead of 466 to 678.
