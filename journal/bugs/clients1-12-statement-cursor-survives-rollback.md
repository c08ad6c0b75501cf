# clients1-12: a statement cursor gives wrong balances after a rollback

- **Found by:** an independent tester (a model).
- **Symptom:** After a rollback of all disks, a continued statement showed the debits 98 and 100 instead of 1 and 3, without an error.
- **Cause:** `continue_statement` trusts the cursor's totals, and the cursor has no timestamp with which to detect a rollback.
- **Fix:** None yet.
- **Test:** The reproduction `clients1-12`, `writer/statement_cursor_survives_rollback.py`.
