# store-5: every local user could read the embedded store

- **Found by:** an independent tester (a model).
- **Symptom:** With the umask 022, `store/state.redb` had the mode 0644 in a directory with 0755.
- **Cause:** The directory had the default mode, and a store chooses the modes of its own files.
- **Fix:** Each start sets the directory's mode to 0700, which covers every `KeyValueStore`, the backup's socket, and directories of release 0.2.0.
- **Test:** `only_the_owner_can_enter_a_new_or_existing_store_directory`, and the reproduction `store-5`.
- **Cost:** A backup of a store must run as the replica's user, as the manual already said.

The first fix stopped a replica that had only group access to the directory, as with `fsGroup` in Kubernetes, because only the owner may change a mode.
An independent tester (a model) found that (break-restore-5). The start now continues, and warns if other users have access.
