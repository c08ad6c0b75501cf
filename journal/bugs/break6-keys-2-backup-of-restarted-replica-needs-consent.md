# break6-keys-2: a backup from a restarted replica needs the consent for an unchanged executable

This bug is open.

- **Found by:** an independent tester (a model).
- **Symptom:** The replica was still catching up. The restored cluster needed `accepted_executable_op`.
- **Cause:** Since the fix of core4-3, a recorded executable is credited only up to its majority op. core4-2b is the same for a replaced disk.
- **Not fixed, because:** An online backup could wait until its replica is ready, which was not built. The earlier bug changed confirmed state, so its fix stays.
- **Test:** The reproduction `break6-keys-2`, which is expected to fail.
