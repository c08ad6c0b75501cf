# operator3-4: reads that wait for the archive take all query threads

- **Found by:** an independent tester (a model).
- **Symptom:** With a `pids.max` of 32, a hung archive and four consumers of archived records, reads of local records timed out.
- **Cause:** `query_threads.rs` lets 8 of 12 threads wait for the archive, but that limit leaves the pool 1 to 4 threads.
- **Reproduction:** `operator/archive_outage_blocks_local_reads.py`. It is manual, because it needs root and version 1 control groups.
- **Fix:** Under a limit below 96, a read on the pool's last thread gets no permit to wait for the archive (`chunks/remote_permits.rs`). It waits for the next one,
  and fails once none was granted for 2 s. The pool's second thread may use half of the reserve.
- **Test:** `hung_reads_leave_one_thread_unless_it_is_the_only_one`, `read_on_the_last_thread_gets_the_next_released_permit` and
  `required_second_thread_uses_only_half_of_the_reserve`. Only the reproduction covers their use by the replica.
- **Cost:** Under such a limit, one thread fewer reads the archive. With a limit of 32 and 30 ms for each call, 12 consumers took 20 s in two runs, and 17.7 s
  in one run before. A local read can wait 2 s after each grant. If calls take over 2 s, concurrent consumers are refused and repeat their reads.
- **What failed:** A fixed number of one permit, with an immediate refusal, passed the reproduction. With a working archive, 1 of 4 and 4 of 12 consumers then failed.
