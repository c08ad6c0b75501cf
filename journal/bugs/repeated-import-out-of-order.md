# A repeated import ran its rows out of order

- **Symptom:** New and corrected rows executed before the rows that had been declined, so they could take those rows' funds, or lack what those would pay.
  An opening balance of zero was accepted for a missing account or after another balance, and an account that a file listed twice counted as imported earlier.
- **Cause:** The import went through its attempts one after the other, and a new row belongs to the first. Zero balances were dropped while the file was read.
- **Fix:** Lookups first find each row's attempt, and one pass submits all rows. Zero balances take part in those lookups. A repeated account is refused.
- **Tests:** `import::repetition_executes_declined_and_new_rows_in_the_order_of_the_file` and `import::zero_balances_and_repeated_accounts_are_checked`.
- **Later:** [The second design](../csv-import.md#the-second-design) replaced these lookups.
