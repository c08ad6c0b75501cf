# Opening balances went to row numbers

- **Found by:** An independent tester (a model).
- **Symptom:** `ID,Account Number,Balance` booked to the accounts 1, 2 and 3.
- **Cause:** `id` was another name for `account` in every import.
- **Fix:** Only `import accounts` accepts `id`, and not beside a column such as `Account Number`.
- **Test:** `import_files::accounts_are_read_from_the_documented_column_of_the_earliest_header`.
- **Cost:** A file of balances with `id` needs its column renamed.
