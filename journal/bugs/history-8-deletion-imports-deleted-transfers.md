# history-8: a deletion imported the deleted transfers

- **Found by:** an independent tester (a model).
- **How it showed:** A deletion among the ops of 0.1.0, before the import, wrote each deleted transfer to the log again.
- **Cause:** The import took `Deleted` for "discarded by 0.1.0".
- **Fix:** Of a deleted op, an import has only the timestamp, from which the ledger derives the time bound of the deletion.
- **Test:** `import_after_a_deletion_writes_no_deleted_transfer`.
- **Cost:** One more read per batch of an import, which also keeps the deleted ids in memory.
