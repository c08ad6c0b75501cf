# storage-7: a deletion kept the transfers of the last checkpoint

- **Found by:** an independent tester (a model).
- **Symptom:** `delete-history --shorten-id-window` freed nothing of the last checkpoint interval.
- **Cause:** a checkpoint began with copies of totals, whose stamp was the op of the last write, and every later segment
  inherited that. Any write after the last transfer, such as the deletion, then kept all of them.
- **Fix:** the records come first, the index and the totals have the op of their last transfer, and a window without ids
  releases every op.
- **Test:** `deletion_frees_the_transfers_of_the_last_checkpoint`.
- **Cost:** Format 4 selects the new rule, so earlier entries replay with their results and checkpoints.
