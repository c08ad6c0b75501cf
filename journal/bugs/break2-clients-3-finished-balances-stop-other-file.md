# break2-clients-3: a finished file of balances stops the import of another file

- **Found by:** an independent tester (a model).
- **Symptom:** Its repetition booked nothing, and fenced a running import with the same name.
- **Cause:** Any other file took over, so that a running import of transfers cannot pay rows that were edited. Files of balances are independent.
- **Fix:** A repeated file whose balances are all decided fences nothing. One with a balance of zero still does, because the running import may have another
  balance for that account.
- **Test:** The reproduction `break2-clients-3`.
- **Cost:** None.
