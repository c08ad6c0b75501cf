# A restored plain log of 0.1.0 skipped the check for migration space

- **Found by:** An independent tester (a model).
- **Symptom:** The restored replica started, its first checkpoint never fitted, and `trim` freed nothing.
- **Cause:** Only a directory without a name is checked. A backup after the upgrade named the state machine, and `restore` copied that name.
- **Fix:** `restore` and `force-new-cluster` write no name if the checkpoint is that of a plain log of 0.1.0.
- **Test:** `upgrade::forced_cluster_without_space_for_the_migration_is_refused_although_its_source_has_a_name`.
- **Cost:** Until its first start, such a directory is identified by its content.
- **Not covered:** A checkpoint from the middle of a migration of several steps is not checked.
