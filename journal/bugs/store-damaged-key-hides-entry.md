# A damaged key in an embedded store hid its entry

- **Found by:** a model that changed one bit of a key in `store/state.redb` of a stopped replica.
- **Symptom:** after its start, that replica answered a linearizable read of the key with `None`. With another key damaged in each of three `job_queue` processes, a worker got a job with an empty payload, and the replicas then stopped for good as diverged.
- **Cause:** only an entry that was found had its checksum compared, and redb verifies no checksum on a read. Nothing proved that a key was absent, or that a value was the latest.
- **Fix:** every read is verified against the hashes of the checkpoint, and a store whose tree is damaged is rebuilt. [`store-verified-reads.md`](../store-verified-reads.md) has the design and its cost. In the same experiment, each replica stopped once and repaired itself, and the worker got all 63 jobs.
- **Tests:** `tests/store/damage.rs` of `vsrlog-cli`, and the planted bugs `store-block-not-verified` and `store-repair-not-verified`.
