# An unknown column changed the meaning of a payment

- **Found by:** An independent tester (a model).
- **Symptom:** A `currency` of JPY was paid in ledger 1, and `unique_ref` enforced no uniqueness.
- **Cause:** Every unknown column got only a note.
- **Fix:** A column whose name or values state a currency, a direction, a status or uniqueness is refused unless `--ignore-column` names it.
- **Test:** `import_files::unknown_column_that_may_change_a_payment_is_refused`.
- **Cost:** A bank's file with a currency column needs the option. Refusing all unknown columns would have refused most ordinary files.
