# An incomplete upload could replace a complete object

- **Found by:** A model, by reading. It was not reproduced with separate processes.
- **Symptom:** After a wrong 404, or a concurrent upload by a peer, the upload of a segment with lost blocks removes blocks from the archive.
- **Cause:** It was an unconditional write, based on an earlier read.
- **Fix:** `Archive::put_incomplete_segment`. In a bucket it merges the stored blocks and writes conditionally. In a directory it writes only its intact blocks, in place.
- **Test:** `objects::tests::incomplete_upload_keeps_the_intact_blocks_of_the_stored_object`.
- **Cost:** One more read for each such upload to a bucket.
