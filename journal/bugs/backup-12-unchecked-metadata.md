# `verify` missed damage to `cluster.toml` and `state-machine`

- **Found by:** an independent tester (a model).
- **Symptom:** `verify` passed, and the restored cluster had wrong zones, or another program accepted the backup.
- **Cause:** Neither file had a checksum.
- **Fix:** The catalog holds both values, `restore` uses those, and `verify` compares the files with them. For an old format it names the two files as not checked.
- **Test:** `damaged_or_missing_metadata_is_found_avoided_and_repaired`.
- **Cost:** Backup format 3. An edit of the backup's `cluster.toml` has no effect, and is reported as damage.
