# break2-clients-6: ditto marks hide a row that has a quoted comma

- **Found by:** an independent tester (a model).
- **Symptom:** That row was not paid, and the exit code was 0.
- **Cause:** The check split each line either at every delimiter or by the rules of CSV. This line has a quoted delimiter and a stray quote, so both
  shifted its columns.
- **Fix:** The second split takes a quote without a partner for text.
- **Test:** `split_amount_and_stray_quotes_are_refused`, and the reproduction `break2-clients-6`.
- **Cost:** None.
