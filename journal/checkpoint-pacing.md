# Pacing checkpoints, transfers and restores

## Problem

Six replicas can share one disk, and all of them checkpoint at the same op. With `fio`, unpaced bulk
writes raised the p99 of log writes on this disk to 26 ms, and the clients' p99 must stay under 10 ms.
Slow background I/O is no answer either: an erased replica must fetch and restore 2 GB within 30 s.

## Design

Each kind of bulk I/O has a schedule in virtual time, with at most 2 ms of saved credit, so there are
no bursts. Its rate is a base rate plus twice the log's rate. A fixed rate would fall behind at a high
load, because checkpoints are triggered by log bytes. A checkpoint that `apply` or a full log waits for
runs four times as fast.

## Measurements

`cargo run --release -p vsrlog --example checkpoint_latency -- STATE_MIB [RATES]`: six replicas in one
process on loopback, 10 MB/s open loop, on a 32-vCPU virtual machine with one disk. **Builds, simulations
and cluster tests ran beside it** (load average 15 to 55) and used the same disk. The phase without any
checkpoint had a p99 from 2.8 to 36 ms, so single values prove little. Repeat this on an idle machine.

Client p99 in ms with a state of 1 GiB, in three alternating runs. The restore was not yet paced.

| Phase | Paced | Unpaced |
|---|---|---|
| No checkpoint | 2.8, 36.3, 31.8 | 3.5, 4.6, 4.0 |
| First checkpoint | 3.6, 7.3, 3.7 | 4.4, 3.7, 3.9 |
| Three incremental checkpoints of 128 MiB | 2.9, 2.9, 2.6 | 12.0, 5.3, 2.7 |
| Transfer and restore | 8.5, 10.5, 14.9 | 35.3, 11.1, 4.3 |

Pacing helped the incremental checkpoints. It gained nothing visible for the first one, which writes new
space and took 8 to 9 s unpaced against 13 s paced. The snapshot's one thread, with one write
in flight, is a limit by itself.

The wrong guess was that reads need no pacing. The paced transfer phase was poor in all three runs, and a
timeline of slow requests beside the disk's counters showed them during the restore, not the fetch:

| Restore of 2 GiB, one run each | Read rate | Mean latency of disk writes | Duration | Whole phase | Client p99 |
|---|---|---|---|---|---|
| Unpaced | 1.3 GB/s | 3.1 to 4.0 ms | 1.7 s | 15.0 s | 28.7 ms |
| Paced at 512 MiB/s | 0.5 GB/s | 0.2 to 0.6 ms | 4.3 s | 15.5 s | 3.9 ms |

A restore is therefore paced, but only while the log grows: after a restart of the whole cluster,
clients wait for the restore itself.

Bad runs: in those two runs, one checkpoint phase each had a p99 of 22 and 62 ms. The slowest requests
coincided with disk writes of 1.4 to 2.3 GB/s, where the paced cluster writes 0.6 GB/s, or about 1 GB/s
while new log segments are zero-filled. Other processes are the probable cause; that was not confirmed.
At a load average of 77, one transfer of 2 GiB took 53 s with a p99 of 284 ms. The chunk thread's low
priority may have contributed to the duration.

## Other choices

- **A store per job.** The executor and the checkpointer first shared one store. A job that a state
  transfer had superseded would then read freed chunks and report them as damaged, and a chunk that no
  peer has causes another transfer. Each job now has its own store, which a restore cancels.
- **The caller of `read_ranges` reads too.** With a plain pool, `apply` would queue behind a snapshot's
  reads or behind pool threads that wait for a repair. Here it only gets less help.
- **The wait for a repair is per range**, so several damaged chunks are repaired at once, and the ranges
  that were already read are kept.

## A bug that the tests found

With a serialized `HashMap`, three replicas have three manifests. An erased one copied a peer's
checkpoint, the two then formed a majority, and the healthy third replica stopped as diverged. A peer's
manifest now counts in the comparison only if that peer captured it itself.

## A zone that returns

In `zone_loss.toml` two replicas restart at once on the disk of the four that serve. In the three seconds after
that, the per-second p99 was 15, 28 and 34 ms, which alone exceeds the 1% of a 90 s run. Three causes were found.

| Cause | Evidence | Change |
|---|---|---|
| The boot scan read 8 MiB at a time, unpaced, and so did the log reader | 1.3 GB/s per replica | Both are paced, the scan in reads of 256 KiB |
| The restore's rate rose with the log's rate, which is highest during catch-up | The formula | A fixed rate |
| Six or more threads per replica touched 3 GB of new memory at once | Below | One thread commits it |

A test program touched 6 GiB of huge pages while eight threads slept for 0.3 ms in a loop. With eight touching
threads, each sleeper spent 172 ms in stalls above 3 ms, within 4 s. With two, it spent 10 ms, within 9 s. The first
touch of a page is a fault in the hypervisor, so the guess that only the disk mattered was wrong.

