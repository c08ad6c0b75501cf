# promises2-4: a subscription fails with `Trimmed` beside a silent replica

- **Found by:** a model that [compared the earlier promises with the code](../restored-promises.md).
- **Symptom:** Two replicas had trimmed an op, and the third had it but was paused. The subscription failed with `Trimmed` instead of a timeout.
- **Cause:** At its timeout, the client reports the answers that it has, although one replica's log is unknown.
- **Fix:** The wait ends with a timeout unless every member has reported the trim. That removed one branch of the poller.
- **Cost:** While a member is down, a subscription to requests that the others have trimmed times out instead of failing with `Trimmed`. Deletions by an operator are replicated, and are still reported by any one replica.
- **Test:** The reproduction `promises2-4`. `subscription_uses_the_replica_that_still_has_its_position` and `trimmed_error_names_the_first_op_at_the_end_of_the_wait` expected the wrong error. Both now expect a timeout, and the second then the same first op once the member has returned.
