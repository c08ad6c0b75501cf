# A late catalog write undid a reported backup

- **Found by:** an independent tester (a model).
- **Symptom:** A PUT got a 504 and took effect 3 s later, which restored the previous catalog.
- **Cause:** The catalog was written unconditionally.
- **Fix:** Each save has a new sequence number, and is conditional on the version that was read.
- **Test:** `outdated_write_does_not_replace_a_later_catalog`.
- **Cost:** Backup format 3.
