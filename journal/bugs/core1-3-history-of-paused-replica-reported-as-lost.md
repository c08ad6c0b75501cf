# core1-3: history is reported as lost while a paused replica has it

- **Found by:** an independent tester (a model).
- **Symptom:** Two of three replicas had the same segment damaged, and the third was paused. Reads failed with `DataDamaged`, which advises skipping
  the records. All were readable after the pause.
- **Cause:** `history_upkeep.rs` accepts the refusals of a quorum of voters. The ledger's writes need those of every member, but reads and `status` do
  not.
- **Fix:** The refusals of a quorum still let transfers and uploads continue. Readers and `status` report a loss only once it is *confirmed*: at the last failed fetch, every
  member was linked, had refused that block range, and had no read errors. A restart forgets the confirmation until the next failed fetch.
- **Rejected:** Requiring every member for the loss itself. A dead member would then block the replacement of any other.
- **Cost:** While a member is down, a read of a block that is really lost times out instead of failing with `DataDamaged`.
- **Test:** `loss_is_confirmed_only_once_the_silent_member_lacks_the_block_too`, and the reproduction `core1-3`.
