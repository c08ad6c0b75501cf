# After the rollback of a release, a restore replayed with the wrong executable

- **Found by:** an independent tester (a model).
- **Symptom:** Build A was backed up, B ran, and A was backed up again. A then replayed the ops of B without a warning, and served 400 instead of 370.
- **Cause:** The catalog merged two consecutive records of one executable, whatever lay between them.
- **Fix:** Only overlapping ranges are merged.
- **Test:** `executable_must_have_executed_all_replayed_ops` in `crates/vsrlog/src/backup/executables.rs`, whose data had such a gap and expected the merge.
- **Cost and limits:** Existing catalogs keep their merged ranges.
- **Rejected:** Merging only equal starts. Replicas of one build start at different ops, so backups from several of them would need consent.
