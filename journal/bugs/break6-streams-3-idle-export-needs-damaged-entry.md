# break6-streams-3: an open export times out if the entry before its start is damaged

- **Found by:** an independent tester (a model).
- **Symptom:** After a restart, every call of the export timed out, although a new export from the same op worked.
- **Cause:** The fix of clients3x-2 compared that entry. A replica answers `ReadUnavailable` for a damaged entry, so the comparison never ended.
- **Fix:** The [anchor reads](../positions-after-rollback.md#anchors) are undone. No release had them.
- **Cost:** clients3x-2 and break4-repairs-5b are open again.
- **Test:** The reproduction `break6-streams-3`.
