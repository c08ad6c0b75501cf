# promises2-4: a subscription fails with `Trimmed` beside a silent replica

This bug is open.

- **Found by:** a model that [compared the earlier promises with the code](../restored-promises.md).
- **Symptom:** Two replicas had trimmed an op, and the third had it but was paused. The subscription failed with `Trimmed` instead of a timeout.
- **Cause:** At its timeout, the client reports the answers that it has, although one replica's log is unknown.
- **Not fixed, because:** No fix has been attempted. `trimmed_error_names_the_first_op_at_the_end_of_the_wait` expects this error, so a fix must replace that test.
- **Test:** The reproduction `promises2-4`, which is expected to fail.
