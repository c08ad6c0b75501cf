# A prune kept the objects of a lost catalog

- **Found by:** an independent tester (a model).
- **Symptom:** After `--repair` had started a new catalog, trimmed records survived several prunes.
- **Cause:** The new catalog started at generation 0, and a prune deletes only earlier generations.
- **Fix:** It starts after the highest generation in the names of the objects.
- **Test:** `prune_deletes_the_objects_of_a_lost_catalog`.
- **Cost:** That repair copies all chunks of the checkpoint again.
