# One journal for the groups of a node

## Problem

48 groups with Zipf popularity reached a third of one group's throughput. With their files in memory they reach 3.98 million records/s against 2.46, and on the disk 0.88 against 2.45.
So the limit was the disk: that run made 730,000 writes, because each commit takes two synced writes on each of three nodes, and a third for its seal.

## Options

| Option | Verdict |
|---|---|
| Unsynced writes to each file, and one flush for all | Not built. The kernel already merges flushes, and the device serves one write at a time. |
| A journal whose writes stay in the process until a flush | Not built. Reads need an overlay, and a backup of a running group would not see them. |
| **A journal, and then the file's page cache** | Chosen. Direct reads write such pages back first, so every reader is unchanged. |
| One batch for a record and its marker | Not built. One dropped write would then lose an acknowledged record, as in [one serial write](one-serial-write.md). |
| Entries that void a group's earlier ones | Not built. Each must be written twice, or damage to it lets a replay overwrite newer data. Deleting a marker file does the same, and also tells tools that the journal is needed. |
| A mirror of the journal | Not built, because bytes are now the limit. Each batch lists the groups of the previous one instead, so one damaged batch marks only those as empty. |

A group uses the journal from four concurrent writes on, and leaves it after 64 writes without them. A lone group therefore has no marker, and its node no journal file. `Replica::start` has no such layer at all.
While a group uses it, its spare files are not zero-filled, and its seal waits 500 ms instead of 3.

## Results

One run of `many_groups` for each cell, on a dedicated 32-vCPU machine whose disk three nodes shared. All records were verified. Up to 96 writers ran at a time, unless a row says otherwise.
"Without" is the same build with the journal switched off. Commit `618d6654` has the switches and the script.

| Records/s | One in flight for each group | 16,384 in flight | Disk writes, MiB | Steal (s) |
|---|---|---|---|---|
| One group | 770 | 2,450,000 | 116,000, 4,744 | 0.0 |
| 48 groups, without | 4,600 | 878,000 | 730,000, 5,672 | 0.2 |
| **48 groups** | 11,500 | **1,927,000** | 172,000, 5,784 | 0.2 |
| The same, with two requests in flight for each client instead of eight | 11,700 | 1,912,000 | 152,000, 5,729 | 0.3 |
| One group, in memory | 940 | 2,457,000 | | 8 |
| 48 groups in memory, without | 24,100 | 3,977,000 | | 0.4 |
| 48 groups in memory | 9,200 | 1,832,000 | | 126 |
| The same, with a scheduler that wakes one thread at a time | 19,100 | 3,501,000 | | 7 |
| 1,000 groups | 14,300 | 91,000 | 948,000, 5,310 | 27 |
| 1,000 groups, with 32 writers | 9,300 | 127,000 | 502,000, 2,676 | 37 |

**The goal is missed on a shared disk: 48 groups have 79% of one group's rate.** What stands in the way is probably its bandwidth. The run wrote 5.8 GiB, most of them in the 5 s of full load, and the device
[takes about 1.1 GiB/s](disk-stalls.md). Each record is written twice, to the journal and to its file. A lower limit than 512 KiB for journaled writes would spare the three busiest groups, with 41% of the records, that copy. It was not measured,
and neither was one disk for each node.

The guess that a scheduler limited the commits, because each thread woke only the next, was not confirmed. It now wakes one thread for each task, but the host's steal hid any gain. The limit of 48 writers lies
between the two that were measured. With 96, a node whose groups were not yet asleep had 130 threads.

## After a kill

A node now has a [watchdog](failover.md), as a single replica does, and the example enables it, as the servers do. The hello between nodes carries the boot id that its notice reveals. A silent failure takes 80 ms longer.

| Time until half, 90% and all of the groups have served an append (ms) | | Steal (s) |
|---|---|---|
| One group. It was 91 ms without the watchdog. | 20 | 0.0 |
| 48 groups. It was 122 ms. | 15, 16, 16 | 0.2 |
| 48 groups, without the journal | 26, 28, 31 | 0.2 |
| 1,000 groups. It was 648 ms. | 243, 449, 499 | 27 |
| The same, without a limit on concurrent elections | 357, 503, 548 | 29 |
| The same, with 32 writers | 155, 278, 293 | 37 |
| The same, with the files in memory, on a machine with other load | 97, 215, 232, and 330, 719, 812 | |

**The limit of 250 ms is missed with 1,000 groups.** Those runs came after 22 GiB of writes, when this disk throttles, and the host withheld processors. The kill also follows the load at once, while the flush syncs 3,000 files.
At 14,000 commits/s, the appends alone take 70 ms. The phases were not separated further.

## One group

A `Replica` of its own has no journal, and does not sleep. Its schedulers have one thread each, so they wake it as before. Its log's reader now frees its buffer after 2 s without a read.
`mission` was not timed for these changes. The only evidence for the limit of 3% remains the [three pairs](node-runtime.md#results) from when nodes were added, whose medians differed by 3.1% with overlapping ranges.
