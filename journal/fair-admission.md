# Fair admission

## Problem
A client that ignores the delay-based window of `overload.md` and keeps 32 MB of valid requests in flight
raised another client's median latency from 5 to 117 ms (`measure_flooding`, three replica processes).

The first guess was the primary's first-in, first-out queue. But that queue is empty during such a flood:
the pipeline behind it takes 256 MiB, and the log is applied in order.

## Options

| Option | Verdict |
|---|---|
| Round robin over per-client queues | No effect until the pipeline is full, and then the wait is 256 MiB. |
| A short pipeline for everybody | It limits the throughput of many clients on slow disks or distant zones, and `backlog_view_change.toml` needs a long one. |
| A limit per session | One connection can register thousands of sessions. |
| A limit per certificate | All processes of a service usually share one. |
| A limit that follows the pipeline's delay | Not built. It needs a base delay, which a view change or a slow disk invalidates. |
| **A share per connection** | Chosen. The excess waits in the connection's own queue. |

Three details keep it cheap for clients that behave:

- Nothing is charged while the pipeline holds less than one share, so a request normally costs one lookup in
  an empty map. A flood can use that share too.
- A connection that has been alone for a second gets eight shares, which is the client's default window. A
  single producer, or the loading of accounts, is as fast as before. The first request of a second client
  waits for up to 9 MiB.
- A connection may defer only as many bytes as remain free in the queue. That one comparison leaves room for
  the others with any number of floods that is small against the queue, without evicting anything.

## Result
One run each on an 8-core virtual machine. The other client's p50 / p99 in ms:

| Flood | Share of 256 MiB, as before | Share of 1 MiB | The flood's requests in 3.7 s |
|---|---|---|---|
| None | 4.6 / 11 | 2.0 / 5.4 | |
| 250 kB requests, 128 in flight | 117 / 227 | 6.6 / 17 | 2,900, then 2,000 |
| 64-byte requests, 16,384 in flight | 19 / 44 | 14 / 35 | 810,000, then 930,000 |

The first row shows the noise of the machine. The cost is the flood's throughput, a third here, because its
2 MiB wait for each sync. Small requests gain little: the two shares hold 10,000 of them, and they cost more
per byte.

`overload.toml` on 8 cores first seemed to suffer: three of five runs had a view change or a gap above 500 ms, and
none of four without shares. Eleven more runs showed no such difference (gaps of 55 to 122 ms with shares and 46 to
235 without). Its clients keep less than a share in flight, so the shares hardly act there.

## Shares by certificate, and a short pipeline

A share of 1 MiB for each connection did nothing against 32 connections with one full batch each: the others' p99 was 0.2 to 1.2 s. The shares are deleted.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does a bulk request wait? | At the entry point, where a light one passes it at once | At its client, each slot of a short pipeline would idle for a round trip. The primary would know the exact pipeline, but its queue is in order for the fences. |
| In which order? | Fair queueing by certificate, and then by connection, for grants too | By certificate alone, the processes of one service could starve each other. |
| How long is the pipeline? | 11/8 of the base latency plus 3 ms, while a light session or a second certificate is active | A fixed two batches would limit a distant zone to 400,000 transfers/s. A pipeline that is always short would lose peak throughput to jitter. |
| How does an entry point know of light clients elsewhere? | From the size and `unacknowledged_count` of the log's entries | A flag in heartbeats needs an account for every request. |
| What does a request cost? | Its size, or its memory estimate | Apply time is not measured for each request. The window follows it through the latency. |

The earlier objection to a base latency was that a fault invalidates it. Here it rises whenever the window is at its minimum and requests are still late.

The first version grew each window by a quarter per round trip, and gave all connections equal shares. On a host with a load average of 90, the p99 beside 32 floods was then 3.8 s. The likely cause: one entry
point stayed at its minimum, and a regular connection that had once fallen behind got less than its rate there. Growth is now mostly additive, and cheap requests get eight shares.

These runs of `bulk_load_delays_others.sh` alternated, with three replicas in memory on a host with a load average of 160. No quiet machine was available. The controls had a p99 of 22 to 35 ms.

| Window | Regular p50, p99 (ms) | Transfers/s in all |
|---|---|---|
| None (`client_pipeline_bytes` of 16 MiB) | 221, 818; 137, 629 | 1,272,000; 1,785,000 |
| The base is the minimum of single samples | 46, 443; 22, 70 | 715,000; 1,047,000 |
| The base is the minimum of a smoothed latency (load average of 100) | 62, 1,188; 28, 83 | 1,555,000; 2,012,000 |
| None, beside those two | 157, 1,341; 86, 330 | 1,711,000; 2,542,000 |

The first loses 42% of the throughput to the host's jitter, and the second 9% to 21%. But the second took a standing queue for the base in the simulator, where a small request then waited 66 to 102 ms instead of 51.
The final rule has no smoothing, and moves the base halfway to each lower sample. Its one run on real processes, on disk and at a load average of up to 146, had a regular p50 of 60 ms and a p99 of 539 ms, against 14 and 36, at 933,000 transfers/s. Its factor comes from 18 variants in the simulator, so that test is no independent check:

