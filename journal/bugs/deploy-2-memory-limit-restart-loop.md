# deploy-2: a memory limit killed all replicas, and again at each start

- **Found by:** an independent tester (a model).
- **How it showed:** With 4 million accounts and 1,700 MiB, which was above the manual's size, the kernel killed all replicas at one checkpoint, and again in each replay.
- **Cause:** The checkpoint interval counted bytes of requests, so short transfers took twice the documented memory. The manual omitted the heap, and no replica read its limit.
- **Fix:** The primary counts the memory of requests, and keeps the log within every member's limit. See [memory limits](../memory-limits.md).
- **Tests:** `resource_limits::` of the ledger's binary, and `memory_of_a_backup_bounds_the_interval_also_while_it_is_down`.
- **Cost:** `Refusal` has a new variant, and a small replica makes the whole cluster checkpoint more often.
