# A restored cluster replayed changed logic unchecked

- **Symptom:** An acknowledged total of 100 became 93 after `restore`, without an error.
- **Cause:** A backup had no reply checksum, and no running peer had executed the requests.
- **Fix:** The catalog keeps the checksum of each source. An online backup waits until that covers the requested op, and ends there.
- **Cost:** Backup format 4. A backup waits up to 1 s, or 3 s if its source stores no checksum, and omits the requests after the checksum.
- **Test:** `forced_replay::changed_logic_stops_after_a_restore_until_it_is_reverted_or_accepted`.
- **Second fix:** The checksum misses a changed state with equal replies, and the requests before `--to-op`. A new cluster therefore
  [requires the recorded executable](../replay-check.md#a-new-cluster). The test is `restored_executable::other_executable_needs_consent_to_replay`.
