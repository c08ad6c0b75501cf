# Replicas that had not confirmed the requests accepted a changed replay

- **Found by:** an independent tester (a model).
- **Symptom:** After a crash during an upgrade to other logic, a confirmed balance of 10,000 was 9,300 everywhere. The replay was accepted by two upgraded voters of five (5), by two upgraded standbys (6), or by one upgraded voter and one with a replaced disk (7).
- **Cause:** The unchanged majority was counted among all heard replicas, and a directory that records no executable counted as unchanged.
- **Fix:** Beside a changed voter, more than half of all voters must record the running executable. A heartbeat reports a missing record in its last reserved byte, which 0.2.0 ignores. A changed voter with the consent counts as unchanged. Without that, seed 4172 hung: that voter waited for the checkpoints of its peers, and they waited for it to finish.
- **Test:** `replay::unchanged_majority_of_a_view_does_not_accept_the_requests_that_it_missed` and `replay::replaced_disk_does_not_count_as_an_unchanged_executable`.
- **Cost and limits:** One unchanged and one changed voter of three do not start after a crash while the third is absent (break-replay-4). The changed one stops with `UncheckedReplay`, and its previous executable or the consent starts the cluster.
- **Rejected:** Trusting an unchanged voter whose log held the requests; see [the alternatives](../replay-check.md#a-changed-executable-after-a-crash). `replay::unchanged_minority_does_not_accept_the_requests_that_its_log_held` has that case.
