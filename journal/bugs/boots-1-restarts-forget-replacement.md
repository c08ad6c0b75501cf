# boots-1: a replaced process counted again after its peers had restarted

**Found by** an independent tester (a model).

**Symptom.** Replica 5 of six was cut off and replaced. The other five restarted, accepted the old process, and both sides of a partition acknowledged.

**Cause.** Admissions of boots were only in memory.

**Fix.** The superblock stores them, and a replica syncs a new one before it answers a probe or confirms a vote. A voter of which the quorum knows
no admission is now confirmed twice too, because an earlier boot may have started a view that no peer saw.

**Tests.** In `replaced_boots.rs`: `replaced_boot_stops_after_all_peers_have_restarted`, the two tests after it, and `replaced_boot_whose_admission_no_peer_knew_starts_no_view`.

**Cost.** 16 bytes of superblock per replica, and one more superblock write on every replica for each restart of any. A recovery, and a view change with a
restarted voter, wait for that write, so a peer whose disk hangs answers no probe.

**Rejected.** A view could invalidate the boots of all non-voters instead. One peer that had missed the replacement would still vouch for the old process.

**Moved schedule.** In `removed_replica_stops_when_it_returns_and_changes_no_view`, an erased replica then joined through a peer that knew of its own removal and had
not yet stopped. Such a peer no longer answers `RequestMembership`.
