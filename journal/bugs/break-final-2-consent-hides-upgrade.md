# break-final-2: consent keeps the only current replica from answering

- **Found by:** an independent tester (a model).
- **Symptom:** Two of three voters started after an upgrade with a changed encoding, and one lagged. With `accepted_executable_op`, neither answered.
- **Cause:** `is_upgrade` reads `has_changed_executable`, which consent clears.
- **Fix:** None yet.
- **Test:** The reproduction `break-final-2`, `caveats/consent_hides_upgrade.py`.
