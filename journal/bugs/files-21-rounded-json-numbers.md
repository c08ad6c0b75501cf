# The default export had numbers that JSON parsers round

- **Found by:** An independent tester (a model).
- **Symptom:** A parser with doubles read the amount 9007199254740993 of `export` and `lookup-transfer` as 9007199254740992, and rounded every `timestamp_ns`.
- **Cause:** Without `--json` or `--csv`, both were 64-bit numbers.
- **Fix:** `timestamp_ns` is a decimal string, and so is each amount above 2^53 - 1.
- **Test:** `commands::default_export_has_no_number_that_a_double_rounds`.
- **Cost:** A consumer of `timestamp_ns` must convert it. Printing every amount as a string would also have broken the consumers that were always correct.
