# `cluster` quoted the log line of another process

**Symptom.** A second `cluster` command on a running cluster sometimes failed with an `INFO` line instead of "in use by another process".

**Cause.** It reported the last line of the replica's log, and the first process appends to the same file.

**Fix.** It reports the last error since its own child started. `exit_message_is_the_error_of_this_process` tests that.
