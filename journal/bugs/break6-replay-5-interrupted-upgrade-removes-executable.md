# break6-replay-5: an unfinished start of a new build removes the executable from a later backup

This bug is open.

- **Found by:** an independent tester (a model).
- **Symptom:** A cluster from an offline backup of that directory refused the build that had executed every request, and needed `accepted_executable_op`.
- **Cause:** Since the fix of core4-4, such a start records the executable as unknown.
- **Not fixed, because:** The record has no room for both executables. The earlier bug changed confirmed state, so its fix stays.
- **Test:** The reproduction `break6-replay-5`, which is expected to fail.
