# storage-8: a sparse copy of a data directory had a reserve without space

- **Found by:** an independent tester (a model).
- **Symptom:** after `cp --sparse=always`, a full disk stopped reads and `trim`, although `status` reported a reserve.
- **Cause:** the reserve and the segments were counted by the lengths of their files.
- **Fix:** the reserve counts allocated blocks, and replaces files without any. The current segment and each recycled one get
  their holes allocated.
- **Test:** `sparse_copy_of_a_directory_gets_the_space_of_its_reserve_and_segments`.
- **Cost:** one `fstat` per file of the reserve at a start, and two per recycled segment.
