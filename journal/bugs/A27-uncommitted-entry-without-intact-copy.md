# A27: an uncommitted entry without an intact copy stops the cluster

- **Found by:** a model that read the manual and the journal.
- **Symptom:** of three voters, one has the only copy of an entry, which is damaged, and another is erased. No view starts.
- **Cause:** too few voters can prove that the entry is uncommitted, and no command discards it.
- **Open:** no automatic fix is possible. The three disks are the same if the erased voter had acknowledged the entry, which was then committed. An operator
  must accept that loss, and only `force-new-cluster --accept-loss-after-op` does so. A command that keeps the cluster would be a new feature.
- **Test:** `cluster_with_an_erased_voter_continues_without_a_damaged_uncommitted_entry` is expected to fail.
