# Idle subscriptions blocked `wait_for_capacity` again (polls-1, polls-3)

- **Found by:** an independent tester (a model).
- **Symptom:** under a small `max_pending_bytes`, each wait took its whole timeout with no request pending. Subscriptions beyond that limit got timeouts that did not name it.
- **Cause:** the fix of [consumers-5](consumers-5-queue-full-after-wait.md) waited for the budget that reads at an op shared with subscriptions, and repeated the refused polls of both.
- **Fix:** subscriptions have a third budget, for which nobody waits. Beyond it they fail with `QueueFull`, as before.
- **Tests:** `stale_reads_take_capacity_and_subscriptions_do_not` and `idle_subscriptions_beyond_the_limit_fail_and_delay_no_producer`.
- **Cost:** a client that fills all budgets holds three times `max_pending_bytes`.
