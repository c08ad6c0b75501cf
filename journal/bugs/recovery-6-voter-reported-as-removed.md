# `member remove` reported a current voter as removed

- **Found by:** an independent tester (a model).
- **Symptom:** Beside a deposed primary that had missed a `member add`, the command said to erase that voter.
- **Cause:** The client took the membership of any replica that called itself primary as current.
- **Fix:** Every operator's call, and `get_membership`, waits until the statuses of the primary and a replication quorum show the same view and epoch. Backups share the check.
- **Test:** `primary_without_a_quorum_confirms_no_command`.
- **Cost:** One more round trip for each step, and the client must reach a quorum.
