# break4-repairs-2: an unquoted `1,234,567.89` is paid as 1.00

- **Found by:** an independent tester (a model).
- **Symptom:** The row omitted its reference and its memo.
- **Cause:** The check took the shortest reading, `1,234`, and a whole number is an ordinary reference.
- **Fix:** It takes the longest reading, whose last part has a fraction.
- **Test:** The reproduction `break4-repairs-2`.
- **Cost:** None.
