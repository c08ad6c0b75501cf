# A wrong clock blocked the name of an import

- **Found by:** An independent tester (a model).
- **Symptom:** One run with a clock 30 days ahead blocked the declined rows for 30 days.
- **Cause:** The attempt stored the client's time, and rows could not leave an attempt of the future.
- **Fix:** An attempt takes the log time of its first write. A name that release 0.2.0 blocked continues in a new attempt.
- **Test:** `import_repetitions::clock_of_the_command_has_no_effect`.
- **Cost:** None.
