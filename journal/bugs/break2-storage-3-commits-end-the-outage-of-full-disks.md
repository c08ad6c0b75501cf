# break2-storage-3: a hold expires on full disks while other entries commit

- **Found by:** an independent tester (a model).
- **Symptom:** Three clients a second closed their sessions while the disks were full. A hold of 30 s expired after a few seconds of service.
- **Cause:** Every commit ended the stall, so none lasted the second that makes it an outage. Full disks still admit the end of a session, checkpoints, and
  an operator's registrations and deletions.
- **Fix:** A commit does not end a stall for lack of space.
- **Test:** `commits_on_full_disks_do_not_end_the_outage`, and the reproduction `break2-storage-3`.
- **Cost:** None.
