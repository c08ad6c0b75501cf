# operator1-5: one hung disk stops the other replicas of an embedded store

- **Found by:** an independent tester (a model).
- **Symptom:** The writes of one backup replica hung while clients overwrote a state of 18 MB. `state.redb` of both other replicas grew until their
  disks were full, and both exited.
- **Cause:** `replica/state/checkpoints.rs` keeps each peer's latest checkpoint for as long as that peer is heard. For a store, that holds a redb read
  transaction, as in operator1-3.
- **Fix:** That of [a slow copy](operator1-3-copy-fills-disks-of-store.md), which applies to every kept checkpoint. The hung replica can still repair its pages from its peers.
- **Test:** The reproduction `operator1-5`, `operator/hung_disk_fills_disks_of_store.py`.
