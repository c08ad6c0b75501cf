# The network path of a full batch

## Problem

A batch of 8,000 transfers has 376 kB. On a quiet machine with 2 ms between zones it took 7.6 ms at the median from the
primary's zone and 8.4 ms from another, against a floor of about 3.2 ms. Timestamps at each stage showed no single cause: a remote
batch passed 14 thread wake-ups and 14 copies, and its body was received completely before it crossed the zones.

## Order, acknowledgements and receiving

These are gains at the median in ms, from a prototype whose variants alternated every 500 ms within one run. The noise is about 0.1 ms.

| Change | Shared cores | Four cores per replica |
|---|---|---|
| The primary sends a large `Prepare` to its entry point's zone first, the loop sends in that order, and the executor is woken afterwards | 0.13 | 0.32 |
| Every replica whose acknowledgement can complete the quorum sends it to that entry point | 0.11 | 0.14 |
| The loop receives 512 KiB from a peer in one iteration, so the connection does not move to a sender thread within a batch | 0.18 | 0.26 |

Sending the bodies to the quorum first, preparing earlier or later, short sleeps and spinning with pinned cores gained nothing.
