# break3-keys-3: an upgrade reinstated a key that its replica had replaced

- **Found by:** An independent tester (a model).
- **Symptom:** As in break2-keys-5, a voter was locked out after an upgrade. It had replaced its key in the last epoch before its removal.
- **Cause:** Of the keys with the latest epoch, only the one with the highest hash was reinstated.
- **Fix:** All of them are reinstated, because the records do not order them.
- **Test:** `all_keys_of_the_last_epoch_are_reinstated`, and the reproduction `break3-keys-3`.
- **Cost:** The replaced key is valid again, as it was before the removal.
