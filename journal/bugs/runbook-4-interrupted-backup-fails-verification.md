# `backup verify` reported damage after an interrupted backup

- **Found by:** An independent tester (a model).
- **Symptom:** "1 of 2 files are missing or damaged" after a change of `cluster.toml`.
- **Cause:** The catalog gets the new text before the file does.
- **Fix:** The object `metadata-update` exists in between, and `verify` then lists a differing file as not checked.
- **Test:** `backup_faults::interrupted_update_of_the_configuration_is_no_damage`.
- **Cost:** One write and one deletion when the configuration has changed.
