# epochs-3: an empty replica confirmed an only voter's old epoch

- **Found by:** an independent tester (a model).
- **Symptom:** one voter grew to two. The first started from a snapshot of before the growth and the second without its disk. The first served alone, without an acknowledged record.
- **Cause:** the check of [limits-4](limits-4-directory-from-before-growth.md) counted every message without a later epoch: those of an empty directory, and the requests
  for the membership of a replica whose log had a later epoch than its superblock.
- **Fix:** only heartbeats count, and those of an empty replica only if its latest admitted boot ran on its current disk (`is_disk_admitted`). A primary was in no later
  epoch then, and a promotion since would have needed that disk to be verified. So a restart of the voter, or of both machines, while `member add` copies the log needs no operator.
- **Tests:** `empty_replica_that_is_no_member_confirms_no_epoch`, `empty_standby_confirms_no_epoch`, `erased_standby_confirms_no_epoch_after_a_further_restart` and
  `directory_from_before_the_cluster_grew_starts_no_view_beside_an_empty_replica`. `standby_that_is_copying_the_log_confirms_the_epoch` covers the unattended restart.
  The first step of `only_voter_restarts_beside_a_configured_replica_that_is_no_member` required the faulty start, and now requires the wait.
- **Cost:** an only voter, or both of two, need `--trust-disk` if they restart before a new or erased standby has first reached them. They have the same files and receive the same
  messages as after the rollback, so no rule tells the two apart. A standby that restarts twice without a primary can lose the evidence too (admits-2). The heartbeat's last reserved byte is used.
