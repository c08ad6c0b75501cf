# Without `--decimals`, 2,500.00 paid 2,500 minor units

- **Found by:** An independent tester (a model).
- **Symptom:** A payroll was paid at one hundredth, also with a correct control sum.
- **Cause:** `--decimals` defaulted to 0, and zeros after the mark were dropped before the check.
- **Fix:** An amount or a control sum with a decimal mark needs `--decimals`.
- **Test:** `import_files::amount_with_a_decimal_mark_needs_the_number_of_decimals`.
- **Cost:** A ledger that counts whole units needs `--decimals 0` for such a file.
