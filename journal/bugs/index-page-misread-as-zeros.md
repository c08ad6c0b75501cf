# An index page that was misread as zeros counted as empty

- **Found by:** A model, by reading. A storage test then showed it.
- **Symptom:** The next chunk overwrote the page and the chunks that it lists.
- **Cause:** Zeros are the content of a page that was never written.
- **Fix:** If the index lacks a chunk of the saved checkpoint at a start, the pages of zeros are quarantined like invalid ones. Zeros end no
  quarantine.
- **Test:** `read_errors::index_page_that_is_misread_as_zeros_keeps_the_chunks_of_the_checkpoint`.
- **Cost:** A start reads the manifest once more. The repair of such a checkpoint needs free disk space.

## An unreadable manifest

- **Found by:** A model, which read the limit that this file had recorded.
- **Symptom:** If the manifest was listed but unreadable at that start too, the chunks of the misread page were still overwritten.
- **Cause:** A manifest that could not be read counted as one whose chunks are all listed.
- **Fix:** The pages of zeros are quarantined unless the manifest shows that they are not needed.
- **Test:** `read_errors::index_page_that_is_misread_as_zeros_keeps_its_chunks_while_the_manifest_is_unreadable`.
- **Cost:** After a start with a damaged manifest, the free blocks of the chunk file are not reused until the checkpoint is repaired.
