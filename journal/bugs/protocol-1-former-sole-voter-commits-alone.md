# A former sole voter committed alone before its running peers reached it

- **How it showed:** A cluster grew from one voter to three. The first machine was restored from an earlier snapshot, with its `cluster.toml`. It acknowledged 31 to 106 records,
  which were lost when its peers connected.
- **Cause:** It waited only for the replicas in its configuration file, and that file named none.
- **Fix:** After a restart, a sole voter, or both of two, wait for `membership_check_ms` (2 s) of running time. A message of a later epoch restarts the wait. A start with
  `--trust-disk` does not wait. The first version also exempted the first boot of a directory, and a snapshot from between `init` and that boot then lost 104 to 137 records.
- **Why the wait alone was not enough:** The lower id dials, so the peers must ask the old voter to dial them. They did so 2 s after their connection had ended. A killed dialer sends no reset,
  because its successor has another source port, so the connection first had to time out for 5 s. Now a request starts 500 ms after the last heartbeat. It continues without a backoff, so a long
  outage adds no delay. It sends 20 packets/s instead of 100, because it can now start on a path that is only congested.
- **Tests:** `sole_voter::` in `vsrlog-cli`, with outages of 0 and 12 s; `silent_connection_gets_a_request_before_it_times_out`.
- **Cost:** Each start of a cluster with one or two voters takes 2 s longer, except in `TestCluster`. If the wall clocks of two voters disagree, log time then lags by that much more.
- **Still open:** No peer connects if all are down or cut off, or if their DNS answer for it is stale. It then has the same inputs as when it had to serve.
