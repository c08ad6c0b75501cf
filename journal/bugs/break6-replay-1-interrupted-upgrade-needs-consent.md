# break6-replay-1: after a crash in a rolling upgrade, neither executable starts without the consent

This bug is open.

- **Found by:** an independent tester (a model).
- **Symptom:** One voter was upgraded, one had restarted with the previous build, and the third was checking its replay with the new one when all crashed.
- **Cause:** Since the fix of core4-4, the third records its executable as unknown, so no executable has a majority.
- **Not fixed, because:** Keeping that record while a ready voter runs the previous build would widen the window of core4-4, which rewrites confirmed state. That was not built.
- **Test:** The reproduction `break6-replay-1`, which is expected to fail.
