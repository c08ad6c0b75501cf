# An interrupted conversion hid later backups

- **Found by:** an independent tester (a model).
- **Symptom:** A restore lacked the backups that an earlier release made after a killed conversion to format 3.
- **Cause:** The conversion first wrote `catalog-copy`, which earlier releases ignore, and which has precedence over their catalog.
- **Fix:** It first replaces `catalog`, which excludes them.
- **Test:** `conversion_first_replaces_the_catalog_of_earlier_releases`.
- **Cost:** That one atomic write replaces the only copy, as each write of an earlier release did.
