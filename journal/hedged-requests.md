# Hedged requests and ratings of entry points

**This design was built and measured, but its code is lost, and is in no commit of this repository.** It solved `intermittent_backup`, but it made three scenarios worse, and perhaps a fourth.
[Ratings by the replicas](degraded-replicas.md) now give that gain without any traffic or timer in the clients.

## Problem

A quorum hides a slow disk, but nothing hides a slow entry point. In `intermittent_backup`, one backup stops for 30 ms of every 150, and the p99 is 32 ms.
Its clients never leave, because every estimate of distance is a minimum.

## Design

- A request that has taken twice the usual time of its size also goes through the spare, which treats it like a retry. A budget limits that to a twentieth of the traffic, and a loaded spare refuses.
- For a request of 4 KiB or more, the spare is first only asked for the reply. It gets the body if the entry point does not answer a probe.
- A client whose entry point stays silent uses the spare until it hears from the entry point.
- About one probe per second rates the entry point. Clients leave it if the 90th percentile of 20 round trips is 5 ms above twice that of their next choice, for a hold time that doubles.

The first form sent every late body again. A client of an entry point with slow links then sent faster than those links drained, and other clients waited for 2.8 to 8.7 s of 20 instead of 1.
It also left the backups waiting for a paused entry point's body when the spare was the primary, which found the request in its log and sent nothing.

## Results

These ran on a dedicated 32-vCPU machine with at most a million accounts, in shortened runs, with switches in one binary. Times are in ms. Steal was at most 0.4 cores unless stated.

| Scenario and figure | Without | With |
|---|---|---|
| `intermittent_backup`, p99 | 32.5 | **7.1, 6.8** |
| `dead_entry_point`, maximum | 20.7 | 99.8, 107.0, 24.3 |
| `loss_30`, p50 / p99 | 17.6 / 57 | 20.4 / 85 |
| The same with 4 to 5 cores of steal | 28.0 / 89 | 31.2 / 147 |
| `link_saturation`, p99 and view changes | 4,686 and 0 | 5,153 and **1** |
| `single_transfers`, p50 / p99, and the clients' cores | 11 / 131, and 9.2 | 184 / 1,812, and 10.1 |

The runs of `loss_30` and `link_saturation` without it also lacked the three mechanisms of `request-route.md`, so they do not separate the two changes.
Those mechanisms should be idle there, because an entry point declines copies after a slow commit, and later runs with them and without hedging agree: `loss_30` had 19.0 / 58 and `link_saturation` no view change.

In these two runs, the variants alternated every 400 ms:

| p50 / p90 / p99 | `mission`, about 350 batches each | Ten transfers per request, about 7,600 each |
|---|---|---|
| One entry point | 5.59 / 6.48 / 7.3 | 4.91 / 5.69 / 6.9 |
| Hedged when late | 5.56 / 6.42 / 8.0 | 4.94 / 5.68 / 6.8 |
| Always through two replicas | 6.10 / 7.13 / 8.7 | 5.00 / 6.02 / 7.4 |
| Small requests also directly to the primary | | 5.09 / 6.52 / 7.4 |

Neither alternative gains anything. A direct request saves no crossing between zones.

## What stands in the way

None of these explanations is measured yet.

- A probe that is lost, or queued on a saturated link, looks like silence. The client then moves and resends, exactly when that costs most.
- Each request now wakes the client's timer task, which a process with 10,000 clients cannot afford. One timer for all of them would avoid that.
- The cause of the 100 ms in `dead_entry_point` is unknown, and one run without hedging does not show that hedging causes it. The notice of a crash already moves the clients of a killed process.

Ratings alone give `intermittent_backup` a p99 of 7.6 ms, and `dead_entry_point` has a maximum of 13.5 ms without hedging. What hedging would still shorten is the wait for an entry point
that falls silent without a crash notice, which is the suspicion timeout of 60 ms.

## What replaced it

The primary decides which requests are late, because only it sees a continuous stream from every replica. A client cannot tell a silent entry point from a stall of the whole cluster, in which all clients would hedge at once.

| Option | Wait of a silent entry point's client | Assessment |
|---|---|---|
| The suspicion timeout | 58.5 ms in a script | |
| Exclude a replica that lags and is silent, after half of that timeout (`bb339000`) | 35.2 ms in that script | The timeout is fixed, and a false exclusion lasts for seconds. |
| Backups answer an active primary at every tick | Not built | It adds a third to the heartbeats of a group with a low load. |
| **Suspend a replica whose heartbeat is awaited, after the timeout of an active peer** | **20, 28 and 32 ms** in `silent_entry_point` | Used. |

A suspension ends with the next heartbeat, and raises that replica's timeout, so a starved process or loss cause one and not a series. A script at 30% loss allows ten in 10 s. None happens under overload.
The run had 14 shared cores of a dedicated machine. `single_transfers` has not run with it.

**Not covered.** If no other request commits, the wait is still the suspicion timeout. If only the link between a client and its entry point fails, it is the client's retry timeout.
