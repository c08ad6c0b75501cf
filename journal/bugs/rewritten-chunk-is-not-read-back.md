# A chunk that was rewritten from memory counted as intact without a read

- **Found by:** reading the code (a model).
- **Cause:** The read-back of a checkpoint goes through the mirror, which rewrites a damaged chunk and succeeds. On a disk that lost that write too, the checkpoint counted as verified, and the log could be trimmed.
- **Fix:** The mirror reads the chunk after the rewrite. A failure leaves it marked as damaged, so the checkpoint writes it again or is cancelled.
- **Test:** `mirrored_chunk_counts_as_stored_only_after_an_intact_rewrite`.
