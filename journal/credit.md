# Admission by credit

[Deadlines](deadlines.md) and [fair shares](fair-admission.md) have since replaced the order of arrival.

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

## Using all links

Six replicas with uplinks of 100 Mbit/s and a backlog at each still used only three quarters of those links. The primary confirmed its own clients' requests
when it appended them, before it had sent them. Up to 1 MiB of their bodies then waited on its link, and every other entry point's headers waited behind that.

| Simulated, requests of 32 kB | Answered in 2 s, of the 937 that the links carry |
|---|---|
| Credit alone | 702 |
| Also: the primary's own requests count until a quorum has them, and a backup waits for a body while others arrive from its entry point | 908 |

The two changes were not measured separately. The first version applied the smaller window always, which stopped a primary with ranges of one entry short of a
backlog of 100 requests. It now applies only once the primary has sent a header without its body.

A prototype also spread the clients of an excluded entry point over all zones. That adds a round trip between zones to their requests without any overload, so it is
not adopted. Backlogged entry points are no longer excluded, which removes the usual cause.

On real processes, with 32 cores and one run each:

| Run | Result |
|---|---|
| `sustained_overload_links` for 20 s | 341,000 of the 400,000 transfers/s that the links carry, with no view change, no state transfer and 1.4 GiB |
| 450,000 transfers/s for 8 s on the same links, while the host withheld 4 cores on average | 186,000 transfers/s. The code before credit had 214,000 on another occasion, so this shows no gain. |
| `sustained_overload_processor` for 25 s, with six replicas on one disk | It still drained at 1,250,000 transfers/s when it was stopped after 120 s. Whether the disk or the credit limited it is not known. |
| The 1,500 appends above | All in 57 s |
| The loss of a zone makes the commit path 100 ms longer | All of 150 batches/s complete |
