# break6-archive-5: the advice for a formatted reference pays a row twice

- **Found by:** an independent tester (a model).
- **Symptom:** Release 0.2.0 had paid `4711.0` as text. The new refusal said to write only the digits, and 4711 was paid again.
- **Cause:** The fix of clients5-3 assumed that earlier files had plain digits.
- **Fix:** The error and the manual say to keep the form of earlier imports.
- **Test:** The reproduction `break6-archive-5`.
- **Cost:** None. The ledger still counts the two forms as different references, and `="4711.0"`, `4711.` and `'4711` count as text without a refusal.
