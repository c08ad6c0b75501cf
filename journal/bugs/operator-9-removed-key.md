# A backup of 0.1.0 with a removed key did not open

- **Found by:** an independent tester (a model).
- **Symptom:** `restore` and `verify` failed with "unknown field" for `relays_in_zones`.
- **Cause:** The backup's configuration was parsed as strictly as an operator's.
- **Fix:** The two removed keys are left out when a backup is read.
- **Test:** `backup_of_the_first_release_may_have_removed_keys`.
- **Cost:** None.
