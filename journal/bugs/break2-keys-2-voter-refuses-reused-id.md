# break2-keys-2: a voter that had missed the reuse of an id refused its new owner

- **Found by:** An independent tester (a model).
- **Symptom:** Two verified voters of three never linked, so nothing committed while the third was down.
- **Cause:** That of [break2-keys-1](break2-keys-1-former-sole-voter-refuses-members.md). An aborted `member add` also left an id without a recorded key.
- **Fix:** The same.
- **Test:** The reproduction `break2-keys-2`.
