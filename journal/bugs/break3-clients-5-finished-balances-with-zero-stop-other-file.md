# break3-clients-5: a finished file with a zero balance stops the import of another file

- **Found by:** an independent tester (a model).
- **Symptom:** The stopped import had to be repeated.
- **Cause:** See break2-clients-3.
- **Fix:** None. See break2-clients-3.
- **Test:** The reproduction `break3-clients-5`, which is expected to fail.
