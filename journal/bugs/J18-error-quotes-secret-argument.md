# J18: errors quote a secret that is passed in place of a path or a number (open)

- **Found by:** The fix of [deploy-1](deploy-1-error-quotes-private-key.md), which left it open.
- **Symptom:** `--timeout-ms "$SECRET"` or `--config "$SECRET"` prints the secret to standard error.
- **Cause:** Usage errors quote the invalid value, and errors of files quote the path.
- **Fix:** None yet. An untested design filters both kinds of error by the process's arguments. It removes a private key from every error, and a long base64 word in
  mixed case from usage errors and from errors about a missing file. A short password cannot be told from a mistyped name, which an error must quote.
- **Test:** The reproduction `J18` is expected to fail.
