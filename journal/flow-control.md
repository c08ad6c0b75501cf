# Congestion collapse and flow control

## Problem

In `link_overload.toml`, the primary's 500 Mbit/s carried almost nothing that committed: 0 to 116,000 transfers/s in most
intervals after the burst, gaps of 2.8 s, and no recovery. A temporary counter in the host gave the bytes that the primary queued per second:

| Kind | Before the burst (MB/s) | In the collapse (MB/s) |
|---|---|---|
| New entries, five copies | 25 | 0 to 55 |
| Requested entries, on the same lane | 0 | 40 to 400 |
| Retries that clients sent, which were forwarded five times while they arrived | 0 | up to 7 received |

A range of 512 KiB takes 42 ms at a fifth of that link. A backup took 30 ms without an entry for a loss, and asked the primary, whose
answer queued behind the original. That request timed out after 30 to 60 ms, and each new one queued the whole backlog again.

## Options

| Option | Verdict |
|---|---|
| Longer or adaptive timeouts | They existed, up to 16 times. Any timeout is too short for some queue. |
| The transport reports its queues to the core | Not built. It cannot see a queue at the receiver, and the simulator would not test it. |
| Limit the uncommitted bytes | Not built. A stalled disk would then stop links that are free. |
| A fence on the lane of the entries, and a window of bytes that a quorum has not received | Chosen. 350,000/s while saturated, a gap of 78 ms and a recovery in 7 s, scaled down to 45 s on a busy machine. |

The two parts were not measured separately on real processes. In the simulator, removing the window alone only lengthens the queues, and
fetching on a timeout alone adds duplicates.

## What failed on the way

- **Skipping a backup by its lag.** It then had to overtake the live log on the bulk connection, which yields to everything. On a busy host two
  backups stayed behind for 10 and 20 s after the overload. A backup is now skipped only while its *link* trails, which `streamed_op` shows.
- **A returning backup fetched its whole gap from the primary,** because it heard that first. The simulator showed two thirds of the goodput with three
  replicas. The transfer now moves as soon as a backup can serve it.
- **Clients' retries** of requests that still waited more than doubled what the primary received at 100 Mbit/s (5.4 against 2.2 MB/s).
- **A handover for distance** came 35 s into a run on six machines at 100 Mbit/s. Every sample of the last 32 s had waited in the primary's own queue.
  One run at 1,500,000/s without a cap had no handover even before the fix, so this may not be the only cause of view changes under load.

## Entry points

With every replica as an entry point, the collapse returned on six machines at 100 Mbit/s in both directions, after 20 times the load for 2 s.
Entry points that fell 30 ms behind were excluded. Their clients moved, reset their windows to 512 KiB and resent them, which filled the next
replica's link. Probes overtook the queue, so timeouts resent bodies too.

| One run each | Transfers/s in the 40 s after the burst | Longest gap | p99 |
|---|---|---|---|
| Before | 0 to 126,000, mostly under 60,000 | 2,414 ms | 82 s |
| Backlogs are reported, a timeout shrinks the window, and a move keeps it | 65,000 for 7 s, then 190,000 | 526 ms | 26 s |

The second run never resent a large request on a timeout. The final rule resends one unless the entry point reports a backlog, and was checked in the simulator.

## Not done

- The first 7 s. Each of 120 connections keeps at least 16 KiB in flight, which alone is 160 ms of such a link, and replication yields to that
  delay. That explanation is from reading the controller. A smaller first window would shorten the dip, and cost a round trip for two large batches.
- A backup that is skipped still receives the bodies that entry points had queued for it. The simulator shows up to a quarter more bytes.
- Chunks have no fence. Their timeout grows instead.
