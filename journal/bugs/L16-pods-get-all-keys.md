# L16: every Kubernetes pod got all replicas' keys

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** One Secret with all keys was mounted in each pod, so a removed replica's pod also had the keys of the members.
- **Cause:** The pods of a StatefulSet share one template, which cannot name a Secret for each.
- **Fix:** The keys have a Secret of their own, of which `subPathExpr` mounts one file. An init container links that file and the shared ones to the paths in `cluster.toml`.
- **Test:** `pod_gets_only_its_own_replica_key` runs the commands of the manifest and the manual on directories. No pod has been run.
- **Cost:** Kubernetes does not update such a mount, so a new key needs a restart. The node still receives the whole Secret.
- **Rejected:** One StatefulSet for each replica would keep the other keys from the node too, but an update would restart all replicas at once.

The same report says that backups are not encrypted. Nothing promises that, and the manual says so. Encryption would be a new feature with a new format, and was not built.
