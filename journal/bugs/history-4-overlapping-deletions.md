# history-4: overlapping deletions reported each other's results

- **Found by:** an independent tester (a model).
- **How it showed:** The call that deleted nothing returned `True`, and the other `False`.
- **Cause:** The result came from a plan that covered the records of all unfinished deletions.
- **Fix:** The write replies with the ops that it has deleted, and the client asks whether those have a transfer. A call leaves the plan to a later deletion.
  A deletion by time takes the same steps. Before a call submits the plan that frees records, it stores the results of the earlier unfinished deletions in the ledger.
  Unreadable records counted as a transfer. Now the checkpoint has up to 512 ops with a transfer, which answer most deletions of archived ops, and any other call reports that its result is unknown.
- **Limit:** An exact result without the records would need a bit for each op in every checkpoint. Ops of release 0.1.0 that are not imported count as a transfer.
- **Tests:** `overlapping_deletions_report_their_own_results`, `deletion_reports_its_result_after_a_later_one_has_freed_its_records`,
  `unfinished_deletion_finds_its_transfer_after_a_later_one_has_freed_it`, `deletion_of_a_whole_chunk_finds_its_transfer_without_the_archive`, `archived_ops_are_deleted_while_the_archive_is_down`.
- **Cost:** Three more reads per deletion, and a second write for one by time. The results of the latest 8,000 overlapped or abandoned deletions stay in the state, at about 30 bytes each
  (`only_the_latest_deletion_results_are_kept`); an earlier one is unknown once its records are freed. Entries of `a31b98e` keep their replies.