With all three, the worst request per second during the restore fell from 41 to 16 ms, in one pair of shortened
runs, and catching up took 18.7 instead of 10.7 s. The restore rate was then raised from 256 to 384 MiB/s. The host
was contended in both runs, so the gain of each change by itself is not known.

The full scenario then caught up in 20.8 s, against 6.7 s before and a limit of 20, on a host that withheld a tenth
of the processor time, and its p99 was no better. Whether this pacing is worth its cost is therefore still open.

With the packed log and the reworked ledger, and on a calm host, the full scenario passes with this pacing: p99 7.8 ms, catch-up
13.7 s, and the worst second of the restart at 22 ms. It stays. No run without it was made on that code.

## A restart of all replicas

The replay read the log at the base rate of transfers, 2 s for one checkpoint interval, although clients wait for it and no write
needs protection. The log is now read four times as fast while it is idle. A checkpoint's rate is now its base rate plus the log's
(`bounded-memory.md`).

No gain was shown. `full_restart.toml --max-accounts 20000000` on eight cores had gaps of 9.4 and 7.6 s before, and 10.2 s in one run
of a build with this and many other changes. Each time, 1 s had no processes and about 2 s verified the log. The rest was not
profiled; six replicas touch 15 GiB of new memory in it, which took 2.4 s of CPU time per GB on a similar machine. At full size they also
read about 12 GB, which is 6 s on a shared disk of 2 GB/s. Verifying the retained log after the start would save a quarter of that. It was not built.

## Steering by the log's latency

A temporary build recorded every disk call of all replicas, and which calls were in flight when a log write started. These are single runs with
40 million accounts on dedicated 32-vCPU machines. A *slow* write took over 2.5 ms.

| Run, with fixed rates | Slow log writes | In flight at their start |
|---|---|---|
| `mission`, 30 s, first machine | 1,022 of 6,379 | A checkpoint's write for 619, a filling write for 479, and nothing for 368 |
| `zone_loss`, 90 s, first machine | 1,702 of 205,000 | The same for 1,001, 660 and 471; a restore's read for 95 |
| `mission`, 22 s, second machine | 20 of 4,870 | Nothing for 17 |
| `zone_loss`, 40 s, second machine | 330 of 94,000 | A restore's read for 293 |

On the first machine, 360 MB/s of writes, mostly to new space, raised the median log write from 0.5 to 6.8 ms in the seconds after the accounts were loaded. On the second, a checkpoint
of 190 MB/s delayed nothing. No fixed rate suits both, so one share now scales all rates of a replica (`throttle.rs`). A write that takes 1 ms more than twice the recent minimum of
its size halves the share, and 100 other writes or 4 s double it. It starts at its minimum of 1/8, because a restore does its harm within one second.

| Second machine, one run each | Slow log writes | Log p99 in the restore's second (ms) | Client p99 (ms) | Catch-up (s) |
|---|---|---|---|---|
| `zone_loss`, fixed rates | 330 | 5.1 | 12.1 | 4.8 |
| With the share, on a contended host | 138 | 1.6 | 16.7 | 7.2 |
| With the share, and restores limited to 256 MiB/s | 14 | 1.9 | 11.6 | 7.5 |
| `mission`, fixed rates | 20 | | 10.2 | |
| With the share | 25 | | 11.2 | |

The share removes the delay that a restore causes, and gains nothing where the disk has spare capacity. It was not measured on a disk like the first. The separate limit was not kept, since the share alone
protected that second as well. The contended run had two seconds with a client p99 of 363 and 227 ms beside fast log writes, whose cause is unknown.

**The disk is no longer why `zone_loss` misses 10 ms.** While the zone was down, each second had a client p99 of 10 to 12 ms, and the log's writes one of 0.8 to 0.9 ms.

The measured build throttled from the start of the process, and whenever the log grew at all. That also slowed a restart of the whole cluster, in which no write needs protection: `full_restart`
had a gap of 5.1 s, and a test showed a lagging replica that took a state transfer instead of the slowly read log. Throttling now needs 256 KiB/s of entries, which a returning replica
gets with its first range. That version was not timed.

The three configured rates stay as upper limits. Without them the share would have to find the disk's limit by delaying log writes, and `mission` has only 19 of those per second to learn from.

The first version also let the throttle slow the filling of spare segments below the log's rate, so that the log wrote to unfilled ones exactly when
the disk was slow. Shortened runs of `million` on two machines then had a p99 of 31.7, 19.1, 32.4 and 10.1 ms, against 10.6, 10.8 and 10.0 ms without that exception, which is removed.
The evidence is weak: the first and the third value were the first runs on their machines, whose virtual disks are slower at the first write to a block.
Without any throttle, the p99 was 105, 67 and 16.6 ms.
