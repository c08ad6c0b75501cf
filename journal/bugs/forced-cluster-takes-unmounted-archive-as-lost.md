# `force-new-cluster` took the segments of an unmounted archive as lost

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** It advised `--allow-history-loss`, which then omitted every archived segment. It also failed for a segment whose file and object were damaged in different blocks.
- **Cause:** A missing object counted as a loss without a check of the marker, and only the blocks of directories were combined.
- **Fix:** Both the advice and each omission need the archive's marker. An object's intact blocks count too.
- **Test:** `new_cluster_does_not_take_the_segments_of_an_unmounted_archive_as_lost` and `new_cluster_combines_the_blocks_of_a_directory_and_of_the_archive`.
- **Cost:** If the archive is lost or older than markers, the operator must create the marker before a segment can be omitted.
