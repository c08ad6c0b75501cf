# A30: a client of the wire format gets no first answer for an old id (open)

- **Found by:** a reviewer (a model), in the documented limits.
- **How it showed:** The reply to a repeated id below the window is `id_out_of_window`.
- **Cause:** `apply` consults only the window.
- **Attempt:** `fetch_records` searched the whole history for such ids, from format 5 on. The reply then had the first answer, but one archived id took
  three reads of released segments on the apply thread. One repetition during an outage of the archive would stop all replies, so the change was dropped.
- **Why the variants fail:** A reply is a function of the log, and each replica computes it before the next entry, also in a replay.
  - A read at the primary before the entry is ordered, as for [ledger-11](ledger-11-lost-block-stops-commits.md), does not spare the other replicas theirs.
  - A search of only the resident history is not deterministic, because replicas finish the checkpoint that releases a record at different times.
  - A local copy of all first answers grows without bound, and so breaks `local_budget_mib`.
- **Not attempted:** The primary could store its lookup in the entry, which needs a new kind of entry. A cluster without an archive could search its history.
- **Workaround:** Call `lookup_transfers` after `id_out_of_window`, as the Rust and Python clients do. The id never executes again.
- **Tests:** `reply_to_a_repeated_id_below_the_window_has_its_first_answer` is expected to fail. `repetition_of_an_archived_id_reads_no_released_segment` failed with the attempt.
