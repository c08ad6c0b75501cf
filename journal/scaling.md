# From 6 to 48 nodes

**Question.** One machine has 32 cores and one disk, so it cannot show whether a deployment's capacity grows with its machines. With two cores and a disk for each node,
and 16 ledgers of uneven popularity for each node, do 48 nodes sustain 6.4 times the verified throughput of 6? What is the limit if not, and does the large deployment
keep its rate while it loses a zone and gains a node?

**Answer: the acknowledged throughput grows 6.7 to 7.5 times, but the sustained throughput does not reach 6.4 times.** At the same offered rate for each node, 48 nodes acknowledged that multiple of what six did, in four runs on three sets of machines.
The busiest groups then fell behind, by a minute in three of the runs. The best run sustained 6,350,000 transfers/s against at least 1,020,000, which is at most 6.2 times, and the others did not sustain their warm-up.
The deployment keeps its rate without a zone, and loses 8% of it for 10 s when the zone returns.
[Two causes of the backlog](#why-a-busy-group-fell-behind) have since been found and fixed.

## Method

`fernhollow bench` ran [`groups.toml`](../scenarios/groups.toml) with `load` faults as a staircase, in steps of 8 or 10 s, after a warm-up in which the catalog balanced. A step is *sustained* if it and all earlier ones acknowledged 98% of their scheduled transfers.
Each node had 2 virtual cores, 8 GiB and its own disk. There was one client machine of 6 cores for every six nodes, which used under 2. The network was made of tunnels with an MTU of 9,000 and a round trip of at least 2 ms, whose
processor time the nodes pay. The baseline ran on the same 48 machines, as eight simultaneous deployments of six nodes and 96 groups. Builds had no link-time optimization. Every run in the tables was verified.

The groups' exponent is 0.7, and that of the accounts is 1. With 1 for the groups, the busiest of 768 would have 14% of the load, and 48 nodes could reach at most 3.6 times the rate of six, because one group is limited by one node.

## Runs

Rates are in thousands of transfers/s. The baseline is the mean of the eight deployments.

| Machines and build | Offered to 6 / 48 nodes | Acknowledged by 6 | By 48 | Ratio | p50 of 6 / 48 (ms) | p99 of 6 / 48 (ms) |
|---|---|---|---|---|---|---|
| First set, with balancing | 603 / 4,868 | 599 | 4,844 | 8.1 | 20 / 23 | 87 / 190 |
| | 713 / 6,410 | 715 | 6,354 | | 24 / 42 | 125 / 812 |
| | 1,040 / 7,939 | 1,021 | 7,659 | 7.5 | 43 / 79 | 595 / 6,121 |
| | – / 9,618 | | 9,143 | | – / 130 | – / 6,597 |
| Second set, slower, with less memory for each ledger | 828 / 6,437 | 816 | 6,063 | 7.4 | 84 / 113 | 543 / 50,020 |
| | 1,429 / 11,258 | 1,234 | 8,305 | 6.7 | 440 / 1,398 | 8,075 / 60,457 |
| The same, with fewer probes and a scattered placement | 769 / 6,365 | 756 | 5,710 | 7.6 | 68 / 261 | 754 / 67,142 |
| | 1,215 / 9,679 | 1,148 | 7,673 | 6.7 | 217 / 569 | 6,358 / 40,059 |
| Third set, the last build, warmed up at 1,600,000/s | 819 / 6,459 | 804 | 5,832 | 7.3 | 72 / 206 | 1,665 / 55,214 |
| | 1,200 / 9,589 | 1,094 | 7,516 | 6.9 | 218 / 1,059 | 7,708 / 54,526 |

The latencies are those of the median second. In the three later runs, the 48 nodes did not sustain even the warm-up: the busiest groups fell a minute behind, and their clients refused 11,289, 36,932 and 26,301 requests for lack of memory, so `bench` failed.
The second set lacked AVX-512, and in the third a tenth of the nodes lost 0.5 to 1 core to steal time. The builds differ too, and no run separates the two causes, so **a regression after the first run is not excluded.**
The first build was `f8a10a77` with the harness, the balancer and the catalog of `7848c18a`, and so preceded result digests. The small deployments of the first set were not offered more than 1,040,000/s in a run that finished.

## Where the time goes

These are the cores of a node, as means over the 48 nodes of the first set. The tunnels and the kernel are what the machine used outside the node's process.

| Offered to 48 nodes | 3,200,000/s | 6,400,000/s | 9,600,000/s |
|---|---|---|---|
| Protocol and transport between nodes | 0.41 | 0.39 | 0.34 |
| Log writes and their maintenance | 0.20 | 0.26 | 0.27 |
| Apply and its preparation | 0.09 | 0.14 | 0.17 |
| Checkpoints | 0.01 | 0.06 | 0.11 |
| Connections of clients | 0.06 | 0.07 | 0.07 |
| Other threads, including the catalog | 0.12 | 0.11 | 0.16 |
| Tunnels and kernel | 0.50 | 0.52 | 0.51 |
| Steal time: mean, worst node | 0.15, 1.13 | 0.23, 1.11 | 0.24, 0.46 |
| Waiting for the disk | 0.03 | 0.02 | 0.01 |
| Idle | 0.41 | 0.18 | 0.10 |
| Busy cores of the median node, the 90th percentile and the busiest | 1.44, 1.55, 1.59 | 1.59, 1.66, 1.74 | 1.65, 1.71, 1.75 |
| Written and sent (MB/s) | 22, 8 | 36, 15 | 51, 22 |

The nodes are busy, and evenly so. Their disks were in use for a quarter of the time. Messages and syncs take over half of a node at any rate, because batching makes their number nearly constant. Apply and checkpoints alone would fill two cores at about 65,000,000/s,
so the deployment reaches a seventh of that limit. Over the whole run, the median group had a p99 of 0.4 s, the 90th percentile of 1.6 s, and the slowest of 8.6 s. The slowest were busy groups, and groups on the nodes with the most steal time.

## What limited it

1. **Memory.** With 48 ledgers of 50,000 accounts, a node took 3.8 GB before any real load. The kernel killed 14 of 48 nodes when the small deployments were offered up to 1,600,000/s, and one during the loss of the zone.
   Without huge pages, which each thread's heap used only in part, it took 2.1 GB. Returning free memory after 1 s left 3.6 GB. Small tables no longer commit 4 MiB ahead, which saved 0.65 GB, and ledgers share their caches. Sharing did not change the throughput of four
   deployments against four others. No node was killed afterwards, and the largest took 6.3 GB. A node still has no limit for the unsaved transfers of all its ledgers.
2. **The number of peers.** New groups share 16 sets of nodes, so a node has 2 peers. Balancing made that 11. Groups that were created before all nodes had started had 224 sets, and gave a node 16 to 21 peers.
   At the same load, a node sent about 3,600, 4,900 and 6,000 packets a second, because the messages of different groups share no packet unless they go to the same peer. A guess that probes caused this was mostly wrong. Bounding them gave no visible gain under load.
   After the load, a node with 21 peers then sent as many packets as one with 11 had before.
3. **A busy group on saturated nodes.** It gets about the same share as its neighbors, so it falls behind, and [the balancer](load-balancing.md#what-remains) does not see its demand. Its move then takes 20 to 40 s.
   Why it falls so far behind is not known. In the third set it did so at 74,000 transfers/s, on nodes with idle time and without a move or a view change. After the load it caught up at only 30,000 to 250,000/s, against about 500,000/s with the first build.
   The shared caches are one suspect, but on one machine such a group sustained 300,000/s with and without them. That test had no backlog.

## The loss of a zone, and an added node

The 16 nodes of a zone were cut off, and killed a few seconds later. A 49th node joined with `node add` during the outage, and the zone then restarted from its disks. Both runs were verified on all replicas, and no request failed.

| Build and offered rate | Outage | Acknowledged during it | After the restart | Transfers verified |
|---|---|---|---|---|
| First, 2,800,000/s | 28 s | All, but the busiest groups were already 20 s behind | At least 83%. The backlog was gone after 36 s. The kernel killed one node, which was restarted by hand. | 312,509,482 |
| Last, 2,400,000/s | 19 s | 99 to 101% in each 5 s, with a p99 of 0.3 to 1 s | 92% for 10 s, with a p99 of up to 7 s. The longest wait was 13 s. | 208,231,203 |

The return costs more than the loss, because the restarted nodes copy their logs while they take their primaries back. In the last run, the added node had 25 replicas at the end, of which 10 were not ready yet.

## 100 nodes

100 processes ran on the 48 machines, with 2,000 ledgers of 1,000 accounts. The catalog placed each group once, and creating and loading all of them took 56 s, against 10 s for 768 larger ones on 48 nodes. They were then offered 800,000 transfers/s for 30 s,
which saturated the machines. The first client process ended with 78 requests waiting, and no node exited. **That run is not verified:** the machines were given back 55 s into the verification, and seven of the eight processes had then shown no progress for about 20 s.
They probably waited for a lagging replica. The catalog's simulation also has 100 nodes, and [its limit](catalog.md#the-catalogs-limit) remains about 10,000 groups. That was not measured again with the loads in the heartbeats.

## Why a busy group fell behind

**The congestion controller took the delays of busy hosts for a queue.** Each period of ACKs that are over 5 ms late halves its window, and all of a group's bodies use one connection.

Three node processes did not show the backlog on loopback. After a pause of 12 to 15 s they caught up at 300,000 to 700,000 transfers/s, also on a disk and beside a member that was stopped for two thirds of the time.
It appeared behind a UDP relay that delayed each packet by 1 ms plus a random 0 to 8 ms, in order and without loss. Eight ledgers were offered 500,000 transfers/s for 15 s, 84% of that to the first, on a machine with a load average of 70 to 330. Each figure is one verified run.

| Build | Acknowledged (thousand transfers/s) | p99 (ms) |
|---|---|---|
| Before. After the load, the first run caught up at 49,000 to 126,000/s, as on the separate machines. | 322, 367 | 25,723, 17,318 |
| Before, with Cubic | 473 | 1,495 |
| A node's connections no longer get [equal shares of its uplink](saturated-uplinks.md), because they carry different groups | 461 | 1,619 |
| Five times the target delays, on all connections to a node | 495 | 144 |
| **Both** | 496, 496 | 166, 107 |

The controller's model has the same collapse on a link of 300 MB/s. It has no hosts, so these figures are exact:

| Target delay | MB/s with up to 4, 8, 16 and 32 ms of jitter in each direction | Queue of 1, 2 and 8 flows that saturate 100 Mbit/s (ms) |
|---|---|---|
| 5 ms, as in a cluster | 201, 12, 2.6, 1.3 | 4, 4, 56 |
| 15 ms | 300, 284, 28, 3.8 | 11, 12, 113 |
| **25 ms** | 300, 284, 171, 9.2 | 18, 19, 140 |
| 50 ms | 300, 284, 171, 82 | 36, 37, 179 |

So the change only moves the limit, and it lengthens the queue of a saturated link, which can cause a wrong suspicion of a node. A controller that measures the jitter was not built. A single cluster keeps 5 ms, and
[its starved replicas](six-machines.md) may well have the same collapse.

**Question.** The relay is a guess at what the tunnels of saturated machines do. Do 48 nodes now sustain 6.4 times the rate of six, and does the backlog return on the same machines with the previous targets?

**Answer: the backlog of a minute had a second cause, and is gone. 6.4 times is still not shown.** These runs used a fourth set of machines, in the order of the table. The previous targets were not run there, so the gain of the controller on separate machines is not measured.

| Run | Result |
|---|---|
| 48 nodes, with the new targets, from 4,000,000/s up | The busiest groups fell behind from the first second. A timeout ended the verification. |
| The same at a constant 4,000,000/s, with the status of those groups | **21 of the 24 busiest groups were on the same three nodes.** Those had no idle time, so the moves of the two busiest were unfinished after 30 s. |

The placement takes the 16 sets of nodes in turn, and each client process creates 16 groups at a time, the busiest first. So every batch began at the same set. Six nodes have two sets, which hid that.
Any user who creates groups in regular batches can meet it. The planner now shuffles the pending groups, and at most four of those 24 then shared a set. The earlier runs left no record of their placement, but had the same harness.
Groups that are created one at a time still take the sets in turn.

| Offered to 48 nodes, with both changes (thousand transfers/s) | 3,180 | 5,053 | 6,776 | 7,430 | 8,339 |
|---|---|---|---|---|---|
| Acknowledged | 3,188 | 5,017 | 6,618 | 7,284 | 8,097 |
| Share of the offer | 100% | 99.3% | 97.7% | 98.0% | 97.1% |
| p50 and p99 of the median second (ms) | 35, 1,202 | 55, 1,406 | 124, 2,247 | 187, 4,577 | 262, 5,089 |

| Offered to six nodes, before the shuffle: the mean of eight deployments, in two runs | 406 | 617 | 883 | 1,042 | 1,128 | 1,237 |
|---|---|---|---|---|---|---|
| Acknowledged | 406 | 612 | 874 | 1,025 | 1,120 | 1,229 |
| p50 and p99 (ms) | 19, 65 | 32, 105 | 69, 299 | 116, 515 | 94, 495 | 127, 811 |

All answers of these three runs were verified, 404,871,251 transfers in the large one. No request failed, and the longest wait was 7.5 s. The 48 nodes acknowledged 6.6 times the highest rate of six. **By the rule of 98%, they sustained only 4.1 times that rate,** because the third step
missed it by 0.3 points, and six nodes were not offered more than they could sustain.

What stands in the way is processor time. In the last two steps, a node had 0.03 idle cores: 0.65 in user code, 1.04 in the kernel, and 0.26 of steal time. The slowest groups were no longer the busiest (ranks 65, 348 and 60).
The run began 248 moves, and each gives its nodes more peers, and therefore more packets.
