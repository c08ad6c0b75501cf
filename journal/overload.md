# The client's window under overload

[Credit](credit.md) has replaced this window.

## Problem

`overload.toml` offers 15 million transfers/s for two seconds. The cluster could commit about 1.5 million, and instead fell
to 13,000/s with 40,000 requests waiting. Six separate machines that were offered more than their network carried did the
same: the last 400 requests took ten seconds.

Each of 120 clients had a window of 8 MiB, three times the primary's pipeline and queue in all. A rejected request makes
the rest of its window useless, but that is still transmitted and queued, and causes further rejections. The waits then
exceed the retry timeout, which resends more, and the backoff reaches a second.

## Options

| Option | Verdict |
|---|---|
| The primary stops reading, and QUIC's flow control holds the clients | Not built. Status queries would wait behind the requests, without end when the cluster has no quorum. The waits would still exceed the retry timeout. |
| The primary assigns each session a window | Not built. It comes too late for the first burst, and does not see a queue in the network. |
| The client sizes its window by queueing delay | Chosen. It starts at 512 KiB, halves when an answer took 40 ms longer than the fastest, and grows while it limits the client. |

## Result

One run each of `overload.toml --max-duration-s 20` with 2 and 4 million accounts, on 20 cores that builds kept busy. The
second also has a faster ledger, which explains the higher peak but not the steadiness.

| | Transfers/s in successive 5 s after the burst | Throughput ratio | Longest gap | Worst latency |
|---|---|---|---|---|
| Fixed window | 718,000; 14,000; 248,000; 1,099,000; 245,000 | 0.43 | 872 ms | 29.9 s |
| By delay | 1,486,000; 1,658,000 | 1.00 | 100 ms | 10.5 s |

The cost: a single client needs four round trips to reach 8 MiB. More than 600 clients that all start with full windows
still overflow the queue once, and the rejection then shrinks each window to what was admitted.

At first the fastest answer was never forgotten, so a lasting increase of 40 ms, such as a failover to a distant zone,
held the window at its minimum. After 5 s there, the fastest answer of those 5 s becomes the base. The runs above
predate this.
