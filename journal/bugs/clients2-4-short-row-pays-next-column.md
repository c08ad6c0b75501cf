# clients2-4: a row that lacks a cell pays the next column

- **Found by:** an independent tester (a model).
- **Symptom:** A row without its amount and that delimiter paid its invoice number.
- **Cause:** Spreadsheets omit empty last cells, so the import accepted any short row that had the columns that it reads.
- **Fix:** It refuses a short row if another row has a number in the column after the required ones. A shifted text is no amount, and fails anyway.
- **Test:** The reproduction `clients2-4`.
- **Cost:** A correct file with such a column and a short row needs `--control-sum` or `--assume-intact`.
