# break6-archive-3: a read error replaces an intact marker

- **Found by:** an independent tester (a model).
- **Symptom:** S3 throttled the reads of the marker during a start. The replica wrote a new id, and the primary read the whole archive again.
- **Cause:** The fix of operator4-1 took any failed read for a missing marker.
- **Fix:** Only a missing or damaged marker is replaced.
- **Test:** The reproduction `break6-archive-3`.
- **Cost:** A replica no longer replaces a marker that it may not read. `mark-archive` makes it readable.
