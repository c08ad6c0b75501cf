# Calls failed with `QueueFull` after `wait_for_capacity`

- **Found by:** an independent tester (a model).
- **Symptom:** with `max_pending_bytes` of 8 MiB, up to 164 of a lone producer's 300 past balances failed. With a limit of one request, 9 to 16 of 1,500 appends failed. None was executed.
- **Cause:** reads at an op use the budget of the polls, which the wait did not check, and each attempt takes capacity again. An idle client also had capacity while a coalescer's batch was open.
- **Fix:** the wait checks both budgets, and under a limit of less than two requests it waits for open batches. A refused attempt of a poll is repeated until the call's timeout.
- **Tests:** `stale_reads_take_capacity_and_subscriptions_do_not`, `reads_at_an_op_wait_for_capacity` and `idle_client_has_no_capacity_while_a_batch_is_open`.
- **Cost:** the queries of waiting `read_at` calls do not count against the limit, so only `wait_for_capacity` bounds them.
