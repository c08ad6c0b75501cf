# Seed 8020730: no replica recomputes a chunk from its whole log

This bug is open. It stops the cluster, and loses no data.

- **Found by:** The simulator, at release 0.2.0.
- **Symptom:** All five replicas wait for one damaged chunk, although four of them have trimmed nothing.
- **Cause:** The seed damages that chunk on all five disks. Later checkpoints keep referring to it, because nothing reads it. A replica with a saved
  checkpoint never returns to the initial state, so the whole logs are of no use. Replica B then loses its superblock and does replay from op 1, which is why
  the checker expects progress. But its peers have restarted, and cannot confirm its checkpoint at op 7, so the check of the replay makes it fetch their checkpoint at op 259.
  The transfer finds the chunk in B's own chunk file, and does not read it. The first request that needs the chunk then blocks every replica.
- **Not fixed, because:** Reading the reused chunks would only make the transfer wait, after the replay has been given up. Continuing the replay needs a save of
  checkpoints that no peer confirms, which guarantee 13 forbids while a confirmed one exists. It would also help only after the loss of a superblock. The general fix is
  a replay from op 1 beside the saved checkpoint, which no part of the storage supports. No fix was attempted.
- **Test:** `chunk_without_an_intact_copy_is_recomputed_from_a_whole_log`, which is expected to fail. If the peers have not restarted, the replay does recompute the chunk.
