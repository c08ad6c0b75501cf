# A full disk blocked a state transfer, or none began

- **Found by:** the simulator (seeds 318325 and 498125 at commit `190fa81`), and
  `full_cluster_restarts_changes_its_view_and_is_freed_by_a_trim` under load.
- **Symptom:** a replica whose checkpoint did not fit answered no read. A replica whose disk filled during a transfer stayed
  unverified, so a trim had no quorum.
- **Cause:** a transfer began only for a checkpoint beyond the head of the log, and its segments could not use the reserve.
- **Fix:** a backup whose executor waits behind a checkpoint without space fetches a later one. A transfer uses the reserve
  while no primary serves.
- **Tests:** `backup_whose_checkpoint_does_not_fit_answers_reads_from_a_transferred_one`,
  `transfer_that_the_quorum_needs_uses_the_reserve_of_a_full_disk`.
- **Cost:** such a transfer can exhaust the reserve.
- **Limit:** a replica that lacks more history than its disk holds cannot become a copy. It counts as down.
