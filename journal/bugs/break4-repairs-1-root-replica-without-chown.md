# break4-repairs-1: a replica that runs as root without `CAP_CHOWN` cannot open its store

- **Found by:** an independent tester (a model).
- **Symptom:** It never started on another user's files. The fix of break3-keys-5 caused this.
- **Cause:** A failed `fchown` was fatal. That call also applied to an existing file, which could be a symbolic link.
- **Fix:** Only a newly created copy gets the owner, and a failure is ignored.
- **Test:** The reproduction `break4-repairs-1`.
- **Cost:** None.
