# `import-log` never exited without space for a checkpoint

- **Found by:** An independent tester (a model).
- **Symptom:** On the smallest disks that `force-new-cluster` accepts, `import-log --timeout-ms 8000` printed nothing and still ran after 40 s.
- **Cause:** `wait_for_checkpoint` polled without a deadline, and the directory had no reserve for the checkpoint.
- **Fix:** After the client's timeout, it fails with `NoImportSpace` if the primary reports full disks. The automatic import retries after that error.
- **Test:** `pending_import::import_fails_after_its_timeout_if_the_disk_has_no_space_for_a_checkpoint`.
- **Cost:** On full disks, an import whose checkpoint takes longer than the timeout must be repeated. On other disks the wait has no deadline, because the duration of a checkpoint grows with the state.
