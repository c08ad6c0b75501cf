# `prune` deleted the only restorable backups

- **Found by:** an independent tester (a model).
- **Symptom:** With one flipped bit in a segment, `restore` worked before `prune --keep 2`, and not after it.
- **Cause:** `prune` checked only sizes.
- **Fix:** It runs the check of `verify` on all that it keeps, and refuses at any damage.
- **Test:** `prune_deletes_nothing_if_a_kept_object_is_damaged`.
- **Cost:** A prune takes as long as a `verify`.
