# break-import-10: a corrected row is reported as imported earlier

- **Found by:** an independent tester (a model).
- **Symptom:** A second file omitted a paid row, and had a corrected row that equalled it. That row stayed unpaid with the exit code 0 if release
  0.2.0 had begun the name, if the file also gained a row, or if it had no ignored column and a second corrected row.
- **Cause:** The check of break-import-7 in `import/matching.rs` does not cover these files. The last one cannot be told from a valid edit.
- **Fix:** None. The third file has the same bytes as the valid edit that keeps the paid row, removes one declined row and corrects the other, so no check can
  tell them apart. The other two differ from a valid edit only in an ignored cell. Refusing those would also refuse an ordinary correction that changes
  the payee's name with the account, and release 0.2.0 has recorded no ignored cell. No row is paid twice, and the report counts the row as imported earlier.
- **Test:** The reproduction `break-import-10`, `files/corrected_remainder_is_still_reported_as_imported.py`.
