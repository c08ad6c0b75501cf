# clients1-6: `limits` said that it had no effect after it had changed the limits

- **Found by:** an independent tester (a model).
- **Symptom:** The cluster became unreachable between the write and the final read, and the command printed the read's error.
- **Cause:** That error was not converted, unlike those of other commands with several steps.
- **Fix:** The command says that the limits are changed.
- **Test:** The reproduction `clients1-6`.
- **Cost:** None.
