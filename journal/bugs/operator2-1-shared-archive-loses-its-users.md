# operator2-1: replicas of users without a common group lost their directory archive

- **Found by:** An independent tester (a model), after the fix of [operator1-1](operator1-1-archive-is-world-readable.md).
- **Symptom:** Replicas of several users could share an archive with the umask 000. The owner of `CLUSTER_ID/` then changed its mode from 0777 to 0770, which locked the others out.
- **Cause:** The fix took every permission of other users for an accident.
- **Fix:** A directory that other users may write keeps its mode, and the process warns. No default umask produces that mode.
- **Tests:** `archive_that_other_users_may_write_stays_shared`, and the reproduction `operator2-1`.
- **Cost:** With the umask 000 and a location that others can enter, they can read the archive. That is indistinguishable from sharing it.
