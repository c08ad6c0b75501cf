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

## Not built

| Idea | Estimated gain | Why not now |
|---|---|---|
| Forward a request while it arrives | 0.9 ms | Needs entries without bodies in the transport. |
| Omit the bytes that all transfers of a batch share | 0.5 ms | A new ledger encoding. |
| Spin instead of sleeping between stages | 0.7 ms | Costs cores on small machines. |

## Built and removed

Commit `dd010f6` let backups answer small requests too, below 2,000 ops/s, on the guess that they set the p99 of
`mission_mixed.toml`. In one pair of 20 s runs the median fell from 6.7 to 6.3 ms, and the p99 of a calm second
was 8 to 9.5 ms both ways: the large batches and sporadic stalls set it. That did not justify six replies per
request.

## The host decides

The same code had medians from 6.1 to 16.6 ms within an hour. The runs differed in *steal time*, during which the
hypervisor does not run a vCPU that has work: 1 to 2 CPU seconds in the calm 45 s runs, and up to 1,700 in a run of
200 s. A request passes about 15 thread wake-ups, each of which then waits for the host. Fewer hand-offs, or
spinning between stages, would make the path less sensitive; neither was built. Record steal time with every figure.

The first election was also a race, because a heartbeat shows its sender as a candidate one tick late. In
`mission_mixed.toml` that put the primary in the zone farthest from a quorum. It now goes to the first replica
that is up. Placement by round trips smaller than 5 ms is not built.
