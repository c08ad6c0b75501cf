# The test of a full cluster failed under load

- **Found by:** repeated runs of `full_cluster_restarts_changes_its_view_and_is_freed_by_a_trim` on an overloaded machine.
- **Symptom:** the history was too small, the trim had no quorum, or the disks stayed full after the trim.
- **Cause:** the test took the first refusal for full disks, although it can be transient. It also filled the disk of a
  replica in a state transfer, which then stayed unverified, and paused one of the other two. The third
  symptom was [a bug of the replica](blocked-checkpoint-before-a-trim.md).
- **Fix:** the test appends until the history is large. A transfer [may use the reserve](full-disk-blocks-transfer.md).
- **Cost:** none.
