# break2-keys-3b: `member add` handed out a revoked key from files without a comment

- **Found by:** An independent tester (a model), as the remainder of [break3-keys-2](break3-keys-2-member-add-replaces-issued-key.md).
- **Symptom:** The operator deleted a removed replica's entry, but not its files from release 0.2.0. The next new replica got them, and stopped as removed.
- **Cause:** Files without a comment and without an entry were taken as issued in advance.
- **Fix:** The members are asked whether they have revoked the key. See [break4-repairs-4](break4-repairs-4-member-add-replaces-key-issued-for-entry.md), also for the cost.
- **Test:** The reproduction `break2-keys-3b`.
