# Deadlines under overload

## Problem

At twice the capacity with timeouts of 100 ms, 17% to 26% of the executed transfers were answered in time. After a pause of 5 s at 55% load, three attempts of 2 s kept a cluster
overloaded for good. A client sent its oldest call first, even just before its deadline, and an entry point admitted at least 1 MiB whatever the rate was.

## Options

The figures are from `deadlines.rs`: three simulated replicas at twice the capacity, as the share of the capacity that is answered in time.

| Design | 6 clients, 32 kB, 200 ms | 15 clients, 250 kB, 150 ms |
|---|---|---|
| The client fails late calls and keeps half a timeout of answers in flight. `CreditRequest` has the timeout. | 17% | Not run |
| The same with a third | 70% | 47% |
| **The client's window ignores the timeout. A client whose latency exceeds a sixth of its timeout uses only grants.** | 100%, and 100% at ten times | 97%, and 98% at ten times |

The wrong guess was that clients could limit themselves. Their minimum windows add up, and a client with a window never asks for credit, so the entry point learned no timeout.

The entry point admits what it completes in a third of the waiting call's timeout. A limit below the latency without a queue would shrink with the rate that it causes, so it is at least 1.5 times
that base latency. The base is a minimum, and rises only while the limit is one request. A waiter with less than twice the expected latency left is refused if another one waits.

A refusal is reported as `Timeout` with `NotExecuted` and the reason `Overloaded`, so existing programs handle it. The client core itself obeys the hint, with jitter and doubling, which
covers every language. A waiting call costs the cluster nothing, so that limit on requests for credit takes the place of a budget of retries. The hint is not part of the error.

## Results

One run each, on a host with a load average above 100.

| Script | Before | Now |
|---|---|---|
| `retries_keep_cluster_overloaded.py` | 375 to 8,350 of 55,000 transfers/s, 40 s after the pause | 64,450/s, from 10 s after the pause |
| `late_calls_are_executed.sh` | 17% and 26% of the executed transfers in time | 77%, with 32 unknown outcomes among 3,968 timeouts. A second run had 71%. That misses its bound of 90%. |

## Limits

On a simulated link of 6 Mbit/s, with 15 clients, requests of 4 kB, timeouts of 300 ms and 17 times the capacity, only 51% of the capacity was answered in time. The cause was not isolated; replies
wait on the same link, which the entry point does not see. The test has three times that bandwidth, which is what its stated capacity needs.

## The primary's own bodies starved the other entry points

With full batches, the result depended on the simulator's seed. The primary kept up to 40 ms of its own bodies on its link, and every header waited behind them. That used up
the latency that the other entry points allow themselves, so they admitted as little as a third of what their links carry. These are the timely shares of the capacity at twice the load, for four seeds.

| Design | Shares |
|---|---|
| A queue delay of 40 ms for the primary's own bodies | 74%, 94%, 99%, 87% |
| The same, and each entry point admits half a request more | 105%, 94%, 99%, 91%, but 77% to 79% at ten times the load |
| 10 ms, which is still two batches | 74%, 94%, 99%, 87% |
| **None, once the primary sends the headers of other entry points** | 90%, 102%, 107%, 117%, and 93% to 100% at ten times the load |

The capacity is that of a run without timeouts, which has the same defect. The first figure of the last row is 89.5%, just below the bound.

## A limit only after a late request

The limit followed the recent rate of completions, which after an idle time is zero. So an idle cluster admitted a burst one request at a time, and 31 and 34 of the 72 calls of
`short_timeouts_throttle_idle_cluster.py` failed. The rate shows the capacity only while requests queue. `credit/capacity.rs` therefore has no estimate until a request has been late, and only a late one
lowers it. That script passed twice, with bursts of 0.11 to 0.20 s. The minimum of two batches that shrank with the timeout is deleted.

The test of full batches had passed only by its seed. These are the shares of the capacity that were answered in time, for three seeds. Calls that were executed late were not the cause: links were idle.

| Change, cumulative | 15 clients, 250 kB, 150 ms | 16 clients, 32 kB, 100 ms | 6 clients, 32 kB, 200 ms |
|---|---|---|---|
| Before | 84 to 108% | 81 to 102% | 102 to 103% |
| The new estimate, with the base latency plus a fifth of the timeout, plus one request | 84 to 105% | 86 to 105% | 81 to 102% |
| The primary's own bodies queue for one resend interval on its link, instead of 40 ms more | 88 to 89% | 86% | 97 to 98% |
| Their minimum window is 32 KiB instead of 128 | 81 to 95% | 102% | 102 to 103% |
| The bulk window between certificates allows 13/8 of the base latency | 94 to 102% | 102 to 103% | 98 to 103% |
| **A quarter of the timeout** | 94 to 102% | 97 to 103% | 103 to 104% |

The third row raised the capacity itself from 518 to 578 of the links' 600 batches. The rows between have fewer runs. Shares above 100% arise because the capacity's measurement includes its start.
The wrong guess was that client copies wasted the links; a count of bytes by message showed none. A larger constant part, of two requests, gave 68 to 89% with full batches.

The limit of 51% on a link of 6 Mbit/s was the backlog of the first burst, which clients send before any latency is known. After 10 s the same load gets 97 to 101%. After 3 s the new estimate had only 36 to 39%, against 43 to 56%.

On an idle 32-vCPU machine, the earlier design already answered 95 to 97% of the executed transfers in time, at 1.4 and 4 times the capacity. Its 77% came from the busy host.
`loss_30` (12 s, 2 million accounts, in memory) had a p99 of 105, 54 and 61 ms with it, alternating with 55, 53 and 75 ms of `0230f188`, so that suspected regression was not confirmed.
