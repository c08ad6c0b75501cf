# A full disk blocked exports before the import

- **Found by:** An independent tester (a model).
- **Symptom:** `export` timed out.
- **Cause:** It tried an import, and a full disk holds back a client's request instead of refusing its role.
- **Fix:** A read starts no import while the primary reports full disks.
- **Test:** `pending_import::export_works_on_a_full_disk_before_the_import`.
- **Cost:** One round of statuses per read while an import is pending.
