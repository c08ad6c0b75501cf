# clients2-1: a repetition without an unpaid row does not stop a running import

- **Found by:** an independent tester (a model).
- **Symptom:** The unpaid rows were removed from the file of a suspended import. The repetition exited with 0, and the first command then paid the
  removed rows.
- **Cause:** A file without a pending row began no attempt, so it fenced nothing.
- **Fix:** It begins one if the latest attempt had other rows.
- **Test:** The reproduction `clients2-1`.
- **Cost:** One more marker for such a repetition.
