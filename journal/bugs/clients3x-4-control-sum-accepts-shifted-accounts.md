# clients3x-4: a correct control sum lets a short row pay between wrong accounts

- **Found by:** an independent tester (a model).
- **Symptom:** Under `amount,from,to,invoice`, a row without its `from` cell paid the invoice number as an account.
- **Cause:** `--control-sum` replaced the check of short rows, although such a shift does not change the sum.
- **Fix:** It replaces that check only if the amount is the last required column.
- **Test:** The reproduction `clients3x-4`.
- **Cost:** Such a file needs its empty fields, or `--assume-intact`.
