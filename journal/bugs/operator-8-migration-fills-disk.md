# The migration of a plain log filled the disk for good

- **Found by:** An independent tester (a model).
- **Symptom:** Appends failed and reads timed out, also after `trim`.
- **Cause:** A checkpoint copies up to 1 GiB, and that of the trim waits behind it. The step cannot depend on a disk, because all replicas write the same checkpoint.
- **Fix:** The first start checks the free space before any write, so 0.1.0 can still open the directory.
- **Test:** `upgrade::upgrade_without_space_for_the_migration_is_refused_and_changes_nothing`.
- **Cost:** Some upgrades that would have fitted are refused. If another program takes the space during the migration, it must return it.
