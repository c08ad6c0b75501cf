# clients3x-1: a file that release 0.2.0 paid is paid again after a reset of log time

- **Found by:** an independent tester (a model).
- **Symptom:** The repetition of an unchanged file paid every row again, with the exit code 0, if another client opened or closed a session meanwhile.
- **Cause:** The import took the error `FutureTime` for proof that release 0.2.0 had paid nothing. Since the fix of closed periods, that error also
  means that a search is not final.
- **Fix:** The import uses the search that accepts a future time, and has no such case.
- **Test:** The reproduction `clients3x-1`.
- **Cost:** None.
