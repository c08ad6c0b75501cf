# `transfer` and `append` hid their write if standard output failed

**Found by.** An independent tester (a model).

**How it showed.** On a full disk they printed only the I/O error, so a repetition paid twice.

**Cause.** The error had no context.

**Fix.** It names the id or the records, also for a closed pipe.

**Test.** `append_names_its_records_when_the_output_fails` and `transfer_names_its_result_when_the_output_fails`.
