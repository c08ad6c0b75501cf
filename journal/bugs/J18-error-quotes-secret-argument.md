# J18: errors quoted a secret that was passed in place of a path or a number

- **Found by:** The fix of [deploy-1](deploy-1-error-quotes-private-key.md), which left it open.
- **Symptom:** `--timeout-ms "$SECRET"` or `--config "$SECRET"` printed the secret to standard error.
- **Cause:** Usage errors quote the invalid value, and errors of files quote the path.
- **Fix:** The commands filter both kinds of error by the arguments of the process. They remove a private key from every error. They also remove a base64 word of 20 characters in
  mixed case, and an alphanumeric word of 40, unless it is a path below an existing directory or was accepted as text.
- **Failed:** Selecting the errors of files by their text missed "holds no backup".
- **Test:** `secret_in_place_of_an_argument_is_not_quoted`, and the reproduction `J18`.
- **Cost:** A mistyped name of that form appears as `REDACTED`.
- **Numbers:** A usage error omits any value with a letter that fails to parse as a number, because the option's name identifies it. The test is
  `password_in_place_of_a_number_is_not_quoted`.
- **Limit:** `--config correct-horse` has the same arguments and the same files whether that word is a password or a mistyped name, so the command prints the same error.
  It could omit the password only by naming no missing file at all. The libraries quote any path that is not PEM text. `password_in_place_of_a_path_is_not_quoted` is expected to fail.

## Configurations, keys and certificates

The last limit no longer holds for these files, in the commands or the libraries, and that test passes. An error omits the missing part of a path unless it has the extension of such a file.
For a configuration it does so only if the path is relative and its first component is missing, and the commands still name their default. The cost is that `--config mistyped` appears as `REDACTED`.
Other paths are unchanged: their errors have many sources, and a filter over the whole message would also replace ordinary words and the directory that a command is to create.
