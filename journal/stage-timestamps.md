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
