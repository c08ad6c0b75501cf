# break2-sessions-1: a Python trim on full disks waits behind a refused append

- **Found by:** an independent tester (a model).
- **Symptom:** The trim timed out, although another client could trim.
- **Cause:** Python and the C library create both a log client and a ledger client for one session, and the deletion filter of the second replaced
  that of the first.
- **Fix:** The session uses the filter of the cluster's state machine.
- **Test:** The reproduction `break2-sessions-1`.
- **Cost:** None.
