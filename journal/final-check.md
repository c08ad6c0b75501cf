# The final check of 0.3.0

Four testers (models) who did not write the code checked builds from shortly before the last commit. The fixes of their finds had no second tester.

| Find | State |
|---|---|
| A failover lost history, a lowered bound did not hold yet, and commands reached the old site. | Fixed (`region-3` to `region-5`) |
| A restarted standby cannot vote in a failover. | Open (`region-6`) |
| Restarts ended a dispute with a silent replica. | Fixed (`digests-6`), unless that replica itself restarts |
| An offline backup selected a deleted group. | Fixed while the catalog runs, and otherwise open, with a warning (`groups-8`) |
| A rebuild forgot a restored group of one replica. | Fixed (`groups-9`) |
| A refusal of `group create` names the wrong cause. | Open |

## The promises of one cluster

I am a tester (a model) who did not write the code. I tested the unchanged release build of `059675b0` on one overloaded machine.

The main check was `reproductions/checker/run_faults.py`, whose checker I did not write: 11 runs on six replicas in three zones. It recorded 54,432 ledger calls and 225,198 log calls, and found no violation. The faults included 77 kills or shutdowns, 82 replica power losses, 29 pauses, 79 network faults, 25 erased disks, 9 rollbacks, 50 file faults and 27 wrong clocks. The targeted scripts have their own checks.

| Promise | Check | Result |
|---|---|---|
| 1, 3, 4: one order, linearizable, at most once, any clock | The record against each replica's log | Held |
| 2, 5, 6: durability, catch-up, repair | The record. Also 7,381 appends at 18 to 80 MiB/s, above the zero-filling limit, on three or six replicas: 171 trims, 27 power losses (20 of all replicas), 10 erasures, 34 damaged links | Held |
| 3: a waiting session stays alive | Four appends waited 15 s with a session timeout of 400 ms | Held |
| 7: any two replicas down | Progress during 11 periods with faults on up to two replicas | Held |
| 8: deletion on full disks | Eight times with all disks full; four had linked segments and a power loss | Held |
| 9, 12: restores and backups | 22 restores and 11 forced clusters against the record | Held; `LostHistory` not tested |
| 10: health | Only that readiness returns | Partly tested |
| 11 and the ledger's rules | A model of the ledger. Also 8.2 million transfers with 3.2 million repeated ids, the smallest documented memory limit and 15 crashes, while the same connections exported 23 million | Held |
| 13: disputes | Pauses, kills and restarts during a dispute | **Violated** |
| Revoked keys and grants | 58 forbidden commands during five restarts of three replicas, with `revocations` damaged, empty or missing | All refused |

### Find

A dispute ends without `keep-state` if the correct replica is silent and all the others restart. With an incomplete `restore`, they then serve a double payment, and the correct replica stops when it returns. This repeated twice on three replicas and once on six, and not without the restarts. The opposing report exists only in memory. The script is `restarts_end_dispute.py`. The manual now states this limit.

Two early runs failed because my script injected an I/O error into the wrong replica. I corrected it, and repeated both seeds.

### Not tested

Commits after `059675b0`, latency, throughput, memory bounds, full scale, groups, the far region, member replacement, S3, the audit log, and the Go, Java and C clients. No power loss hit the rename of a copied segment. I inferred suspended zero-filling and id cache evictions from the load, and did not observe them.

## Groups

By a tester (a model) who did not write the code, on `059675b0`.

### Promises

- Each group has a cluster's guarantees, and a move keeps sessions.
- The catalog balances load and replaces silent nodes. Erased nodes recover.
- A rebuild keeps confirmed creations and deletions.
- Backups and restores work per group, offline without the catalog.

### Tests

Six runs had six nodes and eight ledgers or plain logs with shifting popularity. They recorded 491,307 acknowledged writes, 12,048 reads and 102 moves.
The faults were 20 kills, 10 power losses, 7 pauses, 5 rolling rebuilds, 3 partitions and 2 erasures. Of those, 24 came during moves, 17 of busy groups.
No write was lost, duplicated or reordered, and no read was stale. 24 groups restored from offline backups after a total crash kept every acknowledged write.

Another 26 rolling rebuilds, 11 with an erased node, kept 355 confirmed creations and 365 deletions of reused names.

Two checker errors were corrected, without review. One expected no leftover catalog directories, and unchanged ops for a restored log's last entries.
The other skipped records between pages, which invalidated a seventh run. Shorter repetitions passed.

### Finds

1. If a node was down while a name was deleted and recreated, `backup create --offline`, `verify` and `inspect` silently use the deleted group, even while the catalog serves.
   A restore then returns the deleted data (`offline_backup_selects_deleted_group.py`, 2 of 2 runs).
