# operator2-4: release 0.2.0 commits on retired directories

- **Found by:** an independent tester (a model).
- **Symptom:** After `force-new-cluster`, a service manager restarted release 0.2.0 on the old directories, and both clusters acknowledged appends.
- **Cause:** The marker of a retirement is a file that only this release reads.
- **Fix:** None yet. The command could also change something that 0.2.0 checks, such as the format in the superblock.
- **Test:** The reproduction `operator2-4`, which is expected to fail.
