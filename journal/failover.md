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

## Not done

- **The first kill of each run had the longest gap.** I guessed that a candidate waited for a better one, but an independent test found the harness:
  the first notices made the emulator open its 256th descriptor, and the kernel stalled it to grow the table. With the table grown in advance, the
  first gap on a loaded machine fell from 46 to 64 ms to 30 to 40 ms, like the later ones. The emulator now does that, which is the harness's gain.
- **A new primary still admits requests only after it has applied its `ViewStart`,** which costs 5 to 7 ms, and two of the eight serial writes on slow
  disks. The uncommitted entries give the sessions' request numbers, but admission also relies on the applied state for the format, the version,
  the memory estimate, timers and the checkpoint schedule.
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
