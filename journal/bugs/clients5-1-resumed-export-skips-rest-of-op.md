# clients5-1: an export that is resumed from its last line skips the rest of that op

- **Found by:** an independent tester (a model).
- **Symptom:** After Ctrl-C on `export --follow | CONSUMER`, SIGHUP or a full output disk, the manual's procedure skipped up to 7,903 transfers with exit code 0.
- **Cause:** `--from-op` took no item index, and `--consumed-time` always skipped the whole op. The consumer's last line can be within an op.
- **Fix:** `--from-op` accepts `OP.INDEX`, for which `--consumed-time` skips only that transfer. The manual now resumes in this way. `OP` alone still skips the whole op.
- **Cost:** None.
- **Test:** The reproduction `clients5-1`.
