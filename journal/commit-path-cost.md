# The processor cost of the commit path

**Nothing here halved a cost or shortened the median of `mission`.** Only the change to seeding was kept. Commit `3f67bf22` has the batch interval and the
ACK delay with their tests. Its `experiments/` has the scripts, and all switches as a patch for `915c960b`.

## Problem

The primary's event loop uses 0.8 cores in `million`, and was [thought to cause its tail](core-placement.md#what-remains-without-a-disk) in memory. The median of `mission` is
5.9 ms against a required 5.5. The clients of `single_transfers` use nine cores.

## Method

One build with switches ran on a dedicated 32-vCPU machine with `--stages`, after 3 s of warm-up. The runs were scaled down to 2 million accounts, or 1 million for `single_transfers`.
Each table cell has one value for each round. The host was slower in the second round, so compare only within one. The script kept the throughput, which was 99.9% unless stated,
but not the verifier's verdict. Steal is in cores.

The profiles are from a machine with a load average of 70 to 100, so only their shares mean anything.

## The event loop

These are the shares of all six loops in `million` at 300,000 transfers/s.

| Work | Share |
|---|---|
| Sending, of which half is `sendmsg` | 33% |
| The protocol step, of which a sixth wakes the log writer and the apply thread | 32% |
| Receiving and decoding | 21% |
| `ppoll` | 7% |
| Copies, the allocator, and AES-GCM, which are part of the rows above | 2%, 3% and 2% |

Copies, zero-filling and allocations are therefore no lever at this rate, and were left alone. A small request causes 14 packets between replicas, and the primary handles 13 of them. So the variants reduce messages.

| `million` in memory, 7 s | Primary's loop (cores) | p50 (ms) | p99 (ms) | Steal |
|---|---|---|---|---|
| Unchanged | 0.85; 0.87 | 4.80; 5.25 | 18.8; 9.7 | 0.60; 1.52 |
| **A:** batches 0.1 ms apart for each uncommitted op, up to 0.5 ms | 0.84; 0.85 | 4.31; 5.01 | 6.2; 9.1 | 0.02; 0.94 |
| The same, up to 1 ms | 0.76; 0.80 | 4.36; 5.00 | 6.7; 7.9 | 0.03; 0.44 |
| **B:** bodies below 32 KiB go through the primary, instead of below 4 KiB | 0.88; 0.90 | 4.33; 4.89 | 6.1; 7.8 | 0.03; 0.11 |
| **C:** A, and no `Commit` to other zones while three ops are uncommitted | 0.83; 0.85 | 4.36; 4.80 | 6.3; 7.6 | 0.05; 0.29 |
| B and C | 0.85; 0.87 | 4.43; 5.02 | 6.3; 8.6 | 0.05; 0.41 |
| A without sender threads | 0.84; 0.86 | 4.26; 5.00 | 6.6; 9.1 | 0.01; 0.48 |
| A, and the loop polls for 0.3 ms before it sleeps | 0.98; 0.97 | 4.22; 4.63 | 6.2; 7.6 | 0.05; 0.25 |

Both unchanged runs had the most steal of their round, so **they are no control for latency.** B has no batch interval, and its latency equals A's.

- **The guess that the loop's load follows the number of `Prepare` rounds was wrong.** At most 1,000 rounds of small requests per second, instead of one for each of 3,300 requests, saved a tenth.
- **The load of 0.8 is no limit on the rate.** The same loop carried 150,000 requests/s at 0.78 cores. A loop that batches only when it is late uses most of a core over a wide range.
- **It does not force a p99 of 10 ms either.** On a calm host, all variants had 6.1 to 6.7 ms with the loop at 0.76 to 0.98 cores. The p99 followed the steal. These runs had small tables, and at most one checkpoint.
- **The cost seems to be in wake-ups.** A backup's loop uses 0.12 cores in `mission`, where it has about 2,200 heartbeats and queries a second to send or receive, and 19 batches. That is over 50 µs for each.

Two leads are unmeasured. A placed loop sets its affinity twice for each sleep, which takes 4.3 µs with warm caches. And each report of applied entries wakes the loop.

## The median of `mission`

| On disk, 12 s and about 220 batches | p50 (ms) | Write (ms) | Steal |
|---|---|---|---|
| Unchanged | 5.70; 6.54 | 1.28; 1.82 | 0.01; 0.01 |
| [Polling](polling.md#a-sparse-load) from four cores on, instead of eight | 6.16; 6.46 | 1.71; 1.77 | 0.09; 0.01 |
| The same, from the arrival of an announcement or a body | 6.77; 6.60 | 2.03; 2.06 | 0.06; 0.01 |
| The loop never sleeps | 7.48; 6.57 | 2.29; 1.95 | 0.46; 0.01 |

Polling shortens the apply queue by about 0.05 ms, and gains nothing overall. The write differed by 0.5 ms between the two unchanged runs, which is more than the distance to 5.5 ms.

These were not built:

| Design | Reason |
|---|---|
| Syncing a body before it has an op | The primary orders a body on arrival, so its own write cannot start earlier. That write and its acknowledgement take as long as the header and the write in the entry point's zone, and a quorum needs both. A prototype gained 0.14 ms by itself, without the sync marker that costs as much, and it needs a new log format. |
| Preparing a body on arrival | The write already hides the preparation: apply and its queue take 0.16 to 0.24 ms. A prototype was 0.14 ms slower by itself. |
| Applying before the commit | It can gain at most those 0.16 to 0.24 ms, and needs a rollback of the ledger and isolated reads. |
| Forwarding a body while it arrives | The client's copies already take the forwarded bodies off the critical path. |

Together with the shorter route, prototypes of the first three gained 0.35 ms without recovery or rollback, so they remain the only known way to 5.5 ms besides a faster write.
The first was [built later](prewrites.md), without a new format.

## Many small clients

The clients' profile is as flat as [before](small-requests.md#third-pass-a-profile). The transport's task takes 74%, submitting 9%, and the timer task 7%, of which half rebuilds the table of addresses.

A client of `single_transfers` sends 15 requests/s, so by calculation 69% of the ACKs of replies need a packet of their own with a delay of 25 ms, and 5% with 200 ms. quinn asks for at most 25 ms,
unless the peer's `min_ack_delay` is higher, so the variant raised that transport parameter at the replica.

| In memory, 6 s, one run each | Cores of the clients | Client threads of a replica | p50, p99 (ms) | Steal |
|---|---|---|---|---|
| Unchanged | 10.1 | 1.03 | 42, 280 | 2.5 |
| ACK delay of 200 ms | 9.9 | 0.95 | 50, 1,064, at 98.3% of the rate | 3.5 |
| The same with three client threads instead of two | 9.5 | 0.97 | 20, 142 | 2.5 |

That saves 2% to 8%, and can delay a lost reply by 200 ms, so it was rejected. With this much steal the latencies show nothing, except that the load generator's lateness is most of each p99.
The load keeps 23 of the 32 cores busy, so it needs clients on another machine.

## Seeding

AWS-LC measures timing jitter for its first random number. `.cargo/config.toml` now selects its other source, the kernel together with the processor's generator. Seeding on another thread
would not help a short command, whose first step is a handshake. A library cannot set that variable for its dependents, so programs that embed a client still pay it once.

In 21 alternating calls on a busy machine, `fernhollow balance` took a median of 22 ms of processor time, against 65 ms with `0230f188`. The fastest calls took 14 and 43 ms.
A quarter of the remainder zero-fills the allocator's first huge pages.
