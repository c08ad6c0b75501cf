# break4-ledger-2: under a limit of 32 threads, a slow archive starves some consumers

- **Found by:** an independent tester (a model).
- **Symptom:** With archive calls of 2.5 s, some of four consumers failed at their timeout while others progressed. Release 0.2.0 has this too.
- **Cause:** Probably too few query threads are shared unevenly. A limit of 200 threads passes.
- **Fix:** None yet.
- **Test:** The reproduction `break4-ledger-2`, which is expected to fail.
