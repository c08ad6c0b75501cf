# Noticing a failed primary

**Problem.** A failover took 78 to 83 ms, of which 64 were the suspicion timeout of 60 ms and the complaints. The goals are 20 ms after a
crash and 35 ms after a silent failure, with one default that also causes no view change at 30% loss.

## A shorter timeout for an active primary

The 60 ms allow for three lost heartbeats of an idle peer, which sends one every 20 ms. A primary with recent requests sends one every 5 ms.

| Option | Assessment |
|---|---|
| Lower `suspicion_timeout_ms` to 18 | Dozens of other timeouts derive from it, and idle replicas would need three times the heartbeats. |
| A second key | A user who has raised the first one to avoid view changes would silently lose that. |
| Subtract up to nine heartbeat intervals, for an active primary only | Used. The default becomes 15 ms plus the round trip, and 2,000 becomes 1,955. |

The primary announces in its heartbeat that it is active, and keeps the rate for half a second after it stops saying so. The backup adds a
margin of twice the longest recent delay, of the primary's messages or of its own ticks. The margin starts at its maximum, and halves in 2 s
of observation. After a false suspicion it stays at the maximum for a minute, so pauses of 50 ms cost at most one view change per minute.

No history predicts a first stall. A primary that stalls for over about 20 ms on an otherwise calm machine is now replaced, which
costs about 15 ms.

The first version dropped the primary from the heard peers as soon as one backup complained. A single slow link would then have unlinked that
backup, so it now happens only when the view changes.

## The watchdog

A killed process closes its sockets and pipes only after its memory is freed, which took 21 ms to 1.1 s. A robust mutex is released before that.

| Option | Assessment |
|---|---|
| `fork` without `exec`, which needs no help from `main` | The child would keep a copy of the parent's pages. |
| `PR_SET_PDEATHSIG` | It is sent after the parent thread has released the memory, which is slow if that thread is the last. |
| A QUIC connection from the watchdog | It needs the replica's key, and keep-alives to every peer. |
| A datagram that reveals the preimage of the boot id | Used. It needs no new state at the peers, and a forged one could only cause a view change. |

`run_server` does not enable it, because the child runs `main` again, and a user's `main` may have done other work before that call.

The first version used a thread to hold the mutex, and a second thread in the child to read addresses from a pipe. Those three tasks broke the
test of an idle replica's thread count, and the documented minimum of 32 for `pids.max`. The main thread now holds the mutex, and the
addresses are in a file in memory.

## Figures

These are three runs of each scenario at `c6f1b552`, on a dedicated 32-vCPU machine with at most 0.02 cores of steal. Each run has five
failures. The figures before are single earlier runs of `0230f188`, so the two were not alternated.

| Scenario | Median gap before | Median gap in each run (ms) | Longest gap in each run | Bound of the median |
|---|---|---|---|---|
| `failover_silent`: the shorter timeout alone | 75 | 32.6, 34.3, 33.3 | 34.8, 37.0, 35.8 | 35 |
| `failover_crash`: the watchdog | 76 | 16.9, 17.5, 15.3 | 63.2, 40.6, 39.3 | 20 |

The longest wait of any client had medians of 37 to 38 ms and 19 to 20 ms. `loss_30`, with a million accounts for 20 s, had no view change in
three runs.

## Admission behind `ViewStart`

A new primary admitted requests only after it had applied its `ViewStart`, which cost 5 to 7 ms. Admission needs the sessions, the version, the memory estimate and the checkpoint schedule as of the head of the log.

| Option | Assessment |
|---|---|
| Derive all of that from any uncommitted entries | It repeats the executor's rules for registrations, expiries, ticks, memberships and formats in the primary. Those entries are rare in the last milliseconds of a view. |
| **Derive it only from ordinary requests, and otherwise wait as before** | Used. The executor's answer names its op, so a late answer or a restore cannot mislead the primary. |
| Also forward the pending requests with each vote, so that they share the write of `ViewStart` | It would save one more round trip, and one write on slow disks. But every failed view change would resend a window on links that may be the reason for it. Not built. |

A membership change had relied on the old rule for its proof that the view has committed an entry. It now checks that itself.
A restarted replica also proposed a view before it had heard the better candidates, if it already knew the current view. It now waits one turn until it is verified.

The traces show the sessions loaded within 1 ms of the view's start. These single runs of `eeb1316b` had a dedicated 32-vCPU machine, and did not alternate with an earlier build, so they do not isolate the gain.

