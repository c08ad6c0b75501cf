# Loss recovery and congestion control

## Problem
At 30% packet loss Cubic collapses, and with a fixed window one 512 KiB hop took 25 ms at p50 and 58
to 69 ms at p99. QUIC's probe timeout doubles, so a healed link stays idle for about as long as it
was down. A fixed window floods a narrow link.

## Recovery
Reconnecting after a short silence was rejected: it cannot tell an outage from loss or a descheduled
peer, and it discards the queues. Instead a prober sends PINGs at a capped interval while data is
unacknowledged; one ACK resets quinn's backoff and triggers retransmission. quinn sends neither a
PING nor an ACK while its window is full, so our controller reports an unlimited window for one
packet. Heartbeats use the same bypass. Restarts are proven by stateless resets, with a key derived
from the replica's private key.

Resending a saved Initial packet would be cheaper than dialing with PINGs, but its ACK after an
outage would yield an RTT sample as long as the outage, so it was not built.

| 2 ms round trip, three runs | p50 | p99 or maximum |
|---|---|---|
| 512 KiB one way, no loss | 2.4 to 3.1 ms | 3.5 to 5.7 |
| The same, 1% loss | 5.4 to 6.1 | 6.9 to 12.1 |
| The same, 30% loss | 12.0 to 13.2 | 18.5 to 21.7 |
| 64 bytes, 30% loss | 1.5 to 1.8 | 9.5 to 27.6 |
| First message after a 300 ms outage with a full window | 3 to 9 | 11 |
| After a silent restart | 16 to 21 | 25 |
| After a 6.7 s outage (one sample per run) | 17 to 24 | |

The runs span the changes below, and the machine was loaded. Early probes and duplicated batches
were measured only together. The earlier figures for a fixed window come from another benchmark.

## Congestion control
The controller reduces its window on a standing queue: 12 late ACKs at least 0.5 ms apart. A simple
RTT threshold would fire whenever the peer is descheduled, but those ACKs arrive together.

| Saturated link | Goodput | Dropped by its queue | Heartbeat p99 |
|---|---|---|---|
| 12.5 MB/s, 200 ms queue | 11.9 MB/s | 0% | 6.8 ms |
| 12.5 MB/s, 2 ms queue, backing off only above 50% loss | 11.4 | 48% | 5.9 |
| The same, with a 1 ms target while losing packets with a full window | 11.7 | 25% | 3.6 |
| 125 MB/s, 200 ms queue, Bulk | 119 | 0% | 6.8 |

The first version settled just below its own loss threshold on the short queue. The second is
better and still wasteful there. Reading quinn's pacer showed that it follows the smoothed RTT, which
one pause inflates for dozens of ACKs, so pacing now applies only within a second of a reduction.

The window is capped at 4 MiB because quinn closes a connection whose stream has over 1,024 gaps.
That limits one lane to 4 MiB per round trip.

`congestion-control.md` compares this controller with Cubic and BBR, and describes its successor.
