# A regenerated file paid everyone twice

- **Found by:** An independent tester (a model).
- **Symptom:** A changed or added date, or a reformatted reference, paid a row again under the same name.
- **Cause:** The id of a row was a hash of its values.
- **Fix:** The import reads all payments of the name, and refuses a file that lacks one. [The design](../csv-import.md#the-second-design) has the alternatives.
- **Test:** `import_repetitions::file_that_lacks_a_paid_row_is_refused` and `import_model::random_edits_and_faults_pay_each_row_once`.
- **Cost:** A name can no longer be used for several unrelated files of transfers.
