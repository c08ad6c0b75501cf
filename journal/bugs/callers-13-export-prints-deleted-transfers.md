# callers-13: an export printed deleted transfers

- **Found by:** an independent tester (a model).
- **How it showed:** With one backup cut off, `export` sometimes printed transfers after their deletion had succeeded.
- **Cause:** Any replica that had the first op of the export could answer.
- **Fix:** An export begins with a linearizable read, and accepts only replicas that have its op. A past balance ends with a linearizable read of the first retained op.
- **Test:** `isolated_replica_neither_sums_nor_exports_deleted_transfers`.
- **Cost:** A past balance and the start of an export need a quorum and one more round trip.
