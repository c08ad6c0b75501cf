# store-1: after a field of a table's value was renamed, neither binary started

- **Found by:** an independent tester (a model).
- **Symptom:** The new build wrote a new key, and then stopped at an old one. The previous build stopped at the new key.
- **Cause:** A value is decoded only when it is read, so an incompatible build could write first.
- **Fix:** Before its first write to a table after a start or a restore, a replica decodes the first 1,024 entries or 1 MiB of it.
- **Test:** `build_that_cannot_read_a_table_does_not_write_to_it` in `crates/vsrlog-cli/tests/store/values.rs`, and the reproduction.
- **Cost and limits:** One such scan for each table and start. A removed variant that none of those entries has is still found only by a read. So is a change of one
  table after the build has written new fields to another. A build that reads both encodings then runs.
- **Rejected:** A scan of the whole table, which can take hours. A schema in the store would change the checkpoints, so a rolling upgrade from 0.2.0 would diverge.
