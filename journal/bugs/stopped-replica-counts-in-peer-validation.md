# A new request stops a replica that the quorum needs

- **Found by:** an independent tester (a model), before the change was released.
- **Symptom:** Of three replicas, an upgraded backup was down, and the old one paused for 2 s. The primary admitted a request with a new field.
  The old replica committed it after its pause and stopped, which left no quorum. That happened in 1 of 14 runs.
- **Cause:** The primary skips a silent binary if the other replicas are a quorum, and it counted the stopped backup among them.
- **Fix:** The running ones must be a replication quorum. Without one nothing commits, so the wait costs no availability.
- **Test:** `silent_binary_is_skipped_only_if_the_others_are_a_quorum` in `crates/vsrlog-core/src/replica/ingress/peer_validation.rs`.