| Scenario | Median gap (ms) | Longest wait of a client, by fault (ms) |
|---|---|---|
| `failover_crash`, 40 million accounts, 1,000,000 transfers/s, in memory | 11.3 | 33, **280**, 23, 22, **809** |
| `failover_silent`, the same | 29.7 | 55, 45, 65, 49, 52 |
| `failover_silent` as specified, on 14 cores beside another run | 33.5 | 44, 38, 38, 42, 40 |

The two long waits were at entry points that waited for a checkpoint [while earlier primaries caught up](degraded-replicas.md#starved-replicas).

## Not done

- **The first kill of each run had the longest gap.** I guessed that a candidate waited for a better one, but an independent test found the harness:
  the first notices made the emulator open its 256th descriptor, and the kernel stalled it to grow the table. With the table grown in advance, the
  first gap on a loaded machine fell from 46 to 64 ms to 30 to 40 ms, like the later ones. The emulator now does that, which is the harness's gain.
- Clients get no notice, and the other timeouts still derive from `suspicion_timeout_ms`.

## All scenarios with faults

These are single runs on a dedicated 32-vCPU machine with a million accounts, shortly before `9b302282`. A shortened run also has its faults closer together. Steal was at most 0.07 cores unless stated.

| Scenario | Duration (s) | Result | Bounds |
|---|---|---|---|
| `dead_entry_point` | 8, full | A maximum of 13.5 ms | Met |
| `intermittent_backup` | 30, full | A p99 of 7.6 ms | Met |
| `loss_30`, `loss_30_failover` | 12, 25 | A p99 of 58 ms, and a gap of 16 ms | Met |
| `link_saturation` | 35 | A gap of 116 ms, and no view change | Met |
| `flapping_backup` | 35 | A p99 of 8.4 ms | Met |
| `failover_crash` | 15 | A median gap of 15.1 ms | Met |
| `fast_full_restart` | 20, full | A gap of 1,593 ms | Met, but it specifies 40 million accounts |
| `failover_silent` | 15 | A median gap of 39.1 ms | **35**. The margin of the timeout had half the usual time to decay, which may explain it. |
| `failover_slow_disks` | 15, full | A maximum of 972 ms | **400** |
| `fast_restart_during_zone_loss` | 14, full | A gap of 760 ms | **650** |
| `backlog_view_change` | 20 | A gap of 247 ms, with 4.2 cores of steal | **200** |
| `zone_loss` | 20 | A p99 of 10.6 ms | **10** |
| `rolling_upgrade` | 20 | A gap of 55 ms | **Missed** |

`far_behind` and `replace_all` did not run. [Error correction](error-correction.md) has `light_loss` and `corruption`.

## What stands in the way

These single runs of `eeb1316b` had 40 million accounts unless the scenario says otherwise, and their data in memory except for `light_loss`. Two ran at a time, on 14 and on 18 shared cores, so **their percentiles are
too high, and prove no miss.** An event trace gave the phases, and commit `dfb7bc3f` has its scripts.

| Scenario | Result | Cause |
|---|---|---|
| `fast_restart_during_zone_loss` | A gap of 893 ms, against **650** | 500 ms without the process, 46 until its port is bound, **257 to scan the log**, 28 until the proposal, and 62 to the first reply. Even a scan at the disk's speed would miss the bound. The replica must vote from its restart record before it opens the log, which is not built. |
| `failover_slow_disks`, on a busy machine and without the change above | A gap of 370 ms, and a maximum of 3 s, against **400** | Each log write is two ordered writes of 50 ms. The writes in progress took up to 200 ms, the view number 100, and `ViewStart` 100 to 200. A request that was already 200 ms old waits for all of that, so the bound needs [one serial write](one-serial-write.md). Small requests had up to 0.8 s. The seconds were large requests, whose credit and window assume a shorter latency. |
| `light_loss` | p50 9.0 ms and p99 14.6 ms, against **8** and **12** | Ten of the 20 slowest batches are in the first 1.5 s, which is about one for each of the 12 clients. Each sends every 0.6 s, and codes only after a loss of its own. The bound allows five. |
| `backlog_view_change` | A gap of 323 ms, against **200** | Its 18 cores were saturated before the fault, with a p99 of 0.2 to 0.9 s. For 2 s after the view change, the two lagging entry points repeatedly reported lost submissions. A script shows one cause, which is fixed: a returning client's retry of an executed request counted as lost if the fence was faster than the executor's lookup. The scenario has not run since. |
| `rolling_upgrade`, 40 s | A gap of 20.4 ms, against **20** | A traced handover took 12 ms. The three longest gaps had no view change. |
| `zone_loss`, 45 s | A gap of 22 ms, and a p99 of 14.8 ms against **10** | Two entry points waited for a checkpoint for 270 ms while the zone caught up. |
| `replace_all`, 90 s | A gap of 24 ms, and a p99 of 23 ms against **10** | The last replacement outlasted the load. |

`far_behind` was killed after 170 s, probably for lack of memory, with its files in memory beside another run. `loss_30_failover` did not finish in the available time, and `flapping_backup` and `corruption` did not run again.

## The checkpoint after a restart

A restarted replica ends its replay at a certified checkpoint, and asks the primary for one. The primary appended that entry as soon as its own previous checkpoint was finished.
The [deferral for a slower entry point](checkpoint-tail.md) applied only at the end of an interval, so that entry point stopped applying, and its clients waited.
A script shows it. That it caused the waits of 280 and 809 ms in `failover_crash`, which restarts a replica every 5 s, is an inference.

| Option | Assessment |
|---|---|
| Exclude the waiting entry point | That exists, but costs a suspicion timeout, and does not apply if half of the replicas wait. |
| Defer the entry by a size, like a regular one | Under a low load, one stalled checkpoint would keep the restarted replica from ever serving. |
| **Defer it until the entry points have saved the previous checkpoint, for at most the health timeout** | Used. They are told meanwhile to write at full speed. The restarted replica votes as before, and can take clients up to 2 s later. |

One later run of `failover_crash` on a dedicated machine, with 40 million accounts in memory at 1,000,000 transfers/s, met all bounds. Its gaps were 8.1 to 11.1 ms, and the longest waits 34, 41, 23, 21 and 21 ms.
It had other changes too, among them [the limit of excluded entry points](degraded-replicas.md#starved-replicas), so it does not isolate this gain.

An entry point still waits between its save and its adoption of a checkpoint, which took 4 to 400 ms under single transfers.

## Three scenarios at full size

These are single verified runs of `cc51f048` with an event trace, without link-time optimization. Each had a dedicated 32-vCPU machine to itself, and its data in memory.

| Scenario | Result | Steal (cores) | Missed bounds |
|---|---|---|---|
| `backlog_view_change` | A gap of 300 ms, no dropped op, and a p99 of 3.0 s | 0.41 | The gap of **200** |
| `far_behind` | One transfer, catch-up in 59.9 s, no view change, p50 9.7 ms, p99 49.9 ms, and a maximum of 806 ms | 0.05 | The p99 of **10**, and one checkpoint during the transfer instead of **two** |
| `loss_30_failover`, 30 s | A gap of 50 ms, a p99 of 72 ms, and catch-up in 3.9 s | 0.01 | None |

- **`backlog_view_change` is limited by applying single transfers.** No new request is answered before the backlog is applied. On a busy machine, that took each apply thread 2.3 to 3.2 µs of processor time for each op,
  or 115 to 160 ms for 50,000. A fifth is wake-ups, and no function has more than 6%. The view started after another 69 ms there. Routing the replies takes about 7 ms, so my guess that it
  should overlap the executor's work was wrong. An earlier build had a gap of 174 ms. The two were not alternated, and the cause of the difference is unknown.
- **Its p99 comes from the stall that builds the backlog.** That took 2.06 s instead of the 0.33 s that the rate implies, probably because credit holds requests at the clients. Draining them took 8 s.
- **`far_behind` misses its p99 without any fault.** Single transfers have a median of 9.7 ms, and about every fifth second has a p99 of 20 to 80 ms, which is the period of the checkpoints.
  The wait of 806 ms ended when one replica saved its checkpoint, at least 0.6 s after four others. It was not excluded as an entry point, and the trace does not show why.
- **`failover_slow_disks` has eight serial writes of 50 ms:** two for the record in progress, two for the view number, two for the superblock's new generation, and two for `ViewStart`.
  That alone is the bound of 400 ms, and a request is up to 200 ms old at the kill.

`corruption` was interrupted by the end of the available time. `dead_entry_point`, `intermittent_backup`, `flapping_backup`, `light_loss`, `zone_loss`, `rolling_upgrade` and `replace_all` did not run again.
