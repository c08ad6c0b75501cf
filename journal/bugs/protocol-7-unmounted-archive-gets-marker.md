# An archive that was unmounted at the first start got the only copy (protocol-7)

- **Found by:** An independent tester (a model).
- **Symptom:** The replicas archived to the empty mount point and freed their copies. After the mount returned, `tail` read none of 90,000 records.
- **Cause:** The first primary marked any empty store. No replica can tell a new archive from a mount point, and three earlier fixes had only
  narrowed the conditions.
- **Fix:** `init`, `restore`, `force-new-cluster` and `mark-archive` write the marker. A replica writes it only after it has read a valid block of one of
  its own segments there. The heartbeat flag, the flag in the holdings and the use of `previous_cluster_ids` are deleted.
- **Tests:** `archive_that_is_unmounted_before_the_first_start_gets_no_marker` and `added_archive_is_used_once_it_is_marked`.
- **Cost:** Adding an archive takes one more command, and `init` must reach the store.
