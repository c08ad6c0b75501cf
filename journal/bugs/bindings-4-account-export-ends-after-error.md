# bindings-4: Python's `export_accounts` ends normally after an error

- **Found by:** an independent tester (a model).
- **Symptom:** After a timeout, the next iteration ended with 0 of 40,000 accounts.
- **Cause:** Both forms were generators, which an exception finishes.
- **Fix:** They are iterator classes. Each fetch names the index of its batch, and the native export keeps the last one, so an interrupt after a fetch
  loses nothing either.
- **Test:** `test_export_of_accounts_continues_after_an_error_and_a_cancellation`, and the reproduction `bindings-4`.
- **Cost:** The export retains one more batch, of up to 32,768 accounts.
