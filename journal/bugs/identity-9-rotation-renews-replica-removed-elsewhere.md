# identity-9: a rotation renewed a replica that another file had removed

**Found by** an independent tester (a model).

**Symptom.** The new authority signed a removed replica's key, and a new replica at that address got the key.

**Cause.** The commands trusted `is_removed` in the local file.

**Fix.** The second and third step of a rotation take the members from the cluster, and skip the certificates of other replicas. `member add` replaces a key whose certificate is from an old authority.

**Tests.** `rotation_locks_out_a_replica_that_was_removed_through_another_file`, `key_that_a_rotation_has_locked_out_is_replaced`.

**Cost.** `--force` waits one timeout for silent replicas. A certificate that was issued for a future member is renewed in a rotation only if it is named.

**Not covered.** `--force` without a serving cluster has only the file. [J17](J17-renewed-key-of-removed-replica.md) has the rest.
