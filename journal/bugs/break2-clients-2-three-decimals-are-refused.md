# break2-clients-2: an amount with three decimals is refused before a column of numbers

- **Found by:** an independent tester (a model).
- **Symptom:** `1,2,1.250,3` was refused as a split amount under `--decimal-mark .`. The fix of clients2-2 caused this.
- **Cause:** The check had a grammar of its own, which ignored that option.
- **Fix:** An amount that contains the given decimal mark cannot continue. See break2-clients-5.
- **Test:** `split_amount_and_stray_quotes_are_refused`, and the reproduction `break2-clients-2`.
- **Cost:** None.
