# core4-5: an upgraded client cannot read a past time from an idle ledger of 0.2.0

This bug is open. It ends with the next write, or with the upgrade of the primary.

- **Found by:** an independent tester (a model).
- **Symptom:** `trial-balance --at-time` fails, and says that the versions may differ.
- **Cause:** Since the fix of holds-2, only a committed entry proves that a time has passed. A primary of 0.2.0 does not know the command that appends one.
- **Not fixed, because:** The client of 0.2.0 answered by its own clock, and that answer could change later. A client could commit an empty request instead, but a reader's certificate cannot. That was not built. The changelog says to upgrade the replicas first.
- **Test:** The reproduction `core4-5`, which is expected to fail.
