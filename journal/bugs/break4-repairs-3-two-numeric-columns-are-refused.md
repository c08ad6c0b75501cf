# break4-repairs-3: the intact cells `50,10,100` are refused as one amount

- **Found by:** an independent tester (a model).
- **Symptom:** The file needed `--control-sum`. The fix of break3-clients-3 caused this.
- **Cause:** That text is also an amount in Indian grouping.
- **Fix:** None. The file has two readings, and accepting it would pay a wrong amount for the other one.
- **Test:** The reproduction `break4-repairs-3`, which is expected to fail.
