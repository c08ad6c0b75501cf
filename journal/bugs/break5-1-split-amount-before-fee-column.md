# break5-1: an unquoted `1,234,567.89` before a column of fees is paid as 1.00

- **Found by:** an independent tester (a model).
- **Symptom:** Another row had the fee 2.50.
- **Cause:** The fix of break4-repairs-2 compared the last part of the amount with the column of its second part.
- **Fix:** That fix is undone.
- **Test:** The reproduction `break5-1`.
- **Cost:** break4-repairs-2 needed another fix.
