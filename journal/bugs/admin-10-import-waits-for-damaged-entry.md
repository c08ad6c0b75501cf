# The import waited for ever at a damaged entry

- **Found by:** An independent tester (a model).
- **Symptom:** `import-log` and `delete-history --before-time` ignored their timeout.
- **Cause:** A subscription cannot tell a damaged entry from an idle log.
- **Fix:** The importer reads only committed ops, so it limits each read by the client's timeout, asks every member, and names the op.
  `--skip-ops` omits it, and the ops on both sides stay complete.
- **Test:** `pending_import::import_stops_at_a_damaged_entry_until_it_is_skipped`.
- **Cost:** The error takes one timeout, and one more for each member without an answer. Discarded results after a skipped op cannot be recomputed.
