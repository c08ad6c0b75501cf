# A shorter route for a full batch

## Problem

`mission` had a median of 6.4 ms, against about 4.3 ms that this hardware allows. Timestamps at each stage showed three waits that no rule requires:

- The primary had a remote client's copy at 2.1 ms, but ordered it at 2.5 ms. The checksum came from the entry point, which first had to receive the whole body.
- For a client in the primary's zone, the body reached a second zone at 3.3 ms, after a whole reception by the entry point. Those clients were the slowest.
- Six replicas wrote the same 376 kB to one disk at once, although three commit it.

## Announcement

| Option | Verdict |
|---|---|
| The primary orders a copy without any word from the entry point | If the entry point is dead, the backups wait for its bodies until it is suspected, and so does every other client. Not built. |
| The announcement takes the request's position in the entry point's stream, as in the prototype | A client that dies after it blocks the entry point's other clients until a timeout. Every queue needs an item without a body. |
| **The announcement causes an early duplicate** | Chosen. The request follows the unchanged path, and the session's deduplication removes it. Nothing waits for an announcement. |

One cost remains. If a client dies between its copy and its request, the backups have a header whose body never comes. They fetch it after about 16 ms,
and the entry point then declines copies for a period that doubles.

The transport gives each connection a whole quantum, so the request would have followed its announcement before the copies. It now flushes an announcement at once.

## The second copy

A client in the primary's zone sends it to its spare, which is in another zone and already connected. A backup needs no fallback of its own, contrary to
my guess in `critical-path.md`: a late copy is a late body, which the backup fetches and reports in its heartbeats.

## Deferred write

**It helps only replicas that share a disk**, as they do in the benchmark. With a disk for each replica, it gains nothing.

The prototype let only three replicas write at once, so a slow one among them cost the whole delay. Here two whole zones write at once, and any three of those four commit.
The median is the same, and the tail is shorter. The delay is in the protocol and not in the log's writer, so the simulator covers it.

## Narrow links

The first form failed `longest_backlog_spreads_over_drained_entry_points_without_resends_and_its_clients_return`, with 250 of 260 requests answered. With copies, headers
overtake the bodies that wait on the entry point's link of 100 Mbit/s. These are the ranges over six or eight seeds:

| Variant | Bodies that a backup gave up on | Answered after 2.5 s | After 13 s |
|---|---|---|---|
| No copies | 0 | | 260 |
| Copies until the entry point reports a backlog | 14 to 67 | 38 in one seed | 250 to 260 |
| Copies until it holds 1 MiB | 12 to 60 | 54 to 105 | 255 to 260 |
| **Copies only after a large request has committed fast** | 0 | 108 to 113 | 260 |

A limit on the load reacts too late, because the first burst does the damage. The entry point now needs evidence that its links are fast.

The client's own link is measured by the time from the announcement to the request. Copies gain only if one transfer is shorter than a round trip between zones.
After each consecutive report of a slower one, the client sends about twice as many requests without copies, up to 1,022.

## Results

`mission` ran three times for 110 s with 40 million accounts on a dedicated 32-vCPU machine with one disk. Variants alternated every 400 ms, and each has 700 to 750 batches.
Steal was at most 0.03 cores, and all runs were verified. Times are in ms, and a p99 rests on seven batches.

| Variant | p50 | p90 | p99 | Primary's zone, p50 | Other zones, p50 |
|---|---|---|---|---|---|
| Before | 6.42 | 7.37 | 9.5 | 6.71 | 6.25 |
| Announcement | 6.25 | 7.31 | 10.8 | 6.57 | 6.11 |
| Second copy | 6.32 | 7.34 | 10.7 | 6.40 | 6.28 |
| Deferred write | 6.28 | 7.35 | 10.8 | 6.60 | 6.11 |
| Announcement and second copy | 6.11 | 7.08 | 9.5 | 5.95 | 6.19 |
| **All three** | **5.85** | **6.69** | **8.0** | 5.77 | 5.91 |
| All three, with the primary's copy before the second one | 5.93 | 6.85 | 9.5 | 5.83 | 5.97 |
| All three, with only three replicas that write at once | 5.81 | 7.01 | 9.1 | 5.64 | 5.94 |

By run, the medians were 6.54, 6.40 and 6.24 before, and 5.87, 5.84 and 5.83 with all three. The p99 was 10.7, 8.1 and 8.0, against 8.0, 8.0 and 7.8.
A deferred write needs a copy, so by itself it applies only to the other zones' requests. These runs preceded the rule about fast links.

The median of a remote client's batch now consists of these steps:

| Until | ms |
|---|---|
| The client sends | 0.10 |
| The primary has received and ordered the copy | 2.12 |
| The entry point's zone has the header | 3.50 |
| Both of its replicas have synced | 4.94 |
| The entry point has a quorum, and begins to apply | 5.48 |
| The client has the reply | 5.91 |

**5.0 ms is not reached.** The two crossings take 2 ms, sending the body 1 ms, and the two ordered writes of two replicas on one disk 1.4 ms.
