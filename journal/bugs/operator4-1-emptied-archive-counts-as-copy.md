# operator4-1: an emptied archive still counted as a copy

- **Found by:** an independent tester (a model).
- **Symptom:** A lost archive was replaced at the same URL with `mark-archive` and the objects of the last backup. `status` still counted the whole history as archived.
  Replaced disks with a lower budget then skipped the later segments, and `tail` returned 1,500 of 8,500 acknowledged records.
- **Cause:** A replica discarded `archived_end` only if the URL changed. All markers were empty, so a new store looked like the old one, and only the scrubber found the missing objects.
- **Fix:** A marker that `mark-archive` or a replica adds to a store has a random id. The inventory records that id, and the tag of the heartbeats includes it. A replica that reads
  another id handles it like a move of the archive, also while it runs. The markers of `init` and `restore` stay empty, and an existing marker keeps its content,
  so the tags of other archives still match those of release 0.2.0.
- **Rejected:** Moving `archived_end` back when an object is missing. The peers' heartbeats would restore it, because the tag would not change. A new disk also reads no object before it adopts their claim.
- **Cost:** An idle replica reads the marker every 5 s, so `status` can be outdated for that long. After a new marker, the primary reads the whole archive, and membership changes wait for that.
  Replicas of 0.2.0 ignore the id, so they and upgraded ones do not adopt each other's progress in such a store.
  A store that has lost objects but has kept its marker is still repaired only at the scrubber's rate, as guarantee 12 says.
- **Tests:** `marker_id_changes_only_if_the_marker_was_missing`, and the reproductions `operator4-1` and `operator4-1b`.
  The setup of `operator4-1b` assumed that its backup had every segment that the replicas later freed. With paced checkpoints that failed in 3 of 6 runs, so it now waits for a checkpoint first, and passed 24 of 24.
