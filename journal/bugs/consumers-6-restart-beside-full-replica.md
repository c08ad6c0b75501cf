# consumers-6: one full disk and a restart of another replica stopped the cluster

- **Found by:** an independent tester (a model).
- **Symptom:** one of three replicas had a full disk. After bursts of largest records and one kill at a time, a restarted replica with space
  stayed unverified. Reads, appends and `trim` timed out until the full disk was enlarged.
- **Cause, if the full replica was verified:** while no primary serves, a full backup spends its reserve, and it can take an entry that does not fit.
  Writes are ordered, so that append delayed every later view number and boot record. The replica neither voted nor answered a probe.
- **Cause, if it was unverified:** it had voted in the view, so the primary counted it as a supporter that would soon acknowledge, although it had no
  space to catch up. The restarted replica could not recover from one verified peer, and the primary never began the view change that would verify it.
- **Fix:** storage syncs the view, the record id and the boot records of a later `SaveState` while an earlier write has no space, and such a disk does not
  count as stalled for a vote. A primary resigns if it needs a full supporter while a restarted voter cannot recover.
- **Safety:** a vote needs these three fields, they describe no entry, and nothing else overtakes. A vote may now have unsynced entries. They are a prefix of a
  view's log, the vote still has every acknowledged entry, and only synced entries are acknowledged. The rules for verification are unchanged.
- **Rejected:** a check of each entry's size against the reserve. A checkpoint or a transfer can spend the reserve between that check and the write.
- **Tests:** `backup_whose_append_has_no_space_answers_a_recovery`, `backup_whose_append_has_no_space_votes_and_keeps_its_view_in_a_crash`,
  `view_change_verifies_a_restarted_backup_while_a_full_voter_cannot_catch_up`,
  `view_and_boot_records_overtake_an_append_without_space_and_never_regress`.
- **Cost:** while the full replica is unverified, a restart of a backup takes a view change.
- **Limit:** a membership does not overtake an append, and a view number does not overtake a membership. A replica that learns of a new epoch while its
  append has no space counts as down until it has space.
