# Ten consumers on 3 Mbit/s get a small part of it

**Found by.** A variant of the reproduction of [datapath-1](datapath-1-copies-fill-link.md), after its fix.

**How it shows.** In their first 40 s, ten `tail` commands receive 14.5 MB and print 1.3 MB. At 10 Mbit/s they print 56% of the link's rate.

**Probable cause.** Each connection starts with a window of 2 MiB, and its probes bypass the window. In one run the link dropped
39% of the packets, and the others had 270 bytes on average.

**Attempts.** Announcing large answers, and counting arriving data as progress, ended the commands' timeouts but not the low rate.
The congestion control is unchanged.

A packet capture then showed that probes and ACKs take a quarter of the link, and the handshakes of repeated surveys more. The replicas also restore
three quarters of an unused window after each reduction for delay, and the clients reject answers as stalled. These changes were not kept. Each is one run on an overloaded machine:

| Change | Share of the link's rate that was printed |
|---|---|
| None | 3% and 9% |
| Cubic | 0%: the link carried data, but no batch had finished |
| No doubling of a window that is in use | 17%, and 22% with a minimum window of 4 kB |
| That, reductions from the bytes in flight and after heavy loss, and two probes per round trip | 10% |
| That, and a stall timeout of 30 s | 34% |

The last row only just reaches the test's limit, and changes five rules that the scenarios with random loss and the detection of dead peers depend on.

**0.2.0 is slower at 10 Mbit/s.** A temporary build had a switch for each suspect. Each row has six runs at a load average above 100.

| Build | Printed in 40 s, of the 50 MB that the link carries |
|---|---|
| `da86d9a9` | 26 to 35 MB |
| 0.2.0 | 16 to 23 MB |
| Without the [check for a rollback](../positions-after-rollback.md#open-streams) | 26 to 33 MB |
| Also without the [probes of offload](deploy-10-dropped-offload-batches.md) | 30 to 37 MB |

On such a link each consumer uses three or four replicas, and the check costs up to two batches for each new connection. The first guesses were the
probes, which explain a quarter, and fragments, which explain nothing. Keeping the discarded batch could save half of the check's cost. That was not built, because a
second rollback between that batch and its check must not go unnoticed. At 3 Mbit/s both releases print at most 2.6 MB and a consumer sometimes times out;
0.2.0 printed nothing in five of eight runs, and `da86d9a9` something in all seven.

**Fix.** There were two causes. A reply held at least one op, here about 1 MB, and was of no use until it was complete. And 60 idle connections kept the queue
full: each probed eight times per round trip, and got three copies of each ACK, because a connection that starts behind a full queue takes the loss for random.

| Change, cumulative; one run each | Share that was printed |
|---|---|
| None | 0% |
| A fetch asks for what the link carried in 1 s, and may end within an op | 22% and 17% |
| A client's connection does not probe before an ACK could have arrived | 37% |
| No copies above a round trip of 250 ms | 50% |
| A slow fetch shrinks the next one to as little as an eighth, instead of half | 57% and 55% |

`next_batch` still returns whole ops, because a consumer may store only the op. `tail` uses `next_partial_batch`.

**Cost.** A new subscription starts with 32 KiB and quadruples that, so it needs two or three more round trips to reach a whole block.

**Tests.** `reproductions/datapath/subscription_collapses_on_narrow_link.py`, `large_op_arrives_in_parts_and_only_a_partial_batch_ends_within_it` and
`client_link_that_starts_behind_a_full_queue_gets_no_copies_and_no_early_probe`.

**Reopened.** The script passed in two full test runs with that fix, and failed in the third: the consumers got 49.6% of the link's rate, but one of the ten failed.
The cause is not diagnosed. The script and its limits are unchanged, and it is a known issue again.
