# Reordered fields swap values after the upgrade from 0.1.0

- **Found by:** an independent tester (a model).
- **Symptom:** One release after the upgrade, debits and credits were exchanged.
- **Cause:** The checkpoint without field names stayed the latest until 256 MiB of requests.
- **Fix:** A primary whose last checkpoint, or log after it, has format 1 requests a checkpoint when it begins to admit requests. The ledger and the plain log read that format with separate types, and are exempt through `supports_first_format`: an early checkpoint would let the ledger trim the log that `import-log` needs.
- **Test:** `data_of_the_first_format_is_reported_until_a_checkpoint_replaces_it` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** One checkpoint. A backup of 0.1.0 must still be restored with unchanged types, as must a replica that was down throughout the upgrading release.
