# J18: errors quoted a secret that was passed in place of a path or a number

- **Found by:** The fix of [deploy-1](deploy-1-error-quotes-private-key.md), which left it open.
- **Symptom:** `--timeout-ms "$SECRET"` or `--config "$SECRET"` printed the secret to standard error.
- **Cause:** Usage errors quote the invalid value, and errors of files quote the path.
- **Fix:** The commands filter both kinds of error by the arguments of the process. They remove a private key from every error. They also remove a base64 word of 20 characters in
  mixed case, and an alphanumeric word of 40, unless it is a path below an existing directory or was accepted as text.
- **Failed:** Selecting the errors of files by their text missed "holds no backup".
- **Test:** `secret_in_place_of_an_argument_is_not_quoted`, and the reproduction `J18`.
- **Cost:** A mistyped name of that form appears as `REDACTED`.
- **Limit:** A password of another form cannot be told from a mistyped name, which an error must quote. The libraries quote any path that is not PEM text.
