# Concurrent imports fenced each other repeatedly

- **Found by:** An independent tester (a model).
- **Symptom:** 16 commands with one name made up to 239 attempts, with three accounts each.
- **Cause:** A command that was superseded while it began its attempt began another.
- **Fix:** It now stops, so each command begins one attempt.
- **Test:** `import_repetitions::each_concurrent_import_begins_one_attempt`.
- **Cost:** None.
