# An index page that was misread as zeros counted as empty

- **Found by:** A model, by reading. A storage test then showed it.
- **Symptom:** The next chunk overwrote the page and the chunks that it lists.
- **Cause:** Zeros are the content of a page that was never written.
- **Fix:** If the index lacks a chunk of the saved checkpoint at a start, the pages of zeros are quarantined like invalid ones. Zeros end no
  quarantine.
- **Test:** `read_errors::index_page_that_is_misread_as_zeros_keeps_the_chunks_of_the_checkpoint`.
- **Cost:** A start reads the manifest once more. The repair of such a checkpoint needs free disk space.
- **Not covered:** A start at which the manifest is listed but unreadable too.
