# operator2-3: a `member` command changed the group of `cluster.toml`

- **Found by:** An independent tester (a model).
- **Symptom:** After a command by an operator in the replica's group, the replica could not read the file at its next start.
- **Cause:** `AtomicWriteFile` sets the owner and the group in one call, which fails for anyone but root, and ignores that failure.
- **Fix:** `replace_file` sets the group by itself, and warns if it cannot. That covers certificates too.
- **Test:** The reproduction `operator2-3`, because it needs root.
