# Which faults other systems exclude

A known issue may move from the README to the [fault model](../docs/guarantees.md#fault-model) only if TigerBeetle, etcd and openraft exclude its fault too.
An independent reader (a model) checked six entries against their documents and sources, and ran none of the three. An entry stays if one of them promises to survive the fault.

| Entry | Verdict |
|---|---|
| A file system that ignores `syncfs` | Moved |
| Two disks rolled back at once | Moved |
| Former voters' old disks after a reboot | Moved |
| Every copy has unnoticed damage | **Stays**, because of a promise of TigerBeetle |
| An offline backup after a rollback of all disks | Moved |
| A position from before 0.3.0 after a rollback of all disks | Moved |

Moving an entry fixes nothing. The reproductions `power-9b` and `operator4-3c` are still expected to fail.

## Sources

| Repository | Commit | Paths below are relative to |
|---|---|---|
| `tigerbeetle/tigerbeetle` | `aea893f02` | The root |
| `etcd-io/etcd` | `ebc79446e2` | The root, for Go files |
| `etcd-io/website` | `d9d123fa` | `content/en/docs/`, for documents |
| `databendlabs/openraft` | `60979c5d9` | `openraft/src/` |

openraft excludes all six in one statement: it presumes reliable storage, and its behavior is undefined after a lost log or a damaged snapshot
(`docs/faq/07-troubleshooting/03-data-loss.md`).

## A file system that ignores `syncfs`

The fault is that the new data directory's entry in its parent is not durable. None of the three repositories mentions `syncfs`.

- **TigerBeetle** syncs the data file and its directory. A comment there makes the caller responsible for that directory's own entry (`src/stdx/io/linux.zig`).
- **etcd** creates the data directory without a sync (`TouchDirAll` in `client/pkg/fileutil/fileutil.go`). A new log syncs only the parent of the log's
  directory (`server/storage/wal/wal.go`). This is evidence from the source, and the documents that were read do not name the case.
- **openraft** leaves durability to the application's store (`storage/v2/raft_log_storage.rs`).

All three tolerate the permanent loss of a minority's directories, and so does vsrlog.

## Two disks rolled back at once

None of the three promises to survive even one.

- **TigerBeetle** does not name a rollback, so this verdict is an inference. It forbids replacing a lost data file with a formatted one, because a replica that has forgotten
  its promises nacks committed ops, and the cluster can lose them (`docs/operating/recovering.md`). An old, intact file has forgotten them too. With six replicas, a commit needs three
  and a truncation four nacks (`docs/internals/vsr.md`), so one such file suffices. Its log recovery also admits a risk of data loss after two lost writes (`src/vsr/journal.zig`, case G).
- **etcd** warns that starting one member from an outdated copy of its directory can cause inconsistency (`v2.3/admin_guide.md`). That guide is old, but the current one
  offers nothing more: it restores an old state only as a new cluster with new member ids (`v3.6/op-guide/recovery.md`).
- **openraft** treats a reverted log as a bug, and the option that permits one adds no safety check (`allow_log_reversion` in `config/config.rs`). One erased
  voter can lose a commit (`docs/faq/07-troubleshooting/04-wipe-node-data.md`).

Earlier releases of vsrlog offered a `rollback_tolerance` of 2. That withdrawal is in the changelog, and this comparison does not justify it.

## Former voters' old disks after a reboot

The directories are copies from before the cluster grew, so this is a rollback of a whole quorum of the earlier membership, and the previous section applies.

- **TigerBeetle** has no reconfiguration (`docs/internals/vsr.md`), so it promises nothing here.
- **etcd** stops a removed member only once that member reaches an active one (`v3.6/op-guide/runtime-configuration.md`).
- **openraft** says, for a forced recovery, that it cannot detect returning voters, and that a quorum of the old membership commits by itself
  (`docs/cluster_control/cluster-recovery.md`).

## Every copy has unnoticed damage

In this entry, every copy of a chunk or segment is damaged, but a replica still has intact log entries with the same records, and discards them.

- **TigerBeetle** promises that a record is lost only if it is corrupted on all replicas (`docs/concepts/safety.md`). Here one replica has it intact, so the promise covers the case as written.
  Its implementation may not keep that promise: state sync installs a checkpoint before it fetches the blocks (`docs/internals/sync.md`), and its simulator always leaves
  one replica's copy of a block intact (`src/testing/storage.zig`). But the criterion is the promise, and no document that was read limits it in this way.
- **etcd** counts a corrupted disk as a permanent failure, and tolerates only a minority of those (`v3.6/op-guide/recovery.md`).

## After a rollback of all disks

All three exclude that rollback, because they exclude the rollback of one disk.

- **An offline backup.** TigerBeetle's operating guide and openraft have no incremental backup. etcd's snapshot is a full copy, so it could not omit new requests in this way, but etcd promises
  that only for a cluster that it has restored, and warns that a copy of the database file can omit logged writes (`v3.6/op-guide/recovery.md`). The counterpart in vsrlog is `restore`, which is covered.
- **A position without a timeline.** An etcd revision has none either. etcd warns that watchers can behave inconsistently even after its own restore, unless the operator raises the revision and
  marks it compacted (the same page). TigerBeetle's change stream resumes from a bare timestamp (`docs/operating/cdc.md`). Release 0.2.0 did check such a position if the consumer
  gave its timestamp, so this entry remains a [loosened check](loosened-checks.md#checks-that-the-one-stop-upgrade-and-timelines-have-changed).
