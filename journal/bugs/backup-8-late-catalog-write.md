# A late catalog write undid a reported backup

- **Found by:** an independent tester (a model).
- **Symptom:** A PUT got a 504 and took effect 3 s later, which restored the previous catalog.
- **Cause:** The catalog was written unconditionally.
- **Fix:** Each save has a new sequence number, and is conditional on the version that was read. A late deletion of `prune` could likewise remove a chunk that a later backup had reused, so the names of chunks now have a generation, which each prune raises.
- **Test:** `outdated_write_does_not_replace_a_later_catalog`, `delayed_deletions_of_a_prune_spare_a_later_backup`.
- **Cost:** Backup format 3. After a prune the catalog lists every chunk, at about 40 bytes each.
