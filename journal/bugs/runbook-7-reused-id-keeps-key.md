# runbook-7: a reused id got the removed replica's key

**Found by.** An independent tester (a model).

**How it showed.** After a rotation, the 16th replica had the private key of a removed machine.

**Cause.** `renew` signed every certificate in the directory, and `add_replica` accepted any existing one.

**Fix.** `renew` omits removed replicas. A reused id gets a new key, unless the authority's key is absent, in which case
the operator issues the files.

**Test.** `rotation_locks_out_a_removed_replica`, `reused_id_gets_a_new_key_once`.
