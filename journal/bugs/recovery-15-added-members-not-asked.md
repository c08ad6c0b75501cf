# `force-new-cluster` ignored members that its file lacked

- **Found by:** an independent tester (a model).
- **Symptom:** A second cluster was created beside serving replacements.
- **Cause:** Only the addresses of `cluster.toml` were asked.
- **Fix:** It also probes the latest stored membership, and later ones in the logs.
- **Test:** `member_that_only_a_directory_names_counts_as_running`.
- **Cost:** A second timeout if there are such members.
