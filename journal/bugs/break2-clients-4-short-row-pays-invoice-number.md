# break2-clients-4: a row without its amount pays the invoice number

- **Found by:** an independent tester (a model).
- **Symptom:** `1,10,7002` paid 7,002 if all rows omitted an empty last cell, or if the numbers were formatted.
- **Cause:** The check looked only at rows with all cells, and knew fewer formats than the parser.
- **Fix:** A row is refused if a longer one has a number after the required columns. The parser of amounts decides what a number is.
- **Test:** `split_amount_and_stray_quotes_are_refused`, and the reproduction `break2-clients-4`.
- **Cost:** Such a file needs its empty fields, or `--control-sum`.
