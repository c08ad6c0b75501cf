# A dropped last write lost a commit

- **Found by:** An independent tester (a model), from a case that `sector-stamps.md` had recorded and accepted.
- **Symptom:** A device reported the last log write as synced but dropped it, and the power failed right after the reply. The acknowledged record was gone with one, three and
  six replicas. With six, a third holder had it intact. Release `da86d9a9` waited, or kept the record.
- **Cause:** Since 0038c113, the proof that a record was synced traveled in the record's own write. The dropped write took it along, and the disk equaled one whose write never started.
- **Fix:** Every record with entries is followed by a sync marker in a second write, before the acknowledgement. The dropped record is then reported as damaged, and keeps its ops in the vote.
  [The journal of sector stamps](../sector-stamps.md#the-second-write-is-back) has the options.
- **Tests:** `stamps::dropped_last_write_is_reported_as_damaged`, and the reproduction `caveats-7`. `s05_lost_rewrite_does_not_restore_a_truncated_suffix` has its original expectation again, two tests
  of `crash.rs` no longer restart to avoid the trailer, and the simulator again counts the silent loss of one write as a violation.
- **Cost:** One more synchronous write for each group commit. The format is unchanged.
- **Limit:** A device that drops both writes has rolled back, which guarantee 5 covers for one disk at a time.
