# core1-2: one replica's misreads report an intact archive as lost

- **Found by:** an independent tester (a model).
- **Symptom:** The reads of one replica returned a flipped bit. Its reads of archived records failed with "damaged or missing on every replica, and in
  the archive", although the archive was intact.
- **Cause:** Peers refuse an evicted segment without reading the archive, so one replica's reads decide. The client takes one replica's refusal as
  final.
- **Fix:** A loss is [confirmed](core1-3-history-of-paused-replica-reported-as-lost.md) only if each member that has evicted the segment reports a damaged object too. Peers
  already read the object that another one reports. Until then the read gets `ReadUnavailable`, and the client asks another replica.
- **Limit:** A heartbeat names only the last damaged object, so a later object that is really damaged confirms the misread of an earlier one.
- **Test:** The reproduction `core1-2`, `checker/intact_history_is_reported_as_lost.py`.
