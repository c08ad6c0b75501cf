# A new cluster made voters of standbys

- **Found by:** an independent tester (a model).
- **Symptom:** The loss of one zone stopped a restored cluster.
- **Cause:** The layout came from `cluster.toml`, which has no roles.
- **Fix:** Members and roles come from the stored membership, which a backup now records.
- **Test:** `default_layout_has_the_members_and_roles_of_the_old_cluster`.
- **Cost:** A field in catalog format 3. For formats 1 and 2, a restore reads the membership from a checkpoint or the log.
