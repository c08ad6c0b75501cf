# A file with a bad sector was neither repaired nor avoided

- **Found by:** an independent tester (a model).
- **Symptom:** `restore`, `verify` and `--repair` stopped at the first EIO.
- **Cause:** Every read error counted as an outage of the store.
- **Fix:** EIO and EBADMSG count as damage to that file. Damage never leads to a deletion.
- **Test:** `unreadable_file_is_found_avoided_and_repaired`.
- **Cost:** None.
- **Failed attempt:** A repair first read everything a second time, and so failed where EIO is injected by path, which also hits the
  replacement. It now relies on a successful write, as every backup does.
