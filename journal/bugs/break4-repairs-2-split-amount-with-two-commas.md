# break4-repairs-2: an unquoted `1,234,567.89` is paid as 1.00

- **Found by:** an independent tester (a model).
- **Symptom:** The row omitted its reference and its memo.
- **Cause:** The check took the shortest reading, `1,234`, and a whole number is an ordinary reference.
- **Fix:** None yet. Taking the longest reading was undone, because it caused break5-1 and break5-2. Its last part would have to be compared with the column in which it lands.
- **Test:** The reproduction `break4-repairs-2`, which is expected to fail.
