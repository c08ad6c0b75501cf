# A32: a diverged replica kept answering after another's restart

- **Found by:** a model that read the manual.
- **Symptom:** with a nondeterministic state machine, one of three replicas differed from the other two. It did not stop, because one of those had restarted.
- **Cause:** a restored state counted only after a majority had confirmed its checkpoint, and the diverged replica's checkpoints no longer matched.
- **Fix:** heartbeats name the restored checkpoint. A replica whose own state went through that checkpoint knows that the sender has not copied the difference, and counts it.
- **Test:** `diverged_replica_is_stopped_by_a_majority_with_a_restarted_replica`, which was expected to fail before.
- **Cost:** 40 bytes in each heartbeat.
- **The rest:** without a deciding replica, the cluster now refuses clients; see `protocol-4-diverged-replicas-keep-answering.md`.
