# boots-3: an only voter waited for a removed replica

**Found by** an independent tester (a model).

**Symptom.** After `member replace` of an only voter, the new one did not serve after a restart, because its copy of `cluster.toml` still listed the old one.

**Cause.** The fix of limits-4 waited for every configured replica.

**Open.** `member remove` and `replace` tell the operator to copy the file again when one voter remains.

**Failed attempt.** The superblock recorded the removed replicas, and those were not awaited. That lost commits (identity-10) and was undone. A current directory and an old one from before
the replica was added again have the same bytes, the same file and the same silent peers.

**Test.** `only_voter_restarts_with_a_configuration_from_before_a_removal`, expected to fail.

**Unchanged.** An only voter still waits for a standby that is down, such as that of an interrupted `member add`. A copy of its directory from that time, started after the standby
was promoted, has the same bytes and receives the same messages, and must not serve.
