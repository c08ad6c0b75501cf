# Leads that nobody has reproduced

Independent testers and reviewers (models) noted these by reading, or saw them once on a saturated machine. None in the first table is known to be a bug.

| Area | Lead |
|---|---|
| Full disks | Heartbeats clear `is_disk_stalled` even if the superblock has no space, as on a copy-on-write file system, and the check of a rollback tolerance then counts that replica as writable. No model check has views that are synced ahead of an append. |
| Full disks | Two of 28 runs of consumers-6 timed out after its fix. |
| Forced clusters | One with two voters waited for its standby at the first boot. |
| Archive | A trace twice showed the unlink of a local segment while a rename in the archive was unsynced, probably that of another segment. |
| Clients | datapath-5 had no reply for 43 s in one of six runs. 400 clients took 16 s to reconnect after a pause. A subscription with a backlog timed out beside 4,000 idle ones. |
| Links | Replicas never linked at a round trip of 1.4 s. |
| Handovers | `has_fast_vote_quorum` may forbid a handover that needs the vote of a full primary, with six voters of which two are down. |
| Health | On a saturated machine, a hung disk ended readiness only after 5.7 s, and a moved directory stopped its replica after 3.6 s. |
| Commands | A repeated `set-rollback-tolerance 1` fails while a member is down, although the value is stored. `append` fails on a nonblocking standard input. `force-new-cluster` once asked for `--allow-history-loss` just after a `trim`. |
| Upgrades | A ledger of 0.1.0 on full disks of 14 MiB was once not freed by `delete-history`. |
| Restores | Twice, an export after many restores lacked one transfer of an op inside a gap of the backups, probably an id at the edge of the window of 0.1.0. `restore_backup` without `with_state_machine` fails if a piece before a gap is damaged. |
| Tests | `clone_of_a_running_replica_stops_and_the_original_keeps_its_connections` timed out once at a load average of about 200, and then passed 160 runs. Probably the starved original was silent for long enough that the clone took over its links. |
| Scenarios | In one run of `far_behind`, the primary changed within 5 s of the restart of the lagging backup, while the host withheld 2.4 cores. |
| Divergence | A differing replay still fetches a single peer's checkpoint if its hash is forgotten or the log fills. It may wait forever if every history has a lost segment. |
| Links | One run had no link for 87 s at a load average of about 250. Four ledger runs recovered only after 41 to 64 s at 120 to 220, two of them with handovers. The suspected cause of both is CPU starvation of the harness's router. |
| Restarts | In two runs of `a2f0cc42`, a replica stayed unreachable for 60 s. No logs were kept, and 785 full restarts did not repeat it. |
| Shutdown | In one run, SIGTERM took 5 to 10 s. One shutdown of a ledger reached its timeout of 8 s, and the restart replayed 475 ops. |
| Checkpoints | One wait for a requested checkpoint timed out. |
| Upgrades | One upgraded primary exited without a final error line, and 15 repetitions passed. The machine recorded one OOM kill, which may be unrelated. |
| Ledger | One catch-up under load took 46 s, with 32 threads and `memory_limit_mib = 64`. 100 sessions that waited for stored data took 37 s to finish. |
| Secrets | Errors may quote a secret from other arguments than those that `27f692c5` covers. |

## Observed, and not in the README's known issues

| Area | Event |
|---|---|
| Shutdown | `shutdown_records_the_last_commit` failed in one of two runs after its fix, `0bdd4e8d`: the stored commit number was 2, expected 3. It is undiagnosed, and probably a remaining race. A restore would give that acknowledged request a new op. |
| Overload | With the measured size of heartbeats in its budget, `primary_queues_no_burst_beside_other_entry_points` fails. See [the review](loosened-checks.md#weaker-checks-of-020). |
| Divergence | A standby with changed logic stops a sole voter. |
| Upgrades | The last old replica stopped after over 1 s of silence in 10 of 104 rolling upgrades. It continued once upgraded. |
| Stored data | Read errors of 2 s on every member give `data_damaged`. A primary hands over if its check of a request exceeds 4 s. |
| Exports | A resumed export takes no timestamp with which to detect a rollback of all disks. |

The README lists the OOM kills after 23 to 26 million late ids with 768 MiB, but their cause is unknown.

## Not tested

| Area | Cases that were not run on 0.2.0 |
|---|---|
| Restarts | Concurrent copies of one shutdown marker, and rollbacks together with erased disks or with `member add`, `replace` or `remove`. |
| Divergence | A wrong reply from the replica that restored earliest. The planted bugs `divergence-restored-minority-answers`, `replay-forgets-reset-checksum` and `replay-ignores-minority-checkpoint`. |
| Typed state machines | Upgrades on slow links, and real data of `a31b98e` with `flatten`. |
| Consumers | Rollback detection with narrow links, retention, Python subscriptions or `Client::subscribe`. |
| Ledger | A thread limit with an S3 archive, a lower memory limit after SIGKILL, and Python's error for refused account batches. |

## Fault scripts that are not reproductions yet

Commit `87f37cea` has scripts for write faults and power losses with prewrites, the shared journal and linked segments, and random runs for grants and digests. No script in CI cuts the power
beside the journal or links. The journal needs the patch of `volatile_fs.cc` in that commit.
