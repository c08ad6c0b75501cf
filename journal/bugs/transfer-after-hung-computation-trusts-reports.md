# A transfer after a hung computation discarded the last source of a segment

- **Found by:** A model, which read [the limits of the earlier fix](../verification-before-discards.md).
- **Symptom:** A standby had the unapplied entries of a segment whose only copy was damaged unnoticed. Its executor hung for over 30 s, and a transfer replaced those entries.
- **Cause:** After that timeout, the transfer left the segments that a quorum reports to the background, and reset the log early.
- **Fix:** Such a transfer fetches every segment after the replica's own, and keeps the log until it has them. The fetch makes the peers read their copies. If they find
  damage, the transfer fails, and the next one waits for the computation without a limit.
- **Test:** `transfer_after_a_hung_computation_keeps_the_log_until_it_has_verified_the_segments`.
- **Cost:** That transfer takes longer, and under load a second one may follow it.
- **Not covered:** A replica that cannot compute, because its disk is full or its own data is damaged, and entries that only an unreachable member retains. To wait in those cases
  would keep a full replica full, and would let one dead member block each transfer.
