# Each step of a full batch, and prewrites

**Writing a body before its header arrives lowers the median of `mission` by 0.2 ms and its p90 by 0.4 ms. The median is still 5.9 ms against a required 5.5.**
Most of the remaining excess comes from serial device requests and wake-ups.

## Problem

`bench --stages` attributed 4.0 to 4.2 ms of the median to sending and 1.3 to 1.8 ms to the write, and could not tell the links and the device from the product's own work.

## Method

A temporary build took about 40 timestamps for each batch, and switched variants every 400 ms within one run. Commit `ac5da1df` has it, with its scripts in `experiments/`. That commit was merged with later work, and not compiled again.
All runs were on dedicated 32-vCPU machines with one disk, and were verified. Unless stated, the figures are from one run of 140 s with 4 million accounts and 0.01 cores of steal, without link-time optimization.

## The path

These are the medians of about 300 isolated batches from another zone than the primary's, before the change. Times are in ms. Medians of single steps do not add up exactly.

| Until | Time | Links | Device | What the rest is |
|---|---|---|---|---|
| The client submits | 0.06 | | | The generator's wake-up |
| It has encrypted the first 64 kB of the primary's copy | 0.25 | | | The checksum, the announcement and cold caches |
| It has encrypted the last | 0.61 | | | 0.07 for each 64 kB. No window or pacing delays it. |
| The primary has the last byte | 2.02 | 1.2 | | The emulator and the receiving thread |
| It has assigned an op | 2.20 | | | The checksum, a wake-up and the validation |
| The entry point has the header | 3.57 | 1.1 | | Sending, and two wake-ups |
| Its writer begins | 3.69 | | | A wake-up |
| It has synced the record | 4.53 | | 0.84 | |
| It has synced the marker | 4.90 | | 0.37 | |
| It has its neighbor's acknowledgement, and the primary's | 5.16, 5.30 | | | Three wake-ups. The primary wrote from 2.29 to 3.81. |
| It commits | 5.51 | | | The latest of three paths varies from batch to batch. |
| It has the reply | 5.76 | | | A wake-up, and 0.20 to apply |
| The client has it | 6.07 | | | Three wake-ups |

So the links take 2.3 ms, the device 1.2, work on the bytes and the transfers about 0.9, and wake-ups, the emulator and the wait for the latest path about 1.7.

- **A write's size matters less than its requests.** A synced write is the data, the inode and a flush, and the marker's is two more requests. A record of one block took 0.45 ms where 376 kB took 0.77.
  On a machine with 0.29 cores of steal, they took 0.78 and 1.08 ms. A smaller encoding could therefore gain little, and 42 of a transfer's 47 bytes are random.
- **The primary's path is as long as that of the entry point's zone.** It cannot begin before its body arrives, so it bounds every gain of the backups at about 0.3 ms.

## Prewrites

The entry point and its neighbor have the body 1.5 to 2.3 ms before the header. They write it to the position of the next record, except for the first block, which still holds the last sync marker.
The append then writes that block, and after it the marker.

An earlier prototype wrote the body elsewhere, and needed a new format and recovery. This needs neither, because every state on disk is one that a torn write leaves too.

| Fault | Result |
|---|---|
| A power loss before the marker | The record is discarded or kept whole, as before. |
| The prewrite or the first block is dropped or misdirected | The marker proves the record, which is reported as damaged. |
| The marker is dropped | The record is intact. |
| Another entry gets the op, or a seal or repair comes first | The append writes the whole record. |

A wrong prediction can delay another append by one write. A backup therefore predicts once for each op, and acts only while about two of three predictions are right.
A limit on the rate of requests would have been a second threshold that guesses the same fact. That rule is tested in the simulator, and its effect on `million` was not timed.

## Results

Each row has about 620 batches, so the noise of a median is about 0.05 ms, and a p99 rests on six batches. No variant had the pause that follows a commit which needed a deferred write.

| Variant | p50 | p90 | p97 | p99 |
|---|---|---|---|---|
| Before | 6.10 | 7.11 | 7.88 | 8.32 |
| **Prewrites** | **5.91** | **6.68** | **7.54** | **7.90** |
| Three replicas defer their write instead of two | 5.94 | 6.90 | 7.64 | 8.07 |
| Both | 5.89 | 6.82 | 8.10 | 9.52 |

With both, the entry point's two writes took 0.82 ms instead of 1.21, and the primary's acknowledgement became the last.

| What failed | Result |
|---|---|
| Deferring the write of the primary's neighbor too | It adds nothing to prewrites, and loses the fourth writer that hides a slow one. The commit above has it, with a check that limits deferral to replicas that share a file system. |
| A prewrite by the backup that gets a copy from the primary's zone | Its header follows after only 0.5 ms, and waited for it: 6.51 against 6.21 ms. |
| A write by the primary on the announcement, so that its inode is clean | 6.23 against 6.24 ms |
| Polling with four cores | 6.56 against 6.37 ms |

The last three rows are from the machine with 0.29 cores of steal. There, prewrites lowered the median of the other zones' batches from 6.49 to 6.06 ms, but the p90 of all batches rose from 8.5 to 9.8 ms, with the backup's prewrite of the second row.
A third run had 2.5 cores of steal and medians of 10 to 15 ms, and shows nothing.

## Against the bounds

These single, shortened runs followed on the calm machine, with 40 million accounts, `--stages` and both changes. **No full run has only prewrites.** Bold values miss their goal.

| Load | p50 | p99 (ms) | p99 of `disk_probe` | Largest losses of the slowest 1% |
|---|---|---|---|---|
| `mission`, 50 s | **6.34** | **9.94** | 1.15 | The write queue, and the way to the first replica |
| The same with `--shared-cores`, 40 s | 6.36 | **12.2** | 4.35 | The write |
| `mission_mixed`, 35 s | 5.37 | 8.40 | 1.04 | The way to the first replica |
| `backup_restore`, 35 s | 5.30 | **11.7** | 3.18 | The write and its queue |
| A lone append to three replicas, twice | **1.10, 1.08** | 1.73, 1.79 | | |
| A lone transfer to six replicas, twice | **1.77, 1.80** | 2.75, 2.63 | | |

The lone requests had 0.71 and 0.98 ms on another machine. They get no prewrite, and no older build ran beside them, so a slower disk and a regression cannot be told apart.
On a busy machine, three alternating pairs on disk had medians of 1.4 to 2.0 ms for an append against 1.3 to 1.5 with `fc37dc14`, and 1.8 to 3.2 for a transfer against 1.7 to 2.8. Those ranges overlap, and the older client was a debug build.

## What stands in the way

A commit needs five serial device requests on the primary, and [both writes are required](one-serial-write.md). A file system with a journal should not need the one for the inode, which was not measured.
Applying before the commit could gain at most 0.25 ms, and was not built.
