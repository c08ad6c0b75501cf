# A restart directly after a kill found its restart record locked

- **Symptom:** Rarely, a replica logged that its runtime directory was unusable with `operation would block`, and ran without a restart record.
- **Cause:** The record's mapping holds its file open, and so its lock. The lock on the data directory ends with the descriptors of the killed
  process, but the mapping ends only with its address space. A reader of `/proc` can keep that alive, which is the inferred trigger.
- **Fix:** The new process waits up to 5 s for the lock.
- **Test:** `opening_waits_for_the_mapping_of_a_killed_process`.
