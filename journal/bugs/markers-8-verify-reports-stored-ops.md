# `verify` reported stored ops instead of original ops

- **Found by:** An independent tester (a model).
- **Symptom:** In a forced cluster, `verify` reported op 29 as op 459519797117407, which `import-log --skip-ops` does not accept. For a preserved log it advised a repair that no peer makes.
- **Cause:** `verify_data` did not apply the op gaps. The `DamagedEntries` error of `read_log`, which `inspect --entries` prints, had the same mistake.
- **Fix:** Both return original ops. For a preserved log, `verify` advises `import-log --skip-ops`.
- **Test:** `pending_import::verify_names_the_original_ops_of_a_forced_cluster`.
- **Cost:** None. If the checkpoint that lists the gaps is damaged too, `verify` reports that and the stored ops.
