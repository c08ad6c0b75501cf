# One 404 for the catalog made `prune` delete every backup

- **Found by:** an independent tester (a model).
- **Symptom:** `prune --keep 7` deleted all chunks and segments, and exited with 0.
- **Cause:** A missing catalog was replaced with an empty one.
- **Fix:** Only an empty location or `--repair` starts a catalog, and the write is conditional on its absence.
- **Test:** `outdated_write_does_not_replace_a_later_catalog`, `only_a_repair_by_the_same_cluster_replaces_a_lost_catalog`.
- **Cost:** A writer that gets a wrong 404 for the catalog fails.
