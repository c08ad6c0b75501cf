# peers-5: successful reads hid failing uploads to the archive

- **Found by:** An independent tester (a model).
- **Symptom:** While every upload failed, `vsrlog_archive_failing` was 0 in a third of the scrapes, so its alert never fired.
- **Cause:** Any successful request, such as the scrubber's, cleared the one error.
- **Fix:** The status keeps the error of a task until that task has succeeded or has no work. The scheduling of the workers still follows the last request.
- **Test:** The reproduction `peers-5`.