2. `group restore --replica-count 1` succeeds before any node has saved its record, so a rolling rebuild can forget the group (`rebuild_forgets_restored_group.py`, 4 of 5 runs).

Their controls pass. Also, each rebuild leaves the previous catalog's directories, and deleted groups acknowledged four appends during the rebuild test.

### Not tested

Certificate prefixes, payments between ledgers, archives, `group import`, adding and draining nodes, sleeping groups, full or damaged disks, and more than six nodes.
The machine's load average reached 450, so balance quality and timings were not checked.

## A far region

The author is a tester (a model) who did not write the code. It ran three voters and three standbys as processes, 70 ms apart, before the fixes for these finds.

### Finds

Each one repeated, and passed without its trigger.

1. **A failover loses history with a bound of 0.** `attach` succeeded while the standbys had yet to copy 48 MiB of history. After the voters were
   destroyed, `failover` succeeded and the export failed.
2. **Operator commands act on a partitioned old site after a failover,** if it is nearer. One refusal advises `detach`, which succeeds there although the
   command can reach the new site. Both sites then paid one balance, with a bound of 0.
3. **`attach` reports a lower bound before it holds.** A failover lost a transfer that was confirmed before `--max-lag-ops 0` succeeded.
4. **Two standbys cannot finish a failover if one has restarted** since the voters were lost. The new epoch discards its restart record.

Also, erasing all standbys after a trim stopped the voters, and a failover can lose a revocation within the bound. `audit` lists that one.

### What held

A random script failed over repeatedly, with bounds of 0, 3 and 6. It killed, paused and erased replicas during `attach`, `detach`, `failover` and
switching back, and cut links in several patterns. Its checker compared replies, reads and running exports with the final log.

Four runs with 45 failovers passed, three of which waited for the history to avoid find 1. One run without that wait lost segments, probably by find 1.
Five others ended or failed through the harness, or find 4.

Single scripts found no fault in:

- The manual's listing of lost transfers, and grants and revocations from before the partition.
- An archive of both sites, a lost deletion, separate backup locations, and a position in the lost ops.
- A failover in a restored or forced cluster.
- An erased or rolled-back standby that rejoins the old site, and removed old voters that return.
- Detaching after the voters' restarts.

### Not tested

Six voters, other numbers of standbys, high rates, power losses, full disks, wrong clocks, backups during `failover`, the plain log, and Go and Java.

## Compatibility and installation

A tester (a model) who did not write the code ran these checks, with programs of `059675b0` and a clone of `5d386a57`.
None showed a loss or a wrong answer.

| Check | Result |
|---|---|
| The README's demo, in a fresh clone, as `nobody`, on two cores | Passed in 21 s. The build took 16 minutes, with four jobs on an overloaded machine. |
| `cargo install --git`, the README's example with a `git` dependency, and the wheel in a new venv | Passed |
| The commands of the tutorial (debug build), ledger, operations and groups pages, on other ports | Passed |
| Group backups, imports, prefixes, revocation and `catalog rebuild` | Passed |
| Fresh data of five releases: ledger and plain log, after SIGTERM and SIGKILL | 20 of 20 had equal contents, also from backups, from archives (not in 0.1.0) and after an erased replica. |
| `fixtures/` | 42 of 42 matched. For embedded stores, only job counts were compared. |
| Kills during the first start, a return before the conversion, and refusals after it | As documented, for all five releases |
| The programs of `0230f188`'s manual | 14 in Rust compile. Five in Python, one in Go and one in Java run. |
| Its commands for operations, the ledger and payments | Three fail: two imports without `--control-sum`, and raising `--overdraft-limit`. One option is gone, `--consumed-time`. The changelog has a step for each. |

### Finds

- The upgrade page wrongly said that trial balances omit the transfers of 0.1.0. That is corrected.
- The shorter manual had lost facts that still hold. Restored: the limits on typed requests, revoked keys, a retention's excess
  and a shutdown's duration; `set_deletion_filter`; `--allow-unconfirmed-checkpoint`; issuing other roles; and the remedy when
  `import-log` needs too much memory.
- Open: `group create` correctly refuses a certificate with a group prefix, but the error says that it lacks the client role.

### Not run

The README's test command, a build on two cores, object stores, systemd, Docker, Kubernetes, and the old manual's benchmark, audit
and OpenSSL commands. The user `nobody` had copies of the toolchain and the registry cache. Upgrades had at most 60,024 transfers,
no concurrent load, and mostly ran on tmpfs. The shortened format and protocol pages were not checked for completeness.
