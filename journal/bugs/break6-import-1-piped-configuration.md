# break6-import-1: an import reads a piped configuration twice

- **Found by:** an independent tester (a model).
- **Symptom:** `--config <(envsubst < cluster.toml.in)` failed with "missing field `replicas`".
- **Cause:** The fix of clients3x-7 connects twice, and each connection loaded the file.
- **Fix:** The command loads it once.
- **Test:** The reproduction `break6-import-1`.
- **Cost:** None.
