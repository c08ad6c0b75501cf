# A corrected row executed at the line of an equal row

- **Found by:** An independent tester (a model).
- **Symptom:** Another payee received the funds, and the paid line was reported as failed.
- **Cause:** Equal rows were told apart only by their ordinals, which the correction changed.
- **Fix:** An id contains the index of its row, and a payment is matched with the equal row nearest to that position.
- **Test:** `import_repetitions::corrected_row_executes_at_its_own_line_at_any_age`.
- **Cost:** None.
