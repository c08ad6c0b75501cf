# storage-1: on XFS, the chunk file could not grow

- **Found by:** an independent tester (a model).
- **Symptom:** once `chunks` was larger than the free space and the reserve, no checkpoint could be written, and the ledger
  stopped for good.
- **Cause:** `FileDisk::allocate_file` passed the whole file to `fallocate`. XFS requires free space for the whole range,
  also its allocated part.
- **Fix:** it passes only the new range, and nothing for a file that has all its space. Every caller uses that function.
- **Test:** `extension_of_a_file_requests_space_only_for_its_new_blocks`. XFS needs root, so the test observes the range
  through a hole.
- **Cost:** none.
