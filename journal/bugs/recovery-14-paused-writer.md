# A paused writer undid its successor's backup

- **Found by:** an independent tester (a model).
- **Symptom:** A `backup create` that was paused for 30 s after its last renewal overwrote the later catalog.
- **Cause:** The check of the lease and the write were separate steps.
- **Fix:** The write is conditional, and a successor changes the catalog before it copies anything.
- **Test:** `outdated_write_does_not_replace_a_later_catalog`.
- **Cost:** Backup format 3.
