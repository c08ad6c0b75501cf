# break6-import-6: rare currency codes in lower case are ignored

This bug is open.

- **Found by:** an independent tester (a model).
- **Symptom:** A column `Valuta` with `php` and `isk` was ignored with a note, and both rows were paid in one ledger.
- **Cause:** Only the 30 commonest codes are compared without case.
- **Not fixed, because:** Doing so for all would refuse columns with only `all`, `Bob` or `top`. It is a case of break-import-2b.
- **Test:** The reproduction `break6-import-6`, which is expected to fail.
