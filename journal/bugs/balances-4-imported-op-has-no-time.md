# balances-4: a past balance had no timestamp for an imported op

- **Found by:** an independent tester (a model).
- **How it showed:** `export` printed the timestamp of an imported op of 0.1.0, and a past balance at that op had none.
- **Cause:** `find_write_time` read no import.
- **Fix:** It reads the import that covers the op.
- **Test:** `imported_op_has_its_write_time`.
- **Cost:** One more read for such an op.
- **Remaining limit:** The last deleted op of `a31b98e` has no timestamp once its record is freed, because nothing else stores it.
