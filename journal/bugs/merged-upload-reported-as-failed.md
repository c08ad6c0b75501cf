# A merged upload was reported as an error of the archive

- **Found by:** A model, by reading. It was not reproduced.
- **Symptom:** If the archive had some but not all of the blocks that an upload lacked, the status would say that the object differs from the upload.
- **Cause:** The check required exactly the same missing blocks.
- **Fix:** It requires only that no uploaded block is missing.
- **Test:** `piece::tests::block_range_is_within_the_parts_that_have_all_of_its_blocks` covers the comparison. No test runs the upload.
- **Cost:** None.
