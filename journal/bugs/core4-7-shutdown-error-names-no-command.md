# core4-7: the error of a timed-out shutdown names a command that does not exist

- **Found by:** an independent tester (a model).
- **Symptom:** It said to run `checkpoint`.
- **Cause:** Only an example for the reproductions has that command.
- **Fix:** The error names `status` and `Client::request_checkpoint`.
- **Test:** The reproduction `core4-7`.
- **Cost:** None.
