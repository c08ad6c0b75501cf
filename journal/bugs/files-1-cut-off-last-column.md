# A file that was cut off in its last column paid another account

- **Found by:** An independent tester (a model).
- **Symptom:** A file that ended in `47` instead of `4711` passed a correct `--control-sum`. The whole file then paid that row again.
- **Cause:** The sum covers only amounts, and a last line needed no line end.
- **Fix:** A last line without a line end is refused if its last value is read and may be cut off, also for accounts. The whole file no longer pays again, because it lacks a paid row.
- **Test:** `import_files::last_line_that_may_be_cut_off_is_refused`.
- **Cost:** Some intact files need a line end or `--assume-intact`. Refusing every unterminated line would also have refused those that end in a memo, a full date or an amount with all decimals.
