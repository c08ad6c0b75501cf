# break3-clients-3: an unquoted `1,00,000.00` is paid as 1.00

- **Found by:** an independent tester (a model).
- **Symptom:** The exit code was 0. The fix of break2-clients-5 caused this.
- **Cause:** The check joined only one following cell, and took `00` for decimals without a value.
- **Fix:** It joins each number of following cells.
- **Test:** The reproduction `break3-clients-3`.
- **Cost:** None.
