# groups-2: a group of one or two replicas never serves after a restart during a move

- **Found by:** an independent tester (a model).
- **Symptom:** All nodes ran with their disks, and the group waited for ever.
- **Cause:** One of at most two voters waits for every replica of its configuration. A node passed the route with the move's empty target, or with its deleted source.
- **Fix:** `select_start_route` returns only the voters of the latest known epoch.
- **Test:** The reproduction `groups-2`, and `small_groups_survive_a_restart_of_all_nodes_at_every_step_of_a_move`.
