# A backup ended at the log of a deposed primary

- **Found by:** an independent tester (a model).
- **Symptom:** A backup beside a cut-off primary succeeded without acknowledged requests.
- **Cause:** The command trusted one replica's `is_serving`, which rests on a timeout.
- **Fix:** The statuses of a replication quorum of verified replicas must show the primary's view and epoch.
- **Test:** `backup_fails_unless_a_quorum_confirms_the_primary`.
- **Cost:** The command must reach a quorum, not only the primary.
