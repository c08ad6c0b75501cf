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

The new order seemed to break `primary_with_slow_links_hands_over`, which counted three views instead of two. The order was not the cause: it only changed the simulator's
random delays. At `da86d9a9`, 10 of 12 seeds had a third view without it and 9 with it, each about when the slow body reached the second primary.
With the handover rules that followed, none of these seeds has one in either order.

Together the three gained 0.45 and 0.40 ms in two runs of `mission` with shared cores (7.93 to 7.48, and 7.76 to 7.36).

## The client's copy

A body from another zone was received by the entry point, and only then sent across the zones.

| Option | Verdict |
|---|---|
| The entry point forwards the body while it arrives | An estimated 0.3 ms. The role check and the fair queue would come after the forwarding, and the simulator would not cover it. Not built. |
| The client submits to the primary itself, as the prototype did (0.6 ms) | It bypasses the entry point's role check, credit and fair queue, and the order of its stream. |
| The client sends a copy, and the entry point also forwards the body | It needs no failure handling, but the primary receives two thirds of all bytes twice. Not built. |
| **The client sends the primary a copy, and the entry point forwards the checksum** | Chosen. The copy supplies only bytes. |

The prototype also had clients in the primary's zone send to another zone. Those clients were 0.8 ms faster already, and a backup would
need a second fallback, so they send no copy.

My first fallback dropped a checksum after four suspicion timeouts. On a link that needs 4 s for the body, the fence then reported the request
as lost, the client resent it, and the doubled traffic caused a view change (`entry_point_with_slow_links_causes_no_view_change`).
Now the replacement bodies are followed by a `BodyFence`, and only that or the loss of the entry point ends the wait.

The join trusts the checksum, which is XXH3 and not cryptographic. So a client with a writer's certificate that constructs a collision can
give replicas different bodies. It could do that before, through two entry points.

## Fragments

QUIC's cost is per packet, and a batch has 260 packets of 1,472 bytes. Segmentation offload already passes 64 KiB per system call, which is the limit of UDP, so
larger batches were no option. One QUIC packet now spans up to 27 datagrams, with 12 packets per batch.

The prototype lost a packet whose fragments were reordered, tried again 2 s after any loss, and was 0.4 ms worse at 0.1% loss. Now the order does not
matter, and each failed attempt quadruples the pause. Silence also ends the use of fragments: a probe is filled with waiting data, so at 30% loss no
probe would arrive, and no loss would be detected.

## Results

These are medians of `mission` in ms, from two runs with shared cores whose variants alternated every 400 ms, with about 160 batches each. All rows after the first include the three changes above.

| Variant | Run 1 | Run 2 |
|---|---|---|
| Before | 7.93 | 7.76 |
| Order, acknowledgements and receiving | 7.48 | 7.36 |
| The copy, interleaved with the original | 7.51 | 7.39 |
| The copy, after the original | 7.45 | 7.38 |
| The copy, before the original (chosen) | 7.37 | 7.16 |
| Fragments | 7.29 | 6.98 |
| Fragments and the copy, after the original | 6.92 | 6.86 |

One later run had four cores per replica and one sync per commit, with about 260 batches per variant. The last two columns start at the client's first transmission.

| Variant | p50 | p90 | p99 | Primary's zone, p50 | Other zones, p50 |
|---|---|---|---|---|---|
| Order, acknowledgements and receiving | 6.62 | 7.62 | 9.9 | 6.24 | 6.55 |
| Fragments | 6.27 | 7.35 | 10.3 | 5.87 | 6.15 |
| The copy | 6.45 | 7.73 | 11.5 | 6.34 | 6.25 |
| Both (chosen) | 6.01 | 6.95 | 9.2 | 5.75 | 5.84 |
| Both, with the copy after the original | 6.06 | 7.06 | 10.3 | 5.77 | 5.87 |
| Both, and the loop sends the first copy without waking a sender | 5.98 | 7.06 | 9.0 | 5.48 | 5.85 |

The copy gains 0.3 ms for the clients that send one, half of what the prototype gained. A p99 of so few batches is mostly noise.

`million` has smaller batches, and its median moved by at most 0.3 ms. Its p99 was 17, 18, 19, 19 and 39 ms for five variants in one run, and 23, 34, 44 and 16 ms for
the first, second, fourth and last row above in another. The highest value of each run had fragments and the copy, but so did the lowest of the second. These runs do not show whether they affect that tail.

Sending the first copy on the loop helps only the clients of the primary's zone, which are not the slowest, and it blocks the loop for up to 0.5 ms. It was removed again; commit `98f0c362` has it.
