# clients2-6: a deletion of unrelated history fails later corrections of an import

- **Found by:** an independent tester (a model).
- **Symptom:** One transfer committed while log time was 30 days ahead, and was deleted after the reset. The second correction of a later import
  failed with `id_history_deleted`, and paid nothing.
- **Cause:** The ledger bounds the deleted ids only by their latest time, so the unused ids of a correction look up as deleted.
- **Fix:** None yet. The import could use the op of its attempt to show that the deletion ended before it.
- **Test:** The reproduction `clients2-6`, which is expected to fail.
