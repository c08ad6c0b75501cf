# After an upgrade, the last position named the first record of the last batch

- **Found by:** Two independent testers (models), on real processes.
- **Symptom:** If 0.1.0 or `a31b98e` had made the last append, `find_last_position` and `get_previous_position` returned index 0. The documented
  recovery omitted acknowledged records, `append_after` accepted that stale position, and it refused the true one.
- **Cause:** The state has no record count for an op before format 4, and assumed 1.
- **Fix:** Before its first such call, a client asks whether the count is unknown. If so, it reads that op, and from then on exchanges index 0 and
  the true index in its requests and replies. The coalescer holds later calls back meanwhile, so their order is kept. All bindings use this client.
- **Test:** `last_position_of_a_batch_of_the_first_release_is_exact`.
- **Cost:** One linearizable read for each client that uses one of the three calls. Clients of 0.2.0, and calls that a replica of 0.2.0 answers,
  still get index 0. So does a client that first asks after the op was trimmed.
- **Rejected:** Counting in `apply` changes logged results, so it needs version 2 of the plain log. Every new cluster would log its activation, a wrapper's own
  version would enable it by accident, and `apply` would have to wait for a block that may be only in the archive. A refusal would have left no way to use
  `append_after` on an upgraded log.
