# J14: a transfer discards the last source of a segment with unnoticed damage

- **Found by:** a model that read the journal.
- **Symptom:** Every copy of a segment has damage that nothing has read. A lagging replica has the entries that compute it, but trusts the peers' reports and resets its log.
- **Cause:** A replica first applies its own log, but did not if any entry after its checkpoint was damaged, or if its disk is full.
- **Fix for a damaged entry:** It first applies the entries before the damage. If that makes no progress for 30 s, the transfer begins, and fetches the segments before the reset.
- **Test:** `transfer_keeps_the_log_of_a_damaged_segment_although_a_later_entry_is_damaged`. Its first version damaged the `Checkpoint` entry of that very segment, which no replay could pass.
- **Cost:** Such a transfer begins later, by the time of that replay.

## Open

- **A full disk.** The attempt made a full replica fetch the new segments first too. `transfer_keeps_the_log_of_a_damaged_segment_although_the_disk_is_full` then passed, but
  `backup_whose_checkpoint_does_not_fit_answers_reads_from_a_transferred_one` failed: the segments do not fit until the transfer has freed the log, so a replica without any damage
  stayed stuck. It was undone, and the first test is expected to fail. A fix needs a fetch that verifies blocks without storing them.
- **Entries that only an unreachable member retains.** Waiting for them would let one failed member stop every transfer.
- **A chunk that a later checkpoint repeats.** Each trim would have to read all kept chunks first, and damage can still follow that read. See findings 31 and 34 of the
  [simulator](../simulator-findings.md). Neither of these two was attempted.
