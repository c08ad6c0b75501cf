# core4-2: a backup from a replaced disk recorded no executable

- **Found by:** An independent tester (a model).
- **Symptom:** The only backup came from an erased replica that was still replaying its peers' log. After a restore, a changed executable started, and
  answered with a fee of 1000 instead of the acknowledged 1.
- **Cause:** The record of such a directory has the id 0, which the backup ignored. The restore took the empty list for data of a release before 0.2.0.
- **Fix:** That record counts as an unknown executable, for backups and for `force-new-cluster`. The replay then needs `accepted_executable_op`.
- **Test:** The reproduction `core4-2`.
- **Cost:** The unchanged executable needs that setting too, as it already did if the repository had earlier backups. The reproduction `core4-2b` is expected to fail.
- **Rejected, by reasoning:** Waiting for the source's replay, or refusing the backup. That replay can wait for an operator, and the backup's data is complete without it.
- **Limit:** An erased directory of release 0.2.0 has the same record as one of release 0.1.0.
