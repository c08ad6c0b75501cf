# operator1-1: every local user could read a directory archive and the backups

- **Found by:** an independent tester (a model).
- **Symptom:** With the umask 022 and a directory that existed before its first use, such as a mount point, the user `nobody` read the records with `grep`.
- **Cause:** Only a location that the command created got the mode 0700. Objects and their directories had the default modes.
- **Fix:** Other users lose their permissions on `CLUSTER_ID/` of an archive when its marker is written or first checked, and on `chunks/` and `history/` at each backup.
  That also covers the directories of earlier releases. The group keeps its permissions, because replicas of several users may share an archive.
- **Test:** `other_users_cannot_enter_a_new_or_existing_archive`, `other_users_cannot_read_a_backup_in_an_existing_directory`, and the reproduction `operator1-1`.
- **Cost:** Another user who copies the archive or the backups needs their group. If the process does not own the directory, it can only warn.
