# A row without its amount pays the invoice number if it has a memo

- **Found by:** an independent tester (a model).
- **Symptom:** Under `from,to,amount,invoice,memo`, the row `1,2,7002,rent` paid 7002 if the other rows omitted their memo.
- **Cause:** The check of break2-clients-4 compared only the numbers of fields, which were equal.
- **Fix:** A row with fewer fields than the header is also refused if it has text where another row has a number.
- **Test:** `split_amount_and_stray_quotes_are_refused`.
- **Cost:** A file whose rows omit their last cells, and whose column after the amount mixes numbers and text, needs its empty fields or
  `--control-sum`.
