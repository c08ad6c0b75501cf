# J19: two disks hang during a handover while a replica is down

- **Found by:** the simulator, in seed 299,369.
- **Symptom:** nothing commits. Without the handover, the three intact replicas commit.
- **Cause:** a view change needs four disks, and the primary cannot return to the view that it has left.
- **Open:** no fix was attempted.
- **Test:** `cluster_commits_if_two_disks_hang_during_a_handover_with_one_replica_down` is expected to fail.
