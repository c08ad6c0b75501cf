# A replaced symbolic link became a file of mode 0777

- **Found by:** a developer (a model), who read `atomic-write-file` for the fix of [operator4-1](operator4-1-renewal-deletes-key.md).
- **Symptom:** if `authority.key` was a symbolic link, `certificate add-authority` left the new key readable and writable by everyone, and the link's target kept the old key.
  `Config::save` did the same to `cluster.toml`.
- **Cause:** the library does not follow a link, and copies the mode of what it replaces.
- **Fix:** both callers share `replace_file`, which resolves a link first. A dangling link is an error.
- **Test:** `replaced_files_keep_their_symbolic_links_and_modes`. Without the fix it finds mode 0777.
