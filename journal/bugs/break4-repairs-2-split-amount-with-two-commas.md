# break4-repairs-2: an unquoted `1,234,567.89` is paid as 1.00

- **Found by:** an independent tester (a model).
- **Symptom:** The row omitted its reference and its memo.
- **Cause:** The check took the shortest reading, `1,234`, and a whole number is an ordinary reference.
- **Fix:** Each cell of every reading is [compared with the column in which it lands](../csv-import.md#split-amounts). An earlier fix took only the longest reading, and was undone
  because it caused break5-1 and break5-2.
- **Test:** `import_files::each_cell_of_a_split_amount_is_compared_with_its_column`, and the reproduction `break4-repairs-2`.
- **Cost:** 12 more of 20,000 generated intact files need `--control-sum`.
