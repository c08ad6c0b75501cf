# operator2-2: after a restore by root, the replicas could not read their archived history

- **Found by:** An independent tester (a model), after the fix of [operator1-1](operator1-1-archive-is-world-readable.md).
- **Symptom:** The new `CLUSTER_ID/` was `root:root` with the mode 0750, so `tail` read no record. With release 0.2.0, the replicas could read it but not upload.
- **Cause:** The directory belonged to the user of the command, and other users now have no access.
- **Fix:** After its marker is written, the tree gets the owner and the group of the old cluster's directory, or else of the archive. A user other than root can only set the group.
- **Test:** The reproduction `operator2-2`, because it needs root.
- **Limit:** If both of those belong to root, or the command runs as another user outside the replicas' group, the operator must change the owner. `status` reports the failing archive.
