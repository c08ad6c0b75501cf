# break-import-2b: a significant column with an unknown name and unknown values is ignored

- **Found by:** an independent tester (a model), as the remainder of break-import-2.
- **Symptom:** A column `Valuta` with only `PHP`, or `stato` with `annullato`, got a note, and its rows were paid.
- **Cause:** The import recognizes such columns by lists of names and values, and its list of currencies had 30 codes.
- **Fix:** A column whose values are all codes of ISO 4217 is refused. Directions, statuses and other notations of currencies have no complete list, and stay open.
- **Test:** `import_files::unknown_column_that_may_change_a_payment_is_refused`. The reproduction `break-import-2b` is expected to fail.
- **Cost:** A column with only words such as `ALL` or `BOB` needs `--ignore-column`.

## Why no complete fix is possible

Take the file `from,to,amount,type` with the rows `1,2,5,1` and `1,3,7,2`. One program writes 1 for an approved payment and 2 for a cancelled one, and another writes 1 for a salary
and 2 for an expense. The bytes are equal, so an import accepts both files or neither. Any column of any file can encode a status in this way. An import that never pays a cancelled row
must therefore refuse every column that no option names, which includes the payee's name or the memo of nearly every file from a bank or a spreadsheet. Refusing only columns with few distinct values
has the same defect for a department, a cost centre and every column of a short file.
