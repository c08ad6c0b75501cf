# A repetition in an idle ledger ran its rows out of order

- **Found by:** An independent tester (a model).
- **Symptom:** After a day without transfers, a corrected row ran after a declined one, which took its funds.
- **Cause:** The import chose each row's attempt from an id window that only the next transfer moves.
- **Fix:** All unpaid rows run in one new attempt, whatever the window is. [The design](../csv-import.md#the-second-design) has the alternatives.
- **Test:** `import_repetitions::corrected_row_executes_at_its_own_line_at_any_age`.
- **Cost:** Each repetition that has unpaid rows creates three accounts.
