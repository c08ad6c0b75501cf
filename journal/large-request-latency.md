# The latency of a full batch

## Problem

At the baseline, a batch of 8,000 transfers (512 KB) took 10 to 12 ms at the median, and the goal is 10 ms
at p99. Throughput was no issue: 19 such batches arrive per second, so the cost is one request's serial
path. A CPU profile cannot show that, so each stage was given a temporary timestamp, and the isolated
requests from another zone than the primary's were averaged (`mission.toml`, shortened).

| Stage, median ms | Before | After |
|---|---|---|
| Client to primary (1.2 of it is the link) | 2.5 | 2.1 |
| Primary to a remote backup (1.2 link) | 2.1 | 2.1 |
| Sync, while three other replicas write to the same disk | 1.2 | 1.3 |
| Acknowledgement to whoever replies | 1.4 | 0.3 |
| Apply | 1.4 with 4 million accounts, 2.2 with 40 million | 0.7 |
| Reply | 1.4 | 0.4 |
| Total | 10.0 with 4 million accounts | 6.9 with 40 million |

The links take 4.8 ms, not 4: jitter that keeps packets in order delays a burst by almost its maximum.

## Changes

Each row is one traced run on a machine that other builds shared, so differences under 0.3 ms are noise.

| Change | Median before and after | Accounts |
|---|---|---|
| 1. Backups count acknowledgements and reply | 9.9, 8.2 | 4 million |
| 2. The ledger looks up accounts while the batch waits for its commit | 9.1, 8.2 | 40 million |
| 3. Three threads share that lookup; totals of unlimited accounts are posted after the reply; `AwaitReply` is sent once per session | 8.2, 7.1 | 40 million |

**1.** The largest item was the two link crossings after the sync. A backup in the client's zone knows of
three synced copies (its own, its neighbor's, the primary's) as soon as it has synced. Sending
acknowledgements to everyone costs 30 small messages, which is nothing beside 1,900 packets of entries but
would dominate for single transfers, so it applies from 32 KiB. The client does not know which replica is
near, and measuring that would need state and a policy. So all replicas answer, if the reply is at most a
sixteenth of the request, and the first answer wins. This also hides a slow primary's apply.

It has one consequence for safety: the primary's commit number no longer covers every reply, so a read now
waits for the primary's head. Under write load that adds at most one commit round, in parallel with the
read's own round.

**2.** The guess was that a second pass over the same rows would hit the cache and take 0.3 ms. It took
0.95, and the lookup itself took 1.9 ms, longer than the 1.3 ms that a backup waits for its commit. Both
cost about 38 ns per cache line, prefetched or not, which points to page walks under nested paging.

**3.** Page walks parallelize only across cores, hence the threads. Deferring the postings removes 80% of
the remaining misses from the path. The first `AwaitReply` went out with every request, and its five extra
sends each woke a thread before the batch was on the wire. In the trace, the client's send fell from 1.24 to
0.76 ms, the wait for the lookup from 0.6 ms to none, and apply from 0.94 to 0.74 ms. The three were
measured together, and the machine was also quieter.

An alternating comparison of change 2 on a separate machine, three runs each, gave medians of 12.1, 14.8 and
12.7 ms without and 13.7, 11.2 and 11.9 ms with it. Its vCPUs waited 50 to 140 s per run for their host, and
p99 was 36 to 412 ms, so it shows mostly that this path needs its cores promptly.

## Stalls

What remained above 10 ms were disk writes of 10 to 70 ms on all six replicas at once. The device's counters
showed discards of 1.5 to 3 GB/s at those moments, from unrelated files being deleted. Checkpoint writes of
550 MB/s in all added under 1 ms.

## Scheduler traces

A scheduler trace (`perf record -e sched:sched_switch -e sched:sched_waking`) attributed each wait above 0.7 ms to
whatever ran on that core. Half of it was the ledger's prefault thread: the first touch of a huge page cannot be
preempted. A second trace stamped each 64 KiB batch. Every stage takes 80 to 140 µs per batch, twice as long as in a hot
loop, because at 19 requests/s each one starts on a halted vCPU with a cold cache.

Each row alternates two commits three times on an otherwise idle 32-vCPU machine: `mission.toml`, 20 s, with 40 million
accounts. Rows are from different machines, so compare only within a row.

