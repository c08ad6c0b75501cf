# Idle groups sleep

## Problem

A node with 1,000 [idle groups](idle-groups.md) took 0.39 to 0.44 cores, 89% of it in the event loops, with a flat profile. Each replica had a round of heartbeats every second.
It also ticked three times a second, because any change of its measured distance counted as news, and news makes ticks regular for 48 s.

## Options

| Option | Verdict |
|---|---|
| Longer timers | Not built. Every retry derives from the suspicion timeout, so a lost packet would cost seconds. |
| No ticks at all, with a flag in the heartbeat | Not built. Disks would never be probed, and a replica that stops alone would never be noticed. |
| Sleeps that count as running time | Not built. Every timestamp of the failure detector and the health checks would have to move with them. |
| **A sleep is a planned pause** | Chosen. The protocol already tolerates pauses, which are no running time. It needs no message, because a replica that stays awake wakes its peers with each heartbeat. |

A sleep differs from a pause in four places. It lengthens no timeout, and does not count against a replica as a primary. It counts toward the continuous timestamps of log time, so ages include it. The health checks allow heartbeats that are two sleeps older.
A replica answers an idle peer's heartbeat at once if its own is half a second old, because probes otherwise keep shifting the replicas' phases apart.

**The price is a later report:** a sleeping group probes its disk every 100 s instead of 7.5 s. The simulator's health check allows for that in a cluster that sleeps. Only the scripts in `hazards/sleep.rs` enable sleep; the random seeds do not.

## Memory

heaptrack showed 26 KiB for each group in the comparison of replies, which result digests have since replaced, 24 in read buffers, 8 in the write buffer, 8 in the query pool's channels and 4 in another. Those are now freed or allocated on demand, and about 110 KiB remain.
The resident size did not follow, because glibc keeps free pages in the heaps of many threads. A node that takes under 0.4 cores now calls `malloc_trim` every 20 s, or the program's release hook.

## Scrubbing

A quiet group took a step of 256 KiB every 32 s. It now takes one every second, as a cluster does, within 16 MiB/s for the whole node, and pauses for 60 s after it has read its whole log.
The protocol's own scrubber, which reads entries and chunks, still has a rate for each group and none for the node. Its pause between passes is running time, so it lasts about 10 minutes in a sleeping group.

## Results

One run each with 1,000 groups, per node. The last column is from a dedicated machine, and the others from one with other load. The first was measured for 5 s, and the others for 60 s.

| | With the journal and fewer buffers | And sleep | And trimming, and a 2 s timeout for threads | Goal |
|---|---|---|---|---|
| Cores | 0.37–0.41 | 0.18–0.21 | 0.15–0.17 | 0.4 |
| Threads | 130–133 | 56–85 | 37–41 | 100 |
| Descriptors | 29 | 29 | 27 | 1,024 |
| Memory (MiB) | 249–252 | 235–239 | 186–190 | 195 |
| Disk (MiB) | 787 | 787 | 791 | 2,000 |

In the simulator, a link carried 373 heartbeats in 300 s before, and 55 with sleep. In the 48 s after a request to each group, a node still takes 0.6 cores.

## 10,000 groups

**This size is not reached.** Three nodes on a machine with other load had opened 9,726 groups each after 5 minutes, when the run was ended. A node then had 1.2 GiB of anonymous memory, which is 127 KiB for each group. Its idle processor time and a kill were not measured.

The start was quadratic. Half of its time was in `find_record_with_added_voters`, which listed the runtime directory for each group, and the three nodes had 30,000 restart records there. A node now lists it once into an index,
and scans its replicas only when their number has doubled. **The gain is not measured.** With 3,000 groups and a load average of up to 260, neither build finished the example in 80 s, and the new one did not even report that all groups served, which the old one did after 54 s.
With 1,000 groups and a load average of 170 to 300, all groups served 1 to 13 s after a kill, with either [target delay](scaling.md#why-a-busy-group-fell-behind). Why starved nodes can take that long was not traced.
By the figures for 1,000 groups, the appends after a kill would alone take 700 ms, against a limit of 500.
