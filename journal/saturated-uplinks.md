# Saturated uplinks

## Problem

`link_saturation` recovered in 10 to 17 s instead of at most 8, and on a busy host not within 34 s. A temporary build logged twice a second
each connection's bytes and window, and each entry point's queue. That showed four causes:

1. **Entry points were missing.** A full batch takes 128 ms to reach five peers, so at a third of the capacity, replicas already lag by more than the
   suspicion timeout. Two of six were excluded when the burst began, and their hold times kept them out for up to 4 s of it.
2. **One backlog outlasted the others.** The primary also sends all small requests and headers, so its clients had the longest backlog. It drained
   for 7 s at the rate of one link, while five links were nearly idle.
3. **The five connections of an uplink had unequal windows,** from 16 to 115 KiB. The peer of the slowest one applies late, which holds back its own clients.
4. **The forwarding window reopened only as a whole.** While the primary's link was full, the others idled for a sixth of the time.

## Decisions

| Cause | Chosen | Rejected, and why |
|---|---|---|
| 1 | While half of the replicas are backlogged, a lag of 0.5 s is tolerated and the hold time is 1 s | Ignoring every lag below the health timeout: the lag is sampled, so a replica that stays seconds behind would return between samples. |
| 2 | A client that only waits for credit moves to a spare that has drained its own backlog. Nothing is resent. | Moving to any idle spare. That would also help clients that are all in one zone, but with a shared bottleneck it admits more: a small request took 823 ms in the simulator, where the limit is 400. Clients also moved to a backup with a slow link (seed 299), so a spare must be current. |
| 3 | While most connections are congested, all use the mean rate of those | A mean among only the congested ones gained nothing: the connection that is ahead no longer counts as congested, and takes what it wants. |
| 4 | The window reopens in steps of 64 KiB | Confirming a request when its header arrives, before the late bodies of others. That removes the back pressure on a lagging replica, and the lag doubled. |

Smaller steps had [failed before](bugs/ack-waits-for-full-window.md), while the connections were unequal.

## Measurements

Six replicas with uplinks of 100 Mbit/s ran on 12 cores of a busy host, with their data in memory. Each figure is one run, and the rows are not alternated unless a table says so.

| 8 s at 450,000 transfers/s, 50,000 accounts | Seconds until the p99 is back below 1 s |
|---|---|
| Before | Over 10, over 10 |
| 1 and 2 | 5 |

| The same, with two clusters at once on those cores | Seconds |
|---|---|
| 1 and 2 | Over 10, 6, 8, 8 |
| Also 3 | 6, 4 |
| Also confirmations by header | 10, over 10 |

The second change was measured in its rejected form in both tables. The first two were not measured separately on real processes. Each has a script in the simulator that fails without it.

| 10 s at 800,000 transfers/s | Thousand transfers/s with 10,000 accounts | With 1,000,000 |
|---|---|---|
| 1 to 3 | 405 | 330, 335 |
| Also 4 | 408 | 359, 354 |
| Also credit for three batches instead of two | 376 | |

A larger minimum congestion window, and other sizes of the primary's own window, showed no gain beyond the noise.

| With all four changes | Result |
|---|---|
| `link_saturation`, in full | Recovery in 7 and 5 s. Before, it did not recover on this host. |
| `sustained_overload_links`, for 30 s | **338,000** transfers/s, where the bound is 360,000, with no view change or state transfer. Without the fourth change it had 348,000. |
| `mission`, for 12 s, alternately with `99c59471` | A p99 of 16, 18 and 11 ms against 25, 16 and 11 |
| `loss_30`, likewise | 60, 53 and 56 ms against 59, 64 and 51 |

The last two rows also differ in other changes.

## What remains

The gain of the fourth change is not established: it showed in two short pairs, and not in the longer runs. No test fails without it.

In one short run with 1,000,000 accounts, the six links were about 97% busy at about 365,000 transfers/s, where `sustained_overload_links` assumes a capacity of 400,000.
Heartbeats take an estimated 4% of each link. Fewer of them were not tried, because an overflowing queue already drops some.
