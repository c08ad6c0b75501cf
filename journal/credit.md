# Admission by credit

## Problem

1,500 clients each appended 250 kB at once, over links of 100 Mbit/s. The links need 32 s for that, but only 81 to 150 appends finished
in 60 s, while the clients sent 7 to 13 GB. Every limit acted after a body had crossed the link. Each client's window allowed one request,
so 375 MB entered queues of 0.75 MB. The transport then discarded the stalled bodies, probes waited behind them, and clients moved and resent.

The client's window had a second fault. It halved when an answer took 40 ms longer than the fastest one, so a commit path that grew by 100 ms
after the loss of a zone held it at its minimum for 5 s.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who decides? | The entry point | A budget in the `Connector` does nothing for separate processes. |
| How much is admitted? | 1 MiB, plus what was applied in the last 100 ms and two round trips | A prototype granted a fixed 512 KiB within the window to the primary. That ignores slow disks and state machines. Any limit that subtracts a base latency has the second fault above. |
| How does an idle client avoid a round trip? | A window from a bounded pool, revoked under congestion | A first request without credit is the original burst. A share by the number of connections gives nothing beside 100,000 idle ones. |
| Bytes or a window? | A window for what needs no grant, and grants that are used at once | Cumulative credit as in QUIC cannot be revoked, and one lost message shifts it for ever. |
| Where does the window travel? | In a message of its own, when it changes | Replies are built on the apply thread, which knows no credit. |
| Dead clients | A waiting client repeats its request, and a grant counts against the rate for only 200 ms | The prototype counted a grant for 1 s, so 500 dead clients would block the others for minutes. |
| Small requests | 32 KiB per client without a grant | With 4 KiB, the 400 clients of `backlog_view_change` could not have 50,000 ops in flight. |

Requests without credit can keep an entry point above its limit for ever. So a grant is also due whenever twice the size of the last one has been applied.

The client keeps a window for its own link: what was answered in the last second. The rules on delay, on its base and on timeouts are deleted, and so is the
entry point's separate estimate of a backlog. The transport's stall timer stays, because it frees the memory of a client that died inside a message.

## Results

One run each, on a host with a load average of 60 to 90.

| 1,500 × 250 kB at 100 Mbit/s | Before | Prototype | Now |
|---|---|---|---|
| Completed | 81 to 150 in 60 s | All in 57 to 74 s | All in 73 s |
| Messages discarded as stalled | 3,386 to 5,116 | 0 | 0 |
| Another client's small appends | 4 to 13 | 69 to 85 | 80 |

## Wrong guess

The least that is admitted was first `client_pipeline_bytes`. On the simulator's links of 0.5 MB/s that is 2 s of requests, so no entry point counted as
congested, the primary excluded one after another, and clients resent 1.5 copies (seed 49). It is now two ranges, like the other windows.
