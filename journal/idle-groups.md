# The cost of an idle group

## Problem

With 1,000 idle plain logs, [a node](node-runtime.md) took 0.8 cores, 6,024 descriptors, 290 MiB of memory and 14 GiB of disk. The goals are 0.4 cores, 1,024 descriptors, 200 KiB and 2 MiB for each.

## Descriptors

| Option | Verdict |
|---|---|
| Close a group's files when it is idle | Not built. The peak, when all groups are used, would still be six for each. |
| The node's lock in place of each directory's | Not built. No tool could then open a stopped group while its node runs. |
| Open files for each call, and let a mapping hold each lock (**chosen**) | No descriptor remains. A write has about five more system calls. Each call first compares the directory's identity, so a replaced directory is never written. |

## Disk

The reserve of 12 MiB covered the entries in flight, and two segments took 2 MiB. All groups now use the reserve in the node's directory. It holds the sum of their next checkpoints, and 16 margins instead of one.
If more groups than that have full pipelines when the disk fills, their writes wait for space, and no confirmed write is affected. A segment is as large as the log before it, from 256 KiB to 8 MiB.

## Memory

heaptrack, for each of 100 groups with one record: 512 KiB of mostly untouched open block, 26 KiB of read buffers, and 24 KiB of empty index cache. The block now grows on demand up to 16 KiB, a quiet group frees
its buffers, and the cache is created by its first use. The largest remaining items are the protocol's state, at 17 KiB, and the blocks of its channels.

## Processor

The profile is flat, with 77% in the event loops and 16% in maintenance, so only fewer steps help. A node detects the failure of another itself, and elections are driven by messages, so slower ticks do not delay them.

| Change | Before | After |
|---|---|---|
| Tick, and suspicion timeout | 100 ms, 1.5 s | 333 ms, 3 s |
| The slot to which idle ticks are rounded | 10 ms | 40 ms |
| Polls of a quiet group's workers | 2 s | 5 s |
| Its scrubber's step of up to 256 KiB | 2 s | 32 s |

The price is a pause of 3 s instead of 1.5 s when a single replica stops on a running node.

In a development build on an overloaded machine, the timers alone lowered an idle node with 200 groups from 0.35–0.37 to 0.26–0.30 cores. With 100 groups, all served 439 and 286 ms after a kill with the old timers, and
251 and 198 ms with the new. With 200 groups a node had 26 descriptors and 239 MiB of disk, of which 132 were the reserve.

With 400 groups it had 26 descriptors, 109 to 115 MiB of memory and 343 MiB of disk. A further group thus takes 0.52 MiB of disk, and 215 KiB of memory, which **misses** the goal.
The example now spreads the first primaries over the nodes, so a kill causes a third of the elections that it caused in the earlier runs.

## Results

One run of each column at `4a5ab812`, in a release build without LTO on a dedicated 32-vCPU machine, with 5 s of steal in 173 s. All records were verified. The earlier figures are from another sandbox, where one group
reached less than half as much, so the gains in throughput are not attributable to these changes. The changes were not measured singly there.

| | Earlier | Now | Goal |
|---|---|---|---|
| Idle cores with 1,000 groups | 0.78–0.85 | 0.39, 0.40, 0.44 | 0.4, **missed** on one of three nodes |
| Cores soon after a request to each | 0.78–0.85 | 0.63–0.68 | |
| Descriptors | 6,024 | 24 | 1,024 |
| Memory (MiB) | 289–293 | 209–218 | 195, **missed** |
| Disk (MiB) | 14,023 | 655 | 2,000 |
| All serve after a kill (ms), with 1, 48 and 1,000 groups | | 91, 122, 648 | 250, **missed** with 1,000 |
| Records/s of 48 busy groups, and of one | 368,000 and 1,183,000 | 831,000 and 2,581,000 | Equal, **missed** |

The time after a kill includes one append to each group, which alone takes 180 ms for 1,000 groups at 5,600 commits/s. It and the throughput of 48 groups probably need the shared journal, because each group syncs its own files.
[That journal](shared-journal.md) and [sleep](sleeping-groups.md) have the later figures.
