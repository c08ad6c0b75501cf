# boots-3: an only voter waited for a removed replica

**Found by** an independent tester (a model).

**Symptom.** After `member replace` of an only voter, the new one did not serve after a restart, because its copy of `cluster.toml` still listed the old one.

**Cause.** The fix of limits-4 waited for every configured replica.

**Fix.** The superblock records which replicas were removed, and those are not awaited. If `member` reuses such an id, it writes `added_after_epoch`, and a
directory that is not from a later epoch waits again.

**Test.** `only_voter_waits_for_a_removed_replica_only_if_it_was_added_again`.

**Cost.** Four bytes of the superblock and one optional key.

**Unchanged.** An only voter still waits for a standby that is down, such as that of an interrupted `member add`. A copy of its directory from that time, started after the standby
was promoted, has the same bytes and receives the same messages, and must not serve.
