# Overlapping `member` commands deleted a voter from the file

- **Found by:** an independent tester (a model).
- **Symptom:** After two `member replace` commands, a voter could not restart. A refused `add` also left its entry.
- **Cause:** Each command saved the copy that it had loaded before an unbounded wait. In a related mistake, `--allow-fewer-copies` repeated a refused change with all checks waived, also against a later membership.
- **Fix:** Each update locks and reloads the file, and an addition is saved once it is confirmed. The primary applies `--allow-fewer-copies` itself.
- **Test:** `overlapping_replacements_keep_every_member_in_the_file`, `refused_addition_leaves_the_file_unchanged` and `overlapping_demotions_waive_only_the_number_of_copies`.
- **Cost:** `MembershipChange` has one more field.
