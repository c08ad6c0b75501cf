# break6-import-2: the country `CHE` is refused as a currency

- **Found by:** an independent tester (a model).
- **Symptom:** A Swiss payroll with a column of ISO 3166 codes needed `--ignore-column`.
- **Cause:** CHE is also a fund code of ISO 4217, whose list the fix of break-import-2b added.
- **Fix:** The list omits CHE. MKD is also both, and stays, because it is a real currency.
- **Test:** The reproduction `break6-import-2`.
- **Cost:** A column with only CHE is ignored, with a note.
