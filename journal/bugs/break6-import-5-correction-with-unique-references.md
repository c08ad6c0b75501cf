# break6-import-5: a correction with unique references is refused as ambiguous

- **Found by:** an independent tester (a model).
- **Symptom:** Of two declined rows, one was corrected and one removed. The paid row then counted as a possible correction.
- **Cause:** The fix of break-import-10 ignored references.
- **Fix:** A paid row with a unique reference is not ambiguous, because an equal row could never be paid.
- **Test:** The reproduction `break6-import-5`.
- **Cost:** None.
