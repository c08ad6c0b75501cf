# A repetition paid a duplicate after its reference had expired

- **Found by:** An independent tester (a model).
- **Symptom:** An unchanged file paid the row that had been declined with `duplicate_reference`.
- **Cause:** Every decline was tried again, and the ledger forgets a reference after 7 days.
- **Fix:** A row is not submitted if an earlier attempt of its name has paid its unique reference, or has found it in use.
- **Test:** `import_repetitions::duplicate_reference_is_not_paid_after_it_has_expired`.
- **Cost:** Such a row needs another reference or another name.
