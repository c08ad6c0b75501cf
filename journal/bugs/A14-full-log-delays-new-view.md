# A14: a lagging backup with a full log delays a new view

- **Found by:** a model that read the manual and the journal.
- **Symptom:** a new view that needs this backup answers no read until the backup has written its checkpoint.
- **Cause:** only a backup with every committed entry may exceed the size of its log.
- **Open:** no fix was attempted.
- **Test:** `new_view_answers_reads_although_it_needs_a_lagging_backup_with_a_full_log` is expected to fail.
