# groups-1: a restored catalog makes a node delete a current replica

- **Found by:** an independent tester (a model).
- **Symptom:** A group of one replica moved away and back, and all disks of the catalog then returned to older copies. The node deleted the group's only directory, which was intact.
- **Cause:** If a directory had another replica id than the catalog's record, the node assumed that the directory was the older one.
- **Fix:** A record with a lower generation does not replace the saved one. A restored catalog can reach that generation again, so a directory with another id is also renamed instead of deleted.
- **Cost:** After a node returns with an old disk, an operator must delete such directories.
- **Test:** The reproduction `groups-1`.
