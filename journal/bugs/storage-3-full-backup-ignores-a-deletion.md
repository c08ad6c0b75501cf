# storage-3: a full ledger replica never freed what `delete-history` had deleted

- **Found by:** an independent tester (a model). `deletion_of_the_history_frees_full_disks` reached the state in 2 of 17 runs.
- **Symptom:** the replica kept its whole history and stayed unready while its peers served.
- **Cause:** a full replica unlinks only released segments, and the ledger releases none within the id window. The other way
  out, a state transfer, began only if the log had entries after the checkpoint.
- **Fix:** the transfer also begins if the primary has deleted segments that the backup has not.
  That is as safe as any transfer: the backup unlinks nothing until it has saved the committed checkpoint with the deletion.
  The reproduction also needed the fixes of storage-7 and ledger-10, without which the peers freed nothing.
- **Test:** `deletion_frees_the_resident_history_of_a_full_backup_whose_log_ends_at_its_checkpoint`.
- **Cost:** a state transfer, which begins when the disk has been full for `checkpoint_lease_ms`. A backup that stays full
  can repeat it after each further deletion.
- **Later:** a replica stayed full if the deletion freed less than its reserve lacked, although its log files were mostly empty. It now replaces spare segments that
  are over twice the size for its free space (`spare_segments_shrink_before_the_disk_counts_as_full`). The segment in use keeps its size.
