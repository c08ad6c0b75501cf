# A replica did not notice `rm -r history/*`

- **Found by:** An independent tester (a model).
- **Symptom:** Ten seconds later it had 0 of 11 files, and counted as a complete copy.
- **Cause:** Only the directory itself was watched. Its files were found missing by a reader or the scrubber.
- **Fix:** Each step of the local worker checks that the next four files exist, and continues past missing ones. Those
  count as damaged, and are fetched again.
- **Test:** `deleted_files_are_restored_without_a_reader_or_the_scrubber`.
- **Cost:** An idle replica opens about 30 files per second.
