# break6-archive-1: a replaced archive gets no uploads while freed segments are missing

This bug is open.

- **Found by:** an independent tester (a model).
- **Symptom:** After `mark-archive` on an empty store, nothing new was uploaded or freed. Each missing object took about 2 s.
- **Cause:** Since the fix of operator4-1, the primary verifies the store from its first segment, and uploads are strictly ordered.
- **Not fixed, because:** Uploads in another order need another record of what is archived. The earlier bug lost data, so its fix stays.
- **Test:** The reproduction `break6-archive-1`, which is expected to fail.
