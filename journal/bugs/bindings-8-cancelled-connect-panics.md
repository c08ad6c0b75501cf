# bindings-8: a cancelled connect panics

- **Found by:** an independent tester (a model).
- **Symptom:** About 2% of the connects whose context ended early printed a panic of tokio.
- **Cause:** After `block_in_place`, the task continued on a runtime that had shut down.
- **Fix:** The task awaits a blocking thread instead, so the shutdown drops it.
- **Test:** The reproduction `bindings-8`.
- **Cost:** None.
