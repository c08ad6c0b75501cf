# operator3-2: the automatic import of release 0.1.0 exceeds the memory limit

- **Found by:** an independent tester (a model).
- **Symptom:** An upgraded replica with 1,024 MiB and 15.5 million discarded transfers in its log was killed after each start.
- **Cause:** `client/import.rs` bounds the replay by a constant of about 2 GB, whatever the limit is.
- **Reproduction:** `operator/automatic_import_exceeds_memory_limit.py`. It is manual, because it needs root and version 1 control groups.
- **Fix:** The automatic import replays only as many transfers and accounts as fit into an eighth of the replica's limit. It then stops with the warning that
  names `import-log`. The replica peaked at 372 MiB of 1,024.
- **Test:** `import_stops_at_its_memory_bound_and_a_later_one_completes_it`. Only the reproduction covers the replica's choice of the bound.
- **Cost:** Under 1,024 MiB, a log with over 2 million transfers to replay needs the command, and is not trimmed until then. From 16 GiB on, nothing changes.
- **What remains:** If the log does not start at op 1, there is no replay, and the set of discarded ids is not bounded. A stop there would lose that set, which
  recognizes repeated ids.
