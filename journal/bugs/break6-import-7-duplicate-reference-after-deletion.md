# break6-import-7: clients2-6 remains if a row has a duplicate reference

This bug is open.

- **Found by:** an independent tester (a model).
- **Symptom:** A second correction fails with `id_history_deleted`.
- **Cause:** A correction omits the rows with a duplicate reference, so its decisions never add up to its row count.
- **Not fixed, because:** Counting earlier duplicates could pay a row twice, because a later file may have removed those rows.
- **Test:** The reproduction `break6-import-7`, which is expected to fail.
