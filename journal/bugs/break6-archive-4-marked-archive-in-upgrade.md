# break6-archive-4: a newly marked archive is not counted during an upgrade from 0.2.0

This bug is open.

- **Found by:** an independent tester (a model).
- **Symptom:** After this release's `mark-archive`, upgraded backups of a 0.2.0 primary reported 0 archived bytes and freed nothing, and `member remove` was refused. That ended once all replicas were upgraded.
- **Cause:** Since the fix of operator4-1, a replica adopts a peer's archive progress only if its tag matches. The tag includes the marker's id, which release 0.2.0 does not read.
- **Not fixed, because:** No fix has been attempted. The earlier bug lost data, so its fix stays.
- **Test:** The reproduction `break6-archive-4`, which is expected to fail.
