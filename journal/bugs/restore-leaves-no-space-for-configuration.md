# A restore left no space for `cluster.toml`

- **Found by:** `restore_omits_an_optional_log_that_does_not_fit`, in one run.
- **Symptom:** The restore failed with `ENOSPC` at its last step, and tried no shorter log.
- **Cause:** The log that fitted took the last block.
- **Fix:** An unlinked file reserves 64 KiB until the data directories are written.
- **Test:** `create::tests::configuration_is_saved_although_the_data_fills_the_disk`.
- **Cost:** None.
