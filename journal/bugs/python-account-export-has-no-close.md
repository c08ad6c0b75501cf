# Python's export of accounts has no `close`

- **Found by:** an independent tester (a model).
- **Symptom:** `contextlib.closing` and `aclosing` raised `AttributeError`. The fix of bindings-4 caused this.
- **Cause:** That fix replaced a generator by an iterator.
- **Fix:** The iterators have `close` and `aclose`.
- **Test:** `test_export_of_accounts_ends_when_it_is_closed`.
- **Cost:** None.
