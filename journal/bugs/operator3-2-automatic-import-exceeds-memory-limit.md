# operator3-2: the automatic import of release 0.1.0 exceeds the memory limit

- **Found by:** an independent tester (a model).
- **Symptom:** An upgraded replica with 1,024 MiB and 15.5 million discarded transfers in its log was killed after each start.
- **Cause:** `client/import.rs` bounds the replay by a constant of about 2 GB, whatever the limit is.
- **Reproduction:** `operator/automatic_import_exceeds_memory_limit.py`. It is manual, because it needs root and version 1 control groups.
- **Fix:** None yet.
