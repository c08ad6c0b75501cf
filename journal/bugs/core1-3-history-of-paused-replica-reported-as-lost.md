# core1-3: history is reported as lost while a paused replica has it

- **Found by:** an independent tester (a model).
- **Symptom:** Two of three replicas had the same segment damaged, and the third was paused. Reads failed with `DataDamaged`, which advises skipping
  the records. All were readable after the pause.
- **Cause:** `history_upkeep.rs` accepts the refusals of a quorum of voters. The ledger's writes need those of every member, but reads and `status` do
  not.
- **Fix:** None yet. The tester's suggestion: Answer `ReadUnavailable`, and name the unreachable member, unless every member has refused.
- **Test:** The reproduction `core1-3`, `checker/history_of_paused_replica_is_reported_as_lost.py`.
