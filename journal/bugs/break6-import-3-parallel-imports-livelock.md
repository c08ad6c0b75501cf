# break6-import-3: parallel imports of balances stop each other

This bug is open.

- **Found by:** an independent tester (a model).
- **Symptom:** Four commands with one name and different files were repeated until they succeeded. In 4 of 5 runs, three of them failed ten times. Before the fix of clients3x-7, each needed at most two repetitions.
- **Cause:** A command that stops has itself begun an attempt, which stops each command that is checking its file.
- **Not fixed, because:** Exempting balances would reopen clients3x-7 for them, and that wrong answer is worse. So the fix stays.
- **Test:** The reproduction `break6-import-3`, which is expected to fail.
