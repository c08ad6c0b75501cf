# groups-1: a restored catalog makes a node delete a current replica

- **Found by:** an independent tester (a model).
- **Symptom:** A group of one replica moved away and back, and all disks of the catalog then returned to older copies. The node deleted the group's only directory, which was intact.
- **Cause:** If a directory had another replica id than the catalog's record, the node assumed that the directory was the older one.
- **Fix:** A node deletes a directory only if the record has an epoch of the group that is at least the directory's ([the design](../catalog-recovery.md)). Comparing generations was not enough, because a restored catalog reaches them again.
- **Test:** The reproduction `groups-1`.
