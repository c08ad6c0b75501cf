# clients3x-3: balances that are corrected to zero do not stop the running import

- **Found by:** an independent tester (a model).
- **Symptom:** The suspended command later booked the earlier values.
- **Cause:** The hash of a file of balances covered only its accounts, so the corrected file counted as the same one.
- **Fix:** The hash covers all fields.
- **Test:** The reproduction `clients3x-3`, and its control.
- **Cost:** None.
