# One flipped bit dropped intact entries from a forced cluster

- **Found by:** an independent tester (a model).
- **Symptom:** 5 of 25 records, or "no intact checkpoint" (4b), although two directories had everything between them.
- **Cause:** Each directory was judged alone, and one log was read.
- **Fix:** Entries are joined by their checksum chain, and chunks and segments block by block.
- **Test:** `each_entry_and_chunk_comes_from_any_directory_with_an_intact_copy`.
- **Cost:** One more pass over each log.
