# ledger-5: one id above the window kept the whole deleted history

- **Found by:** an independent tester (a model).
- **Symptom:** after a transfer under clocks that were 8 hours ahead and `reset-time`, no deletion ended full disks.
- **Cause:** the history frees only a prefix, and the record of that id must stay until the window has passed it.
- **Fix:** a checkpoint copies the chunks of such ops to the end of the history. Only ids below the window lose their
  records, as before.
- **Tests:** `deletion_frees_the_ops_after_future_ids_and_keeps_their_answers`,
  `copied_future_ids_are_exported_once_and_answer_retries_after_further_resets`.
- **Cost:** the copy, about once per length of the window. The checkpoint waits for those chunks if they are damaged. Format
  4 selects the new rule, so earlier entries replay with their results and checkpoints.
- **Rejected design:** freeing the records and closing their times. The ledger would later refuse every current id for as
  long as the clocks had been wrong.
- **Still open:** the copy must fit in the reserve, so it is limited to 1 MiB, or to 1/64 of what it releases up to 32 MiB.
  Ids that were already released are not copied: a checkpoint must not need the archive. Those are the ids that had left the window before the reset, and
  those over two days ahead if they exceed [the limit](A11-archived-future-ids-close-their-time.md). Below it, `deletion_frees_the_ops_after_ids_that_are_more_than_two_days_ahead` passes.
  `deletion_frees_the_ops_after_more_future_ids_than_a_checkpoint_copies` is expected to fail.