| Change | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|
| Fewer hand-offs (`thread-handoffs.md`; 4 million accounts, 12 s) | 8.7, 8.2, 8.0 | 8.5, 8.0, 8.1 | 20.1, 10.6, 11.0 | 10.9, 10.6, 11.2 |
| Cut-through forwarding, with 250 µs of polling inside a message | 8.6, 8.7, 8.7 | 8.5, 8.4, 8.6 | 17.9, 12.4, 12.4 | 12.6, 12.8, 12.8 |
| A leading batch of two packets that wakes the path, and polling for the commit after a preview | 7.5, 7.9, 7.8 | 8.1, 8.1, 8.0 | 56.7, 12.2, 12.6 | 56.4, 12.3, 15.2 |

Between the second and the third row, the ledger's reworked apply (`ledger-apply.md`) took about 0.8 ms off. The packed
encoding (`batch-encoding.md`) precedes the second row, and was not measured end to end by itself.

- **Forwarding gained 0.15 ms, not the estimated 0.9.** On a busy machine, one pair of traces had a backup's copy complete
  after 4.8 instead of 5.85 ms. It stays, because the saving is one transmission of the request, which is 3 ms for a client
  on a 1 Gbit/s link. That case was not measured. Commit `2957716` forwards only complete requests.
- **Waking the path early and polling made it slower**, and was removed; commit `f79ee5a` has it. The emulator's lateness
  rose too. The guess that the guest's scheduler stacks bursts on a few cores was wrong: two small C programs found six
  woken threads on six cores. Polling vCPUs may share physical cores with working ones; that was not confirmed.
- **The stalls of 50 to 90 ms** in the third row came about ten seconds into the load. A trace showed all six replicas
  committing 300 MB each at that point, when the checkpoint of the account load ended. That buffer is now committed with
  the accounts.

## The floor

`fio` with `O_DIRECT` and `O_DSYNC` on an idle 8-vCPU machine of the same kind, overwriting:

| Writes | p50 (ms) | p99 (ms) |
|---|---|---|
| One of 8 KiB, 40 times a second | 0.63 | 2.21 |
| One of 368 KiB, 19 times a second | 0.82 | 3.10 |
| Four of 368 KiB at once, 19 times a second: the remote backups of `mission.toml` | 1.63 | 4.55 |
| Six writers of 40 KiB, saturated | 0.45 | 0.82 |
| Six of 80 KiB at 480 MB/s, beside 680 MB/s of 256 KiB writes | 0.63 | 1.73 |
| The same with the bulk writes going to new space | 1.14 | 4.08 |
| Six of 1 MiB, saturated: 2.3 GB/s | 2.67 | 4.82 |

A disk that is mostly idle is several times slower than a busy one. For a full batch from another zone, the links (2.4 ms)
and that disk alone give 4.0 ms at p50 and 7.0 ms at p99. Encrypting and copying 370 KB over two hops adds about 1.5 ms,
the decision 0.45, and a dozen wake-ups 1.5, which is 7.5 and 10.5 ms before any queueing. One batch in 16 also arrives while
the apply thread is busy with the previous one for 3.3 ms, which page walks bound.

A full run on a calm host (steal 0.03 cores), with every `pwrite` traced, had p50 7.2 and p99 10.8 ms. Its large log writes
took 1.15 ms at p50 and 3.14 ms at p99. So the disk and the links alone do not forbid 10 ms there; on another
machine, three full runs had 14.4 to 19.1 ms, from stalls that were not traced.

Not built: writing a request to the log while it arrives (at most 0.7 ms), and striping it over several connections (about
0.5 ms). Keeping the disk awake with idle writes, or delaying the writes of the zone that is not needed, would only help
replicas that share a disk.

## Backups answer small requests too

Commit `dd010f6` did that below 2,000 ops/s, and was removed because the large batches set the p99. Once those were faster,
a small request from another zone, with its two round trips, was the slower kind, so it is back. Acknowledgements skip the
primary's zone, and each reply tells the client whether to ask the backups, so 10,000 busy clients do not.

Three alternating full runs of `mission_mixed.toml`, with `light_load_ops_per_s` at 0 and at 2,000: p50 5.4, 5.6, 5.7 against
5.1, 5.6, 5.1 ms, and p99 14.2, 13.5, 15.3 against 12.0, 16.0, 12.1. The second run with it had the most steal time. The gain
is at most 0.5 ms and not beyond the noise at p99; it costs 0.1 core per backup.

## The host decides

The same code had medians from 6.1 to 16.6 ms within an hour. The runs differed in *steal time*, during which the
hypervisor does not run a vCPU that has work: 1 to 2 CPU seconds in the calm 45 s runs, and up to 1,700 in a run of
200 s. A request passes about 15 thread wake-ups, each of which then waits for the host. Record steal time with every figure.

The first election was also a race, because a heartbeat shows its sender as a candidate one tick late. In
`mission_mixed.toml` that put the primary in the zone farthest from a quorum. It now goes to the first replica
that is up.
