# peers-4: an outvoted replica raised no `VsrlogDiverged`

- **Found by:** An independent tester (a model).
- **Symptom:** The replica exited 82 times in 90 s, and no alert fired.
- **Cause:** Only the outvoted replica exported its verdict, and it exits before a scrape.
- **Fix:** Its peers export `vsrlog_outvoted_peers`, from the last heartbeat of each member, and the alert covers that gauge. It ends when the replica is erased or removed.
- **Tests:** `metrics_of_the_majority_report_an_outvoted_member_until_it_is_replaced`, and the reproduction `peers-4`.
- **Limit:** A peer forgets the verdict when it restarts. `VsrlogReplicaNotReady` or `VsrlogReplicaDown` remains.
