# break4-repairs-4: `member add` replaces a key that was issued for an existing entry

- **Found by:** an independent tester (a model).
- **Symptom:** The replica failed after a renewal.
- **Cause:** An entry without a member may be that of a removed replica, whose key is revoked. See break3-keys-2.
- **Fix:** None yet.
- **Test:** The reproduction `break4-repairs-4`, which is expected to fail.
