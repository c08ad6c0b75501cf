# break5-2: an intact row with a cost centre and a tax is refused

- **Found by:** an independent tester (a model).
- **Symptom:** `800,410,152.00` counted as one amount.
- **Cause:** See break5-1.
- **Fix:** See break5-1.
- **Test:** The reproduction `break5-2`.
- **Cost:** See break5-1.
