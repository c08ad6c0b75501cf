# operator3-3: `backup create` in a replica's container gets that replica killed

- **Found by:** an independent tester (a model).
- **Symptom:** The command took 250 to 330 MiB in a control group of 512 MiB, and the kernel killed the replica or the backup.
- **Cause:** `backup/parallel.rs` runs eight threads under any limit, each with several copies of a segment.
- **Reproduction:** `deploy/backup_in_container_kills_replica.py`. It is manual, because it needs root and version 1 control groups.
- **Fix:** There is one thread for each 512 MiB of the process's limit, from one to eight. The command then added 49 to 81 MiB to that group.
- **Test:** `thread_count_follows_the_memory_limit`.
- **Cost:** Under a limit below 4 GiB, backups, their verification, prunes and restores overlap fewer calls. The time was not measured.
