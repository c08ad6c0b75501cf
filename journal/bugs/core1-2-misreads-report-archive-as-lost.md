# core1-2: one replica's misreads report an intact archive as lost

- **Found by:** an independent tester (a model).
- **Symptom:** The reads of one replica returned a flipped bit. Its reads of archived records failed with "damaged or missing on every replica, and in
  the archive", although the archive was intact.
- **Cause:** Peers refuse an evicted segment without reading the archive, so one replica's reads decide. The client takes one replica's refusal as
  final.
- **Fix:** None yet. The tester's suggestion: Require a peer to find the object damaged too, and let the client try the other replicas.
- **Test:** The reproduction `core1-2`, `checker/intact_history_is_reported_as_lost.py`.
