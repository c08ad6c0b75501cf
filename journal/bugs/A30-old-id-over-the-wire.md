# A30: a client of the wire format gets no first answer for an old id (open)

- **Found by:** a reviewer (a model), in the documented limits.
- **How it showed:** The reply to a repeated id below the window is `id_out_of_window`.
- **Cause:** `apply` consults only the window.
- **First attempt:** `fetch_records` searched the whole history for such ids, from format 5 on. The reply then had the first answer, but one archived id took
  three reads of released segments on the apply thread. One repetition during an outage of the archive would stop all replies, so the change was dropped.
- **Second attempt:** Only a cluster without an archive searched, in the records that are neither deleted nor of release 0.1.0, and the primary read them before it
  ordered the batch. The reply had the first answer. But a record in the primary's memory needs no read there, so the entry was ordered, and its replay waited for the block.
  That extends ledger-11b, which stops all replies, from the blocks of the last day to all blocks, and it leaves this bug in every cluster with an archive. The change was dropped.
- **Why the variants fail:** A reply is a function of the log, and each replica computes it before the next entry, also in a replay.
  - A read at the primary before the entry is ordered, as for [ledger-11](ledger-11-lost-block-stops-commits.md), does not spare the other replicas theirs.
  - A search of only the resident history is not deterministic, because replicas finish the checkpoint that releases a record at different times.
  - A local copy of all first answers grows without bound, and so breaks `local_budget_mib`.
- **No complete fix exists:** While the archive is down, no replica has the record of an archived id, so a batch with that id can only wait, be refused, or get a result
  that leaves the first answer open. `id_out_of_window` is specified as that result.
- **Not implemented:** The primary could store its lookup in a new kind of entry, which would help while the archive is up. The admission queue is served in order, so
  every client's writes would wait for each such read of the archive, unless sessions could also overtake each other there.
- **Workaround:** Call `lookup_transfers` after `id_out_of_window`, as the Rust and Python clients do. The id never executes again.
- **Tests:** `reply_to_a_repeated_id_below_the_window_has_its_first_answer` is expected to fail. `repetition_of_an_archived_id_reads_no_released_segment` failed with the first attempt, and
  `replay_of_an_id_below_the_window_needs_no_stored_data` with the second.
