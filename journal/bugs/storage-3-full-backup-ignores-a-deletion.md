# storage-3: a full ledger replica never freed what `delete-history` had deleted

- **Found by:** an independent tester (a model). `deletion_of_the_history_frees_full_disks` reached the state in 2 of 17 runs.
- **Symptom:** the replica kept its whole history and stayed unready while its peers served.
- **Cause:** a full replica unlinks only released segments, and the ledger releases none within the id window. The other way
  out, a state transfer, began only if the log had entries after the checkpoint.
- **Fix:** the transfer also begins if the primary has deleted segments that the backup has not.
- **Test:** that test, in the runs that reach the state. A dedicated test failed without the fix, but was dropped because its
  setup sometimes did not reach the state.
- **Cost:** a state transfer, which begins when the disk has been full for `checkpoint_lease_ms`. A backup that stays full
  can repeat it after each further deletion.
- **Still open:** a replica stays full if the deletion frees less than its reserve lacks, although its log files are mostly empty.
