# A running import of release 0.2.0 paid an equal row again

- **Found by:** An independent tester (a model).
- **Symptom:** The first of two equal rows was declined and corrected. The new command paid the second, and so did the suspended old one.
- **Cause:** The repetition decided only the unused ids of the corrected file, in which the second row has another ordinal.
- **Fix:** It also decides one further ordinal for each declined row.
- **Test:** `import_repetitions::corrected_file_fences_the_equal_row_of_a_running_import_of_release_0_2_0`.
- **Cost:** Not fixed: the ids of a row that was edited before the old command sent it derive from values that nothing has recorded.
