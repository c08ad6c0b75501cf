# Leads that nobody has reproduced

Independent testers and reviewers (models) noted these by reading, or saw them once on a saturated machine. None is known to be a bug.

| Area | Lead |
|---|---|
| Divergence | A state transfer can copy the checkpoint of a diverged minority. If `restore` loses state, a restarted majority could outvote the correct replica. |
| Full disks | Heartbeats clear `is_disk_stalled` even if the superblock has no space, as on a copy-on-write file system, and the check of a rollback tolerance then counts that replica as writable. No model check has views that are synced ahead of an append. |
| Full disks | Two of 28 runs of consumers-6 timed out after its fix. |
| Forced clusters | One with two voters waited for its standby at the first boot. |
| Offline backups | A `trim` or `delete-history` in the unconfirmed suffix keeps its old bound, while its records get new ops. |
| Archive | A trace twice showed the unlink of a local segment while a rename in the archive was unsynced, probably that of another segment. |
| Clients | datapath-5 had no reply for 43 s in one of six runs. 400 clients took 16 s to reconnect after a pause. A subscription with a backlog timed out beside 4,000 idle ones. |
| Links | Replicas never linked at a round trip of 1.4 s. |
| Handovers | `has_fast_vote_quorum` may forbid a handover that needs the vote of a full primary, with six voters of which two are down. |
| Health | On a saturated machine, a hung disk ended readiness only after 5.7 s, and a moved directory stopped its replica after 3.6 s. |
| Commands | A repeated `set-rollback-tolerance 1` fails while a member is down, although the value is stored. `append` fails on a nonblocking standard input. `force-new-cluster` once asked for `--allow-history-loss` just after a `trim`. |
| Upgrades | A ledger of 0.1.0 on full disks of 14 MiB was once not freed by `delete-history`. |
| Restores | Twice, an export after many restores lacked one transfer of an op inside a gap of the backups, probably an id at the edge of the window of 0.1.0. `restore_backup` without `with_state_machine` fails if a piece before a gap is damaged. |
| Ledger | A primary that still lacks its history may refuse large batches until its copy ends. |
| Tests | `clone_of_a_running_replica_stops_and_the_original_keeps_its_connections` timed out once at a load average of about 200, and then passed 160 runs. Probably the starved original was silent for long enough that the clone took over its links. |
| Scenarios | In one run of `far_behind`, the primary changed within 5 s of the restart of the lagging backup, while the host withheld 2.4 cores. |
