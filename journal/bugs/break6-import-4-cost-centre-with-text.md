# break6-import-4: one text in a column of cost centres refuses an intact file

This bug is open.

- **Found by:** an independent tester (a model).
- **Symptom:** With `--decimals 2`, whole amounts before `4100`, `4200` and one `n/a` need `--control-sum`. Of 8,000 intact files that were dense in such columns, 250 were newly refused.
- **Cause:** The fix of break4-repairs-2 refuses `1234,5600` before a column with text.
- **Not fixed, because:** That file has the shape of a split amount. Paying a wrong amount is worse, so the fix stays.
- **Test:** The reproduction `break6-import-4`, which is expected to fail.
