# Wrong reads during a start erased the chunk index or the superblock

- **Found by:** an independent tester (a model).
- **Symptom:** for 2 s of a start, both index files returned a wrong bit per block. The checkpoint was then lost for good.
- **Cause:** two invalid copies counted as an empty page, which was written at once, and its blocks counted as free.
  Four invalid copies of the superblock counted as a missing one, which was overwritten too.
- **Fix:** such a page and all unlisted blocks are quarantined until the scrubber reads a valid copy, or all needed chunks
  are durable elsewhere. Opening fails if every superblock copy is invalid, which no crash can cause.
- **Tests:** `read_errors::misread_index_page_keeps_its_chunks_until_it_is_read_again`,
  `read_errors::misread_superblock_fails_open_and_is_not_overwritten`.
- **Cost:** the repair of a page that is damaged in both files needs free disk space. If all four superblock copies are
  damaged, the operator must move the directory away.
- **Rejected:** only postponing the write of the page. The next chunk would overwrite the blocks that it lists.
