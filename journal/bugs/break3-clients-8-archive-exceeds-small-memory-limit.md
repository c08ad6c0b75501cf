# break3-clients-8: with an archive, `vsrlog` exceeds a memory limit of 256 MiB

- **Found by:** an independent tester (a model).
- **Symptom:** The peak was 305 MiB. Limits of 384 and 512 MiB held.
- **Cause:** No budget counts the history workers' copies of segments. See operator1-2.
- **Fix:** None. A later run still reached 321 MiB, and 235 MiB without the archive.
- **Test:** The reproduction `break3-clients-8`, which is expected to fail.
