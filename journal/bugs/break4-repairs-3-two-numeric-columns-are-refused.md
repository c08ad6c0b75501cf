# break4-repairs-3: the intact cells `50,10,100` are refused as one amount

- **Found by:** an independent tester (a model).
- **Symptom:** The file needed `--control-sum`. The fix of break3-clients-3 caused this.
- **Cause:** That text is also an amount in Indian grouping.
- **Fix:** None is possible without a wrong payment. Take the file in which the first row has the unquoted amount 50,10,100, and omits its department and its cost
  centre. It has the same bytes and the same options as the intact file, so a check accepts both or neither, and accepting it pays 50 instead of 5,010,100.
  The ungrouped 7000 of the other row does not decide it, because a row that was typed by hand is the likeliest source of an unquoted comma.
  The refusal pays nothing, and names its option.
- **Test:** The reproduction `break4-repairs-3`, which is expected to fail.
