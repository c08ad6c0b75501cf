# One flipped bit in the catalog lost all backups

- **Found by:** an independent tester (a model).
- **Symptom:** `restore` and `--repair` both failed.
- **Cause:** The catalog had one copy.
- **Fix:** It has two, and either lists every reported backup. If none is intact, `--repair` starts a new catalog, without the earlier restore points.
- **Test:** `damaged_or_missing_metadata_is_found_avoided_and_repaired`, `only_a_repair_by_the_same_cluster_replaces_a_lost_catalog`.
- **Cost:** Backup format 3. A save makes two writes and two reads.
