# Stage timestamps in the product

## Problem

The table of where the time goes came from a patch that was written and discarded four times. It needed a special build, files on every machine and a script, so no operator had it.
It also guessed which replica had completed the quorum: the last one to sync before the commit. That replica's acknowledgement is often still on its way, so the table showed
0.45 ms for an acknowledgement that crosses a link of 1.1 ms.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where to record | In the runtime, from the messages and actions that pass it. The core is unchanged. | Trace events in the core, which has one time for a whole step and does not see the disk or the apply thread. |
| Which requests | A hash of session and number, with a count of trailing zero bits. It is known before the op, all replicas agree on it, and a sample can be halved later. | `op % period` misses everything before the ordering, which is half of the time. Ranges of ops for each step are unbounded at high rates of small requests. |
| How to fetch | An operator's query, which is also a lease of 4 s and a clock sample. | Files need access to each machine. Histograms for each stage cannot say what the slowest requests waited for. |
| Who completed the quorum | The recorder keeps the last 64 acknowledgements and commit numbers, and notes the last one that was new for the op. | The guess above. |
| Clocks | The midpoint of the fastest of 21 queries, and zero for the same kernel. | Trusting NTP, whose error can exceed a segment. |

While no lease runs, each call site is one relaxed load and a branch.

## Cost

`million` for 5 s with 500,000 accounts in memory, alternately on a dedicated 32-vCPU machine. One in two requests was sampled.

| | p50 (ms) | p99 (ms) | Cores of all replicas |
|---|---|---|---|
| Without `--stages` | 4.71, 4.26, 4.29 | 35.8, 6.82, 6.63 | 10.52, 7.70, 7.70 |
| With it | 4.32, 4.32, 4.24 | 6.82, 6.74, 7.06 | 7.84, 7.81, 7.73 |

The first run was the first on a new machine. Recording costs about 1% of the processor time. The build without the call sites was not timed.

## The first table

`mission` with 40 million accounts, shortened to 30 s, at `2f399397` on that machine with 0.005 cores of steal. Its p50 was 5.89 ms, which is 2.0 times the limit of 2.90, and its p99 was 8.76 ms.

| Segment, mean in ms | Typical | Slowest 1% (6 batches) |
|---|---|---|
| Submission | 0.07 | 0.08 |
| Client to first replica | 1.03 | 3.47 |
| To the primary | 0.57 | 1.02 |
| Admission | 0.06 | 0.13 |
| To the quorum | 0.93 | 1.25 |
| Write queue | 0.08 | 0.07 |
| Write | 1.51 | 1.93 |
| Acknowledgement | 1.11 | 1.25 |
| Apply queue | 0.06 | 0.22 |
| Apply | 0.16 | 0.16 |
| Reply to client | 0.30 | 0.54 |

The write takes 1.51 ms, against 0.34 on the idle disk, and the messages take 3.95 against 2.4. Five of the eight slowest batches began in the first 1.4 s, and lost their time between a client and a replica.
The warm-up was only 0.8 s, so they were probably the first large batches of their connections. That was not confirmed.
