# break3-clients-1: a Python export skips transfers after Ctrl-C and a rollback

- **Found by:** an independent tester (a model).
- **Symptom:** It skipped 22 of 50 transfers without an error. The fix of break2-sessions-2 caused this.
- **Cause:** The restart at the op that the export had reached dropped the timestamp of the last transfer.
- **Fix:** The export restarts at its last transfer, and continues at the reached op only after `TrimmedError`.
- **Test:** The reproduction `break3-clients-1`.
- **Cost:** None.