| Factor of the base | Worst latency of a small request (ms), and batches of 400, for three rates of growth | The same if a smoothed latency must be late too |
|---|---|---|
| 10/8 | 46 to 51; 276 to 345 | 50 to 51; 258 to 313 |
| **11/8** | 47 to 48; 343 to 352 | 52 to 69; 307 to 345 |
| 12/8 | 61 to 69; 352 to 371 | 67 to 89; 340 to 405 |

**Not done:** beside a flood of holds the p99 was still 358 ms against 23. While a checkpoint is overdue, the primary delays all requests in order of arrival, also the light ones.

## Late checkpoints, slow disks and growing tables

On an idle 32-vCPU machine, with three replicas in memory, 32 floods raised the regular p99 from 2.1 to 38 ms, and one flood of holds from 1.9 to 66 ms.

| Cause | Change |
|---|---|
| While a checkpoint was overdue, the primary paced all requests in order of arrival. | It holds a bulk request, as it does for stored data. Light ones pass, up to half of the released bytes. |
| The 1,024 shards of the holds fill evenly, so all doubled within a few batches. The apply thread then cleared pages for up to 35 ms at a time. | Each shard doubles at its own load, from 5/8 to 1. The same applies to references. |
| After the disks became 400 times slower, the base latency rose by a sixteenth per sample, and a load of 7.5 MB/s kept a growing backlog. | The base rises with a time constant of 250 ms if that is faster, and a long round trip grows the window by up to a half. |

Growth by half of the latency's distance to its target failed `entry_point_forwards_one_window_and_keeps_room_for_another_client`. Growth by a round trip's share of 250 ms
delayed a small request by 71 ms instead of at most 60. Both overshoot.

One run each on that machine, without link-time optimization, with the regular p99 in ms. The gains were not measured separately. This build lacked the base's minimum rise of a sixteenth per sample.
It was restored unmeasured, because a run of `million` (12 s, in memory) had a p99 of 15 ms, without a control.

| Neighbor | Before | Now | Alone | Transfers/s now |
|---|---|---|---|---|
| 32 floods, in memory | 38 | 19 | 1.8 | 9.0 million |
| The same with a target delay of 1 ms and a threefold decrease | | 11 | 1.8 | 7.7 million |
| The same, and a third of the minimum window | | 12 | 1.6 | 6.3 million |
| 32 floods, on disk | 21 | 18 | 4.6 | 7.2 million |
| Holds, one replica | 66 | 12 | 1.4 | 1.0 million |

No variant adds at most 5 ms, and the tighter ones were not adopted, because they cost 15 to 30% of the capacity. A full batch of holds takes about 8 ms, so that bound needs batches that are applied in parts.

In the same session, `old_retries` (25 s), `link_saturation` (30 s) and `overload` (20 s) met their bounds. `failover_slow_disks` had a maximum of 733 ms instead of 400.
`many_clients_failover` (15 s) served 91% of its rate and had not recovered at its end; the cause is unknown. With 16 million transfers/s offered and timeouts of 100 ms, 7.75 million/s were answered in time, which is 88% of the
floods' rate and 92% of the executed ones. At 80 million/s the generator's four threads were the limit: its calls took up to 0.7 s, and only 1.1 million/s were answered.
Commit `0529694c` has the scripts of these runs, and the switches of the tighter variants.

## Where the light requests wait

These runs have the stage timestamps of that idle machine, with three replicas in memory. Alone, the regular p99 was 1.4 to 1.7 ms.

| Target delay beside 32 floods | Regular p50 (ms) | p99 | Million transfers/s | Typical wait for the apply thread (ms) |
|---|---|---|---|---|
| **3 ms** | 6.4, 7.1 | 22.2, 17.0 | 9.0, 8.9 | 3.1 |
| 1 ms | 5.8, 5.5 | 14.8, 13.4 | 8.7, 8.2 | 1.6 |
| 0 | 3.7, 3.8 | 10.6, 10.9 | 7.0, 7.0 | 1.0 |

The apply thread is 86% to 89% busy in each, and its queue is the largest wait after a request has an op. Even without a target delay the bound of 5 ms is missed, at a cost of 22% of the rate. So the target stays.
`million` (8 s) had a p99 of 8.15 ms with 3 ms, and 8.09 with 1 ms. The smaller one was not tried on slow links or on a busy host, where a short window costs most.

Beside a flood of holds on one replica, the p99 was 11.7 ms against 1.6. The slowest regular requests waited 9 to 11 ms for the apply thread, behind one batch of about 8 ms. No function has over 15% of that time, and its tables are already
prefetched. No admission rule can shorten that wait, because a log entry is applied whole.

| Scenario on that machine, in memory, with 4 million accounts | Result | Cores |
|---|---|---|
| `many_clients_failover`, 40 s | It meets all bounds, at 150,134 transfers/s. Its p99, which has no bound, is 2.0 s, and the generator's lateness 0.85 s. | 29.7 of 32 |
| `single_transfers`, 12 s | Its full rate, with a p50 of 13 ms and a p99 of 52 instead of 10. The generator alone is 23 ms late at the p99. | 26.1, of which the clients take 10.1 |

The earlier 91% of `many_clients_failover` came from a run of 15 s, which had not recovered at its end. One machine cannot generate either load on time, and they were not repeated on separate ones.
Commit `f7f60ade` has the scripts and the switch.
