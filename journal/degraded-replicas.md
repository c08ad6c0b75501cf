# Rating replicas by the tail of their round trips

**Problem.** Every estimate of distance was a minimum. Clients stayed for 780 s on a backup whose link added 20 ms, a primary with that delay during 80% of the time was never
replaced, and `intermittent_backup` had a p99 of 32 ms, because a pause of 30 ms is below every timeout.

## Who measures

| Option | Assessment |
|---|---|
| Each client probes its entry point, as in [the design with hedging](hedged-requests.md) | It costs a timer and a probe per second for each client, and does nothing for the primary. New clients choose the bad replica again. |
| The primary rates the round trips of each backup | It misses pauses: a paused backup sends nothing, and after the pause it echoes the latest heartbeat, whose round trip is short. |
| **Each replica rates its own round trips against those that its peers announce** | Used. The heartbeats that wait in a paused replica's socket each give it a late sample, so pauses and links need one rule. Clients need no change, because they already follow the primary's recommendation. |

## The rule

- The figure is the round trip to the nearest replication quorum. A maximum or a mean over the peers would let one bad machine taint all others.
- It is compared with the lowest minimum of the replica's zone. Its own minimum would adopt a constant delay after 32 s, and the clients would return.
- It must exceed twice the median of the other replicas by 5 ms, so a noisy host or network that affects all of them degrades none.
- A score needs 3 s of net excess, and as long again to clear. The existing hold times and the limit of a minority apply to the exclusion as before.
- A primary's own work can cause its delays. It therefore does not count them while its window is full, its entries take far longer than its heartbeats, or an entry point has a backlog, and each handover
  within a minute of the last multiplies the next one's delay by eight.

My first version ignored the samples of a primary with 16 KiB in transit, as the distances do. A delay of 20 ms keeps that much in transit at any real load, so that primary would never have yielded.

## Not covered

- A replica that is alone in its zone has no peer to show that a constant delay is a fault.
- Loss does not count. The transport sends heartbeats up to three times on a lossy path, so the protocol sees almost none. The metrics have each link's loss.
- A slow disk or executor is rated as before, by its lag of 60 ms.

## Results

`intermittent_backup` had a p99 of 7.6 ms and a maximum of 38 ms, in one full run on a dedicated 32-vCPU machine without steal. The 32.5 ms before it are from an earlier run, so the two
were not alternated. `loss_30`, `link_saturation` and `flapping_backup` had no view change in one shortened run each.

## Starved replicas

[On six machines](six-machines.md#the-aftermath-of-a-power-loss), a primary whose host took half of its processor time stayed for 8 s, and clients waited for 7 s.

| Option | Assessment |
|---|---|
| Count a primary's round trips during a backlog too | An overloaded cluster would pass the primary around, which is why they do not count. |
| The time that threads wait for a core | A primary has more work, so that follows the role too. |
| **Steal time** | Used. It is the host's doing. Above half of the busy time, a replica is degraded after 1 s instead of 3 s. In those runs, the waits of several seconds began above that ratio. |

If most replicas are degraded, none is excluded for it. The first version kept out whichever three had announced it first. A node with many groups does not use the rule, because all of its primaries would hand over at once.

The limit of a minority also counted replicas that were catching up after a restart. A returning zone was therefore worse than a dead one: no slow entry point could be excluded until it lagged by the health timeout.
That is the inferred cause of a wait of 809 ms in `failover_crash` with 40 million accounts, in which an entry point waited for its checkpoint and was not excluded. Such replicas now count as down. Only a script tests that.
