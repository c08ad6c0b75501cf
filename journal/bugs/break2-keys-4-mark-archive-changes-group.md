# break2-keys-4: `mark-archive` by root took an archive from its replicas

- **Found by:** An independent tester (a model).
- **Symptom:** The subdirectory belonged to root and the replicas' group. The command gave it the group of the mount point, and reads of the history failed.
- **Cause:** The command took a directory of its own user for one that it had just created.
- **Fix:** It assigns an owner only if the directory was missing.
- **Test:** The reproduction `break2-keys-4`, because the case needs root.
- **Cost:** If the command is killed between the creation and the assignment, a repetition does not assign the owner.
