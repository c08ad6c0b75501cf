# caveats-11 and J23: the last old replica stops at a request with a new field (open)

- **Found by:** an independent tester (a model).
- **Symptom:** In a rolling upgrade, the last old replica paused for 2 s. A request with a new optional field committed, and that replica stopped at it. Nothing was lost.
- **Cause:** The primary [skips a silent binary](../peer-validation.md#a-replica-that-is-down), because only that binary can tell whether it decodes a request.
- **Why it is open:** A paused replica looks like one that was killed for its upgrade. Waiting for it makes one failure an outage. Admitting only the field names that
  it has accepted refuses every old kind of request that happened not to occur since the upgrade began, in every upgrade, and misses a wider integer. Neither was built.
- **Test:** The reproduction `caveats-11` is expected to fail.
- **Remedy:** Start the stopped replica with the new binary. `get_request_version` prevents the stop.
