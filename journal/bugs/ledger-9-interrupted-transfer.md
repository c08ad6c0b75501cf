# Ctrl-C during `transfer` moved money and printed no id

**Found by.** An independent tester (a model).

**How it showed.** About 3 of 100 interrupted commands printed nothing, and their transfer was in the export.

**Cause.** The command handled no signal, and printed its generated id only with the result.

**Fix.** It handles SIGINT and SIGTERM from before it submits, and its error names the `--id`.

**Test.** `interrupted_transfer_names_the_id_with_which_it_executes_once`.
