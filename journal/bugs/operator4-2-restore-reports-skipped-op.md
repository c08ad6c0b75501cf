# operator4-2: `restore` reported an op that the new cluster had skipped

- **Found by:** an independent tester (a model).
- **Symptom:** The restore of an offline backup printed "up to op 71", but a read at op 70 failed with `LostHistory`, because the new cluster had kept only the ops up to 67. No record was lost.
- **Cause:** The entries that are not known to be committed get new ops, and the command printed the last entry under its old op.
- **Fix:** `restore` prints the last op that it keeps, and says that the later entries have new ops. `backup list` names that op too, and programs get it from `find_last_kept_op`.
  `force-new-cluster` says that the last kept op may be lower than the printed one, but does not name it. `LostHistory` does.
- **Cost:** None.
- **Tests:** the reproduction `operator4-2`.
