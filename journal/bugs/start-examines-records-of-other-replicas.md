# A start examines the data directories of other replicas

- **Found by:** reading, and then real processes.
- **Symptom:** A replica did not start while the file system of another one on its machine hung. A start in a container deleted the record of a crashed peer, and two of three then waited for a third vote.
- **Cause:** Each start examined the data directory of every restart record, and took most errors for its deletion.
- **Fix:** The latest 256 records are never examined, and only `NotFound` or another directory at the path makes an older one obsolete. Removing no record at all was rejected, because each test cluster would leak 8 KiB per replica until a reboot.
- **Test:** `record_survives_a_start_that_cannot_see_its_data_directory`.
- **Limits:** A runtime directory with more than 256 records still has both faults for the older ones.
