# store-6: a replica hid the damage that a backup had read

- **Found by:** an independent tester (a model).
- **Symptom:** `backup create` failed at a damaged page. The replica logged nothing and stayed ready, so `status` allowed another voter to stop. Its next checkpoint then failed.
- **Cause:** The page socket discarded the error, although the store refuses every write after it.
- **Fix:** The socket passes the error to the replica, which stops as it does after any other read of a damaged page. Its next start repairs the store.
- **Test:** `damage_that_a_backup_reads_stops_the_replica` in `crates/vsrlog-cli/tests/store/cluster.rs`, and the reproduction.
- **Cost:** The replica stops at once, and no longer at its next checkpoint.
