# A restore dropped an acknowledged `append_after` whose entry it kept

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** After `force-new-cluster` or the restore of an offline backup, the second of two dependent appends was absent, without a message.
- **Cause:** Entries after the recorded commit get new ops. `AppendAfter` compared its expected position without resolving it, so the replay
  gave `PositionMismatch`. The ledger's deletion of `a31b98e` had the same mistake. A second restore could also renumber entries that the first
  had kept or renumbered, if its source recorded a low commit number, as a replacement can. Their requests and session ids then had the wrong numbering.
- **Fix:** Both requests resolve their op if the gap has the new field `resolves_all_ops`. A gap of 0.2.0 lacks it, so such a cluster replays as
  it did, also after a further restore. A restore takes the log with which a cluster was created as committed, so no entry is renumbered twice.
- **Test:** `renumbered_conditional_appends_keep_their_results_through_two_restores`, and
  `entries_that_release_0_2_0_renumbered_keep_their_results_through_another_restore`. No test covers the deletion of `a31b98e`.
- **Cost:** One optional field in the checkpoint. Release 0.2.0 refuses a checkpoint that has it.
- **What failed:** At first every restore that renumbered an entry set the field. An independent tester (a model) then found that no binary started a ledger of 0.2.0
  after a restore by this release: the new one was not its recorded executable, and the old one refused the field. If an executable is recorded, the field is
  now set only if a renumbered request contains the header of a conditional append. `unconfirmed_entries_of_a_lone_survivor_get_new_ops` checks that.
  A wrapper that re-encodes the plain log's requests must call `resolve_op` itself.
- **Rejected:** Keeping the ops of all carried entries, because a later view may have committed other entries at them. The ledger's imports name only
  ops of 0.1.0, and a renumbered `StoreResults` is ignored like any other unknown range, so neither was changed.
