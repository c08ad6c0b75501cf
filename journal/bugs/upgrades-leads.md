# Three errors that ended an import or a restore

- **Found by:** An independent tester (a model).
- **Symptom:** The automatic import ended at `NoQuorum`. An empty `address` in `cluster.toml` failed a restore. So did a 403 for the `catalog-copy` that an old backup lacks.
- **Cause:** A missing case in each.
- **Fix:** The import is repeated. A placeholder is no location, so that member is omitted from the default layout. An intact old catalog proves that no copy exists.
- **Test:** `automatic_import_is_repeated_after_a_lost_quorum`, `placeholder_entry_is_no_location` and `only_an_old_catalog_opens_although_the_read_of_its_copy_fails`.
- **Cost:** None.
