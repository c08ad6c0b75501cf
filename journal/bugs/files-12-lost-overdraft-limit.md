# An imported account lost its overdraft limit

- **Found by:** An independent tester (a model).
- **Symptom:** An export of accounts was imported without the limit. Its marker accounts were imported too, and bound names in the new ledger.
- **Cause:** `overdraft_limit` was an unknown column, and markers were ordinary rows.
- **Fix:** A limit other than zero is refused like the other controls. Marker accounts are skipped with a note.
- **Test:** `import_files::export_of_accounts_keeps_no_marker_and_loses_no_overdraft_limit`.
- **Cost:** An import cannot create an account in the ledger 4294967295.
