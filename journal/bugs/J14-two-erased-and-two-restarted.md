# J14: two erased and two restarted replicas of six wait for an operator

- **Found by:** a model that read the manual and the journal.
- **Symptom:** no view starts, although four disks are intact.
- **Cause:** too few voters are verified to exclude a rollback of a restarted one.
- **Open:** no fix was attempted. These four faults exceed the guarantee; see [automatic demotion](../automatic-demotion.md).
- **Test:** `cluster_continues_with_two_erased_and_two_restarted_replicas` is expected to fail.
