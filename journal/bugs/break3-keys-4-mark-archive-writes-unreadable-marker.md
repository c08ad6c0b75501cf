# break3-keys-4: `mark-archive` wrote a marker that the replicas could not read

- **Found by:** An independent tester (a model).
- **Symptom:** Root ran the command with the umask 077 on an existing subdirectory of another user. The replicas stopped archiving.
- **Cause:** The new marker belonged to root, and had the mode 0600.
- **Fix:** In an existing subdirectory, the command makes the empty marker readable for all users. The mode of the subdirectory still limits who reaches it.
- **Test:** The reproduction `break3-keys-4`, because the case needs root.
- **Cost:** If the command is killed before it changes the mode, it must be repeated.
