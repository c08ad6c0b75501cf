# Congestion control

## Problem
The first controller (see `transport-loss-recovery.md`) had never met Cubic, BBR or a competing flow.
Two faults showed at once:

- Beside Cubic on 100 Mbit/s it got 1.1 MB/s with a 50 ms queue and 0.2 MB/s with a 200 ms queue. It
  took the other flow's queue for its own, and stayed at its minimum window.
- `loss_30.toml` on a saturated machine fell to 19% of the load, with a p99 of 46 s. With any loss and a
  full window its delay target was 1 ms, which scheduling delay exceeds, and each reduction made the
  window fuller. That explanation is from reading the code: the later, passing runs also had a higher
  scheduling priority, so they do not isolate the controller.

## Options
`network_bench` compares the algorithms; `docs/network.md` has the tables.

- **Cubic** carries 6 MB/s at 1% loss and 2 MB/s at 30%, and fills a deep queue (heartbeats at 140 ms).
  It stays as a switch, because it is the one that shares a link with TCP.
- **BBR**, quinn's version, matches our throughput under loss, but its p99 for a full batch is about
  160 ms even without loss, presumably from its periodic probe of the RTT. On a 2 ms queue it overflows
  73 to 81% of its bytes, with our duplicates on top. It stays so that the comparison can be repeated.
- **Each reduction as an experiment.** Chosen. Delay or loss that remains after a reduction was not the
  sender's, and becomes the base RTT or the background loss.

## What failed on the way
Real runs took minutes and varied by a factor of three with the machine's load. So the controller was
tuned against a model of one link in virtual time, which is now its unit test.

| Attempt | Result | Cause and change |
|---|---|---|
| Loss that remains after a reduction is random | 41 to 55% overflow on short queues (model), 40% with two real flows | Another flow, or a window that is still too large, keeps the loss up. Random loss now also needs an ACK that saw an empty queue. |
| The same, with a background that only falls with lower samples | Stuck at 41% | A reduction aims at the background, so a wrong one confirms itself. It now decays while the queue is never empty: 2%. |
| Sample from the first ACK after a reduction | 31 to 63 MB/s at 30% real loss, against 138 before; the model showed nothing | Losses are detected later than deliveries, so every reduction seemed to work. Sampling starts a round trip later, and the model got that lag: 79 MB/s. |
| One excessive sample reduces | 13% of the link with 30% loss and 10 ms stalls (model) | A stall separates losses from deliveries. Two consecutive samples are needed: 46%, where 50% is the limit, and 134 MB/s real. |
| Growth of one packet per round trip after a reduction | 4% beside a loss-based flow on a 200 ms queue (model) | The competitor's queue slows the round trips. Growth per time, with a milder reduction: 7%. |

A target that grows with the foreign delay would give an even share beside Cubic. It was not built: three
of our own flows on one uplink would then take each other's queue for foreign, without a bound.

| Real runs | First controller | This one |
|---|---|---|
| Beside Cubic, 50 ms and 200 ms queue (MB/s) | 1.1 and 0.2 | 1.8 to 2.5, and 1.0 to 1.2 |
| Repair traffic beside replication, deep queue (MB/s) | 4.8 of 12 | 2.6 of 12 |
| Saturated, 0%, 1% and 30% loss (MB/s) | 354, 353, 138 | 348, 239, 134 |
| Overflow on a 2 ms queue, the start included | 18% | 26%; 10 to 12% in earlier versions |
| Cubic's share of a 5 ms queue (MB/s) | 3.9 | 1.3 |

The last two rows are worse. They are the price of not collapsing under random loss with a noisy RTT. The
figure at 1% loss moved with BBR's (345 and 293), so it is at least partly the machine.

## Redundancy
One connection at 30% loss (`network_bench redundancy`, with the prober's constants changed), two runs.
Each cell is p50 / p99 in ms, and the bytes sent per message in both directions.

| Early probes | Batches sent twice | 64 bytes | 16 KiB | 512 KiB |
|---|---|---|---|---|
| No | None | 2.4-4.2 / 85; 690 | 15 / 45-53; 25 k | 30 / 52-55; 773 k |
| Yes | None | 2.0 / 15-19; 910-2,100 | 10 / 28; 25 k | 23 / 41; 775 k |
| No | Up to 24 KiB | 2.0 / 12-20; 950 | 5.8 / 20-25; 38 k | 17 / 35-49; 821 k |
| Yes | One packet | 1.9 / 8-10; 1,270 | 8.0 / 17-20; 26 k | 18 / 29-32; 779 k |
| **Yes** | **Up to 24 KiB** | 1.9 / 9-11; 1,280 | 5.0 / 10-12; 38 k | 13 / 23-24; 821 k |
| Yes | All | 2.0 / 9-25; 1,300 | 4.9 / 12-17; 39 k | 11 / 19-22; 1,190 k |

Each helps by itself, and together they halve the latency of a full batch for 6% more bytes. Sending
everything twice gains 2 ms more for 45% more bytes, so the limit stays at 24 KiB.

## Runs of `loss_30.toml` with a p99 of 300 ms
One of two full-size runs had seconds with a p99 of up to 1,085 ms. Its report showed 0.6 cores of steal time and
three cores of other programs, and an emulator that was 21 ms late at p99 and 319 ms at worst.

The guess was again that the controller took stalls for a queue. A trace of its reductions refuted that:
outside repair connections there were fewer than ten per run, each undone within 30 ms. With all reductions
switched off, the p99 on a starved machine was no better (503 against 314 ms).

The cause is that a large request needs five to ten round trips at this loss, and pays the lateness of the
host in each. The transport made that lateness worse: it sent 240 small packets per request, against 50 without
loss, and used 13 cores. Each small message drew four probes per round trip, each sent twice and acknowledged
twice, in a system call and a wake-up of its own.

| `loss_30.toml`, 10 s, 14 cores; one run each | Cores | Emulator late at p99 (ms) | p50 / p99 (ms) |
|---|---|---|---|
| Before | 11.6 | 2.6 | 25 / 63 |
| The two copies of a packet share a system call | 11.0 | 1.5 | 22 / 58 |
| Three copies | 10.8 | 1.7 | 24 / 52 |
| **Three copies, and no early probe after them** | 8.1 | 0.6 | 20 / 45 |

On 8 cores the p99 went from 121 and 200 ms to 71 and 133. With real-time threads that took a quarter of each
core in bursts of 25 ms, it went from 378 to 271 ms: no transport hides a host that is 50 ms late.

Two details followed. quinn counts a packet as lost only if all copies are, so 30% looked like 2.7%, next to the
threshold for redundancy; packets with copies now weigh less in the ratio. And bursts of loss take all copies:
their p99 rose to 111 ms (bursts of 10) and 295 ms (100), and returned to 79 and 215 ms once a missing ACK brought
the early probes back.

Under an emulator that was starved of processor time, a cluster kept its queues full for minutes after the
load had ended. Probes and copies now back off when the RTT shows such a queue. That is tested only as a rule, and
heartbeats and dials still have a fixed rate, because slowing them would delay every recovery.

## View changes without a failure
With the throughput held, `loss_30.toml` still had up to two view changes and no gap. The guess was that
loss made the primary look unstable. A dump of the ratings at each proposal instead showed distances of 0
to 3 ms, on paths of at least 6. A step of the protocol read the clock and then handled heartbeats that
arrived later, so a descheduled thread measured a round trip shorter than the network's, and a minimum over
16 s kept it. A step now handles only the events that precede its reading. Since then no run under loss
has had a view change without a kill.
