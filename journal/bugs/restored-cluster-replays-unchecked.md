# A restored cluster replayed changed logic unchecked

- **Symptom:** An acknowledged total of 100 became 93 after `restore`, without an error.
- **Cause:** A backup had no reply checksum, and no running peer had executed the requests.
- **Fix:** The catalog keeps the checksum of each source. An online backup waits until that covers the requested op, and ends there.
- **Cost:** Backup format 4. A backup waits up to 1 s, or 3 s if its source stores no checksum, and omits the requests after the checksum.
- **Test:** `forced_replay::changed_logic_stops_after_a_restore_until_it_is_reverted_or_accepted`.
- **Not built:** A restore to an op inside a backup has its evidence after that op: the next checksum or checkpoint. A second executor in
  `restore` could replay up to there, and in `force-new-cluster` from another directory's checkpoint. It needs an instance of the state machine
  and space for checkpoints. A changed state with equal replies also needs `backup create` to request a checkpoint.
