# break-import-10: a corrected row is reported as imported earlier

- **Found by:** an independent tester (a model).
- **Symptom:** A second file omitted a paid row, and had a corrected row that equalled it. That row stayed unpaid with the exit code 0 if release
  0.2.0 had begun the name, if the file also gained a row, or if it had no ignored column and a second corrected row.
- **Cause:** The check of break-import-7 in `import/matching.rs` exempted a short file that had unchanged ignored cells and a row to pay. The other two files equal ordinary ones.
- **Fix:** That exemption is deleted, so a file that has no more rows than were unpaid is always refused, unless release 0.2.0 made the last attempt. That fixes the third case.
  The other two stay open.
- **Test:** `import_repetitions::file_that_may_have_only_corrected_rows_is_refused_without_an_ignored_column`. The reproduction `break-import-10` is expected to fail.
- **Cost:** If most rows were declined, a file without an ignored column can no longer drop as many of them as were paid. A file with such a column already could not.

## Why no complete fix is possible

The result of a command depends only on its options, its file and the state of the ledger. Let P be a paid row, D a declined row, and N any other row.
In each line of this table, the two users have the same options, the same files and the same ledger.

| First file | Second file | The ordinary user | The other user |
|---|---|---|---|
| P, D | P, N | corrects D to N, and expects one payment of P. | omits P, corrects D to the values of P, adds N, and expects two payments of P. |
| P, D, under release 0.2.0 | P | has removed D, repeats the finished file after the upgrade, and expects no payment. | omits P, corrects D to the values of P, and expects a payment. |

A command that pays P again pays the ordinary user's row twice. One that refuses the file refuses the documented correction, or a repetition, which must be safe.
One that accepts it leaves the other user's row unpaid. So each command fails one user of each line, and the import fails the one who has omitted a paid row, against the manual.

An ignored column, such as an invoice number, could separate the users of the first line, but only if the ledger had the ignored cells of each row. A transfer has no free field for them,
its id must be computable without its file, and release 0.2.0 recorded none. The checksum of all ignored cells also changes if a user corrects a payee's name with the account, or if a
spreadsheet reformats a date. An invoice number in the column `reference` is part of the row, and excludes the case.
