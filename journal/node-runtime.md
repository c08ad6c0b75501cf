# A node that owns the threads and connections

## Problem

An idle replica had 13 threads, 3 ports and 15 descriptors, and took 3% of a core. Three processes with 100 replicas each had 1,300 threads and took 2.1 to 2.4 idle cores each,
and with 300 they served 41 of 100 requests/s. A service with a log for each tenant needs thousands. A single large cluster must lose nothing for it, and there must be one runtime.
[Groups in a deployment](deployment-design.md) describes what is to be built on top.

## Workers

Eight workers of a replica were loops on threads of their own. They block on the disk, in pacers and in the application's code.

| Option | Verdict |
|---|---|
| Tasks on tokio, with `spawn_blocking` for each disk call | Not built. It adds two wake-ups to each sync, and the pool has no classes of threads. |
| A struct with a `run_turn` method for each worker | Not built. Every loop and its local state would have been rewritten. |
| Threads that end when idle and restart | Not built. A thousand groups with one request per second would each keep their threads. |
| The same loops as async functions, on a scheduler whose threads may block (**chosen**) | Only the lines that wait for a command changed. |

There is one scheduler for each role, so thread names, classes and core placement are unchanged. It never has more threads than tasks, and the thread that has polled a task sleeps
until that task's deadline. A sole group therefore has the threads and wake-ups that it had before, with no timer thread. With many groups, a spare thread takes over once the running
tasks have exceeded a stall timeout of 10 to 200 ms. The pools for parallel work belong to the node, with a limit for each group.

The first version shared a pool by its name. The five lanes of the history have one name and one thread each, so a hung archive lane would have blocked the others. No test showed it.
A pool is now identified by its index within the group too.

## Connections

| Decision | Alternative |
|---|---|
| Four event loops, each with its own connection to every node. A group's id selects the same loop everywhere. | One connection would add a handoff between threads to every message. One loop would limit a node to one core of protocol. |
| A client's connection belongs to the group in its hello. | Sharing it needs changes to every client. With this, all clients work unchanged, at the price of one connection for each group and node. |
| A group is added to the transport only after its directory is open, and removed when its protocol ends. | Its queued messages would otherwise hold the credit of a shared connection. |
| A replica has the id of its node, and the certificates are those of a cluster. | A table from replica to node is needed beyond 15 nodes. |

quinn's queue of 4 KiB for datagrams holds the heartbeats of only a few groups, so a node has 512 KiB.

## Idle groups

Four workers polled 10 to 20 times a second, and the protocol had a step every 20 ms. A group with fewer than 32 ops in a second and no view change is *quiet*: its workers poll every 2 s,
and its timers are rounded up to 10 ms slots. The slots alone lowered the wake-ups of the event loops from 3,200/s to 1,400/s, and a node from 0.34–0.43 to 0.26–0.28 cores
(100 groups, a development build, a loaded machine, and the allocator changed too).

The guess that a group is idle 15 s after a request was wrong. With a suspicion timeout of 1.5 s, its primary sends a heartbeat at every tick for 24 s, and ticks stay regular after that. A count at 30 s showed 14 steps
and 4 sent heartbeats per second and group. With mimalloc the 100 groups took 195 MiB, of which 114 were huge pages, against 55 MiB with glibc's allocator.

## Failure detection

Groups on slow timers paused for 1.5 s after a node was killed, and 1,000 of them for 2.1 s. A node now counts the packets of each peer, and sends a PING every 20 ms. After four silent probes it
reports the peer to its groups as a crash notice does, which the simulator also delivers falsely. That needs no message of its own, and any traffic counts as a heartbeat.

At most 128 elections run at a time. Each node tells its groups in the order of their ids, because nodes that chose different ones would wait for each other.
With 100 groups, all served again 151 ms after a kill instead of 1.5 s, in one run of a development build on a loaded machine. The detector, and the limit by itself, were not measured with 1,000.

## Results

All runs are on a dedicated 32-vCPU machine, and were verified. They are of the commit that added `Node`, before the failure detector.

`mission.toml` ran for 18 s with its data in memory, alternately with `f7eeb88e`. The candidate also had the stage timestamps, which were added in between. Steal was at most 0.008 cores.

| | Before | After |
|---|---|---|
| p50 (ms) | 5.77, 5.78, 5.68 | 5.95, 6.14, 5.70 |
| p99 (ms) | 9.00, 8.86, 9.31 | 8.63, 9.78, 9.56 |
| Cores of the six replicas | 1.78, 1.53, 1.43 | 1.52, 1.59, 1.45 |

The median of the p50 is **3.1% higher**, against a limit of 3%. The ranges overlap, so three pairs neither show a loss nor exclude one of that size.

The example `many_groups` ran once for each column. Its three nodes shared one disk. The figures are per node, unless they are totals.

| Groups | 1 | 48 | 100 | 1,000 | Goal for 1,000 |
|---|---|---|---|---|---|
| Cores in the 15 s after a request to each group | | 0.12–0.15 | 0.20–0.22 | 0.78–0.85 | |
| Cores after 30 s | | | 0.15–0.18 | 0.78–0.85 | 0.4, **missed** |
| Threads | | | 55–60 | 64–66 | 100 |
| Descriptors | | | 624 | 6,024 | 1,024, **missed** |
| Memory (MiB) | | | 55 | 289–293 | 195, **missed** |
| Disk (MiB) | | | 1,406 | 14,023 | 2,000, **missed** |
| Total records/s, one in flight for each group | 684 | 1,768 | 4,178 | 5,186 | 4,000 |
| Total records/s, 16,384 in flight by Zipf's law | 1,183,000 | 368,000 | 620,000 | 75,000 | With 48 as with one, **missed** |
| Time to open all groups again (s) | | 0.7 | 0.9 | 18.8 | |

The runs with 1 and 48 groups overlapped, and the host withheld processors during them. One more group costs 270 KiB, six descriptors and 14 MiB, of which 12 are its reserve.
Throughput follows the disk's syncs: each commit of a rarely used group takes as many as a full batch of a busy one.

Opening a group examined every restart record of the machine, which is quadratic. A node now does that once. The time was not measured again with 1,000 groups.
