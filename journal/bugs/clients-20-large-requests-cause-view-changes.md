# Large typed requests cause view changes

- **Found by:** an independent tester (a model).
- **Symptom:** Three requests of 1 MB caused up to 21 view changes.
- **Cause:** The primary ran the validator on the protocol thread.
- **Fix:** A step validates at most 8 KiB. The executor validates the rest while it waits in the admission queue (`replica/validation.rs`).
- **Test:** `validation_of_a_large_request_does_not_block_the_protocol` in `tests/cluster/readiness.rs`.
- **Cost and limits:** With a validator, such requests wait for a turn of the executor. This was not timed.
