# promises2-3: `/health` does not answer before the replica has its address

This bug is open.

- **Found by:** a model that [compared the earlier promises with the code](../restored-promises.md).
- **Symptom:** While a replica waited for an unassigned address, its HTTP endpoint on loopback did not answer.
- **Cause:** `run_process` starts the endpoint only after `wait_for_addresses`.
- **Not fixed, because:** No fix has been attempted.
- **Test:** The reproduction `promises2-3`, which is expected to fail.
