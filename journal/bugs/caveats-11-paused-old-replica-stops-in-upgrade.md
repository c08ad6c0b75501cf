# caveats-11 and J23: the last old replica stops at a request with a new field (open)

- **Found by:** an independent tester (a model).
- **Symptom:** In a rolling upgrade, the last old replica paused for 2 s. A request with a new optional field committed, and that replica stopped at it. Nothing was lost.
- **Cause:** The primary [skips a silent binary](../peer-validation.md#a-replica-that-is-down), because only that binary can tell whether it decodes a request.
- **Why it is open:** A paused replica looks like one that was killed for its upgrade. Waiting for it makes one failure an outage. Admitting only the field names that
  it has accepted refuses every old kind of request that happened not to occur since the upgrade began, in every upgrade, and misses a wider integer. Neither was built.
- **Why no fix is possible beside release 0.2.0:** A binary that lacks the field and a rebuilt one that has it send the same messages, apart from an opaque checksum, until they are asked about
  that request. While that binary is silent, the primary must commit in the second case, and must not in the first. For later releases, replicas could exchange the names of their fields and variants. That needs a
  new message, and misses what `flatten`, `tag` and `untagged` hide.
- **Also rejected, by argument:** An old replica that keeps voting without applying cannot answer its clients or trim its log, and still needs the new binary. Undoing the [fix of core2-1](core2-1-half-upgraded-primary-stops-committing.md),
  which lets half of the voters stop, would again halt every request of any rebuilt binary during a partition. The stop needs a client that sends the new field before the upgrade has ended.
- **Test:** The reproduction `caveats-11` is expected to fail.
- **Remedy:** Start the stopped replica with the new binary. `get_request_version` prevents the stop.
