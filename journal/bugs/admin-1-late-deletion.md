# A late deletion of `prune` destroyed a later backup

- **Found by:** an independent tester (a model).
- **Symptom:** A DELETE got a 504, and took effect after the next backup had stored the same chunk. `restore` then failed.
- **Cause:** A chunk's name depended only on its content, so a deleted name could come into use again.
- **Fix:** Names have a generation. Each prune raises it in the catalog first, and deletes only earlier generations.
- **Test:** `delayed_deletions_of_a_prune_spare_a_later_backup`.
- **Cost:** After a prune the catalog lists every chunk, at about 40 bytes each.
