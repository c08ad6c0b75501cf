# Injecting faults without disturbing the measurement

## Problem

The runner kills processes, changes disks and cleans up on the machine and the disk that it measures,
from the process that sends the load. None of that may add latency, and nothing may be left behind
even if the runner gets SIGKILL. The options below were compared by reasoning and by earlier disk
measurements; only the chosen ones were built.

## Cleanup

| Option | Verdict |
|---|---|
| `Drop` and a signal handler | Used, but SIGKILL bypasses both. |
| `PR_SET_PDEATHSIG` | Needs `pre_exec`, so `fork` instead of `posix_spawn`: each restart would copy the page tables of a multi-gigabyte load generator and make it take copy-on-write faults. It also fires when the spawning *thread* exits, and deletes no data. |
| Replicas exit when their standard input closes | A paused replica does not read. |
| A watchdog shell per resource, blocked on a pipe from the runner | Chosen. One leads the replicas' process group and kills it; another deletes the directory. |

The kernel sends SIGHUP to an orphaned process group that has a stopped member, so the watchdog ignores
it. The test of SIGKILL runs with a paused replica for that reason.

## Disks

Deleting 24 GB raised the WAL's p99 to 283 ms on this disk, and buffered bulk writes to 82 ms. So
`erase` renames the directory, nothing is deleted before the end of the run, and copies use direct I/O
at 250 MiB/s.

`old_copy` has a contradiction: the copy is taken at `copy_at_s`, but the target is resolved at `at_s`.

| Option | Verdict |
|---|---|
| Copy all six replicas | 10 GB or more: unpaced it ruins p99, paced it takes longer than the 15 s available. |
| An undo log in the `Disk` wrapper | Adds a read to every write of every replica. |
| Truncate the log afterwards | Depends on the format, and is wrong once segments are recycled. |
| Copy the replica that the target stands for at `copy_at_s` | Chosen. If the target has moved by `at_s`, the run fails instead of passing an easier test. |

Once space is recycled, copying the files one by one is wrong in two ways. A segment can be renamed and a
chunk overwritten under the copy. And a spare that fills meanwhile holds records that are newer than the
copied superblock, so the replica would notice the rollback and start empty, which is the `erase` test again.

| Option | Verdict |
|---|---|
| SIGSTOP during the copy | About 2 GB at 250 MiB/s stops the primary for 8 s. |
| Hold back renames and chunk writes in the `Disk` wrapper | Delays checkpoints, and with them apply. |
| Start again whenever a checkpoint completes | Never ends if the copy takes longer than the interval. |
| List the used blocks, copy them, list again, and copy only the difference | Chosen. Each pass is shorter while the copy is faster than the replica's writes. |

`corrupt` used to take any nonzero block as used. Recycled segments and freed chunks are nonzero too, so it
now draws from the same list, `vsrlog_storage::list_used_blocks`. That reads the metadata and the last segment;
opening the log would read all of it at full speed beside the other replicas' writes.

## Overlapping faults

Undoing a fault by its inverse breaks when two overlap, as in `loss_30_failover.toml`. Each fault
instead owns a list of effects, and the emulator's rules and the processes' states are derived again
from all lists at each change.

## The backlog

`kill_with_backlog` cuts off the next two primaries, so the view change has to skip them or send them
the backlog. `dropped_ops` counts against the highest of the three backups' heads, not the lowest. At
150,000 requests/s the backlog formed in 0.35 s, and polling every 10 ms overshot 50,000 by 1,860 ops.
