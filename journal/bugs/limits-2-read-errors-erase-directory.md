# Read errors during a start destroyed an intact directory

- **Found by:** an independent tester (a model).
- **Symptom:** after 2 s of `EIO` during a start, the log ended at op 0, or the checkpoint was gone.
- **Cause:** unreadable copies of the superblock or of a page of the chunk index counted as lost, and were overwritten.
- **Fix:** opening fails if no valid copy exists and one is unreadable. A replica is also never marked empty while a
  superblock copy is unreadable, and a log without a superblock is not truncated at an unreadable block.
- **Tests:** `read_errors::unreadable_files_fail_open_with_their_name`,
  `read_errors::random_read_errors_during_open_lose_nothing`.
- **Cost:** if all copies have permanent bad sectors, the operator must replace the directory.
