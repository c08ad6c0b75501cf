# break3-disks-3: a statement fails after a deletion by time that deletes nothing

- **Found by:** an independent tester (a model).
- **Symptom:** Log time had been ahead, and an earlier deletion by op had removed the transfers before that time. The error was `Trimmed`.
- **Cause:** A remainder of holds-6: the bound on the deleted timestamps is not exact.
- **Fix:** None yet.
- **Test:** The reproduction `break3-disks-3`, which is expected to fail.
