# history-4: overlapping deletions reported each other's results

- **Found by:** an independent tester (a model).
- **How it showed:** The call that deleted nothing returned `True`, and the other `False`.
- **Cause:** The result came from a plan that covered the records of all unfinished deletions.
- **Fix:** The write replies with the ops that it has deleted, and the client asks whether those have a transfer. A call leaves the plan to a later deletion.
  Still open: a call has no result if a later deletion finishes, and a checkpoint frees the records, before the call is awaited. It then fails with `UnfinishedDeletion` instead of returning `False`; an exact result would need replicated state for each unfinished deletion. While the records are unreadable, any deleted op counts as a transfer.
- **Test:** `overlapping_deletions_report_their_own_results`, `freed_transfer_of_an_unfinished_deletion_is_not_reported_as_absent`. `unfinished_deletion_finds_its_transfer_after_a_later_one_has_freed_it` is expected to fail.
- **Cost:** One more read per deletion by op, and an item in the reply. Entries of `a31b98e` keep their replies.
