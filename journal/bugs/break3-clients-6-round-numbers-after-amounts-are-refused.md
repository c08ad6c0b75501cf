# break3-clients-6: intact files with round numbers after the amount are refused

- **Found by:** an independent tester (a model).
- **Symptom:** The amount 500 before the cost centre 4100 counted as 500.41. The fix of break2-clients-5 caused this.
- **Cause:** Trailing zeros counted as decimals, and a zero no longer showed that its column has numbers.
- **Fix:** More digits than `--decimals` are decimals only under `--decimal-mark ,`, or in a column that also has text.
- **Test:** The reproduction `break3-clients-6`.
- **Cost:** Without that option, an unquoted `1234,5600` is read as 1234 if it ends in a column without text. The first fix also read it so in a column
  of text, and added the option to that case of `split_amount_and_stray_quotes_are_refused`. The case without the option is restored.
