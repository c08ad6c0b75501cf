# Why log writes stall on all replicas at once

**The test machine's virtual disk accepts about 6.5 GiB at full speed, and then only 250 to 550 MiB/s, with pauses of 4 ms and more in front of every request.** The stalls reproduce without the product.
`million` writes 400 to 500 MiB/s to that one disk, so it cannot have a p99 of 10 ms there. `mission` writes 75 MiB/s, and inherits the stalls from the creation of its accounts.

## Problem

The slowest 1% of `mission` and `million` [waited for log writes](where-the-time-goes.md#why-the-last-ones-were-last) on all six replicas together. No probe had run beside the product, so the device and the pattern of writes could not be told apart.

## What the device does

`perf` recorded every block request on a dedicated 32-vCPU machine, beside three probes of 4 KiB: a read, a write and a synced write. Commit `02faa9c4` has the scripts.

| Run of `915c960b` | p50, p99 (ms) | p99 of the probes: read, write, synced write | Steal |
|---|---|---|---|
| `mission`, 30 s | 6.38, 8.85 | 5.3, 5.0, 9.2 | 0.00 |
| `million`, 40 s | 16.1, 1,232 | 21.7, 21.8, 29.5 | 2.42 |
| `million`, 30 s | 7.35, 55.6 | 20.7, 20.6, 23.0 | 0.06 |

The probes' figures include the creation of the accounts and the deletion of the data.

- **The device serves one request at a time.** A read of 4 KiB waits as long as a write, and for a whole discard. A flush takes 0.08 ms, so it reaches no medium.
- **It has two states under the same load.** In the last run, it served 20,000 requests/s within 3 ms each for 18 s, and the p99 of each second was 10 to 15 ms. Before that, it served 5,000 to 12,000 requests/s in up to 43 ms, and that p99 was 19 to 98 ms.
  The product wrote 360 to 550 MiB/s in both states.
- **In the slow state, completions are multiples of 4 ms apart,** mostly at large writes. That is how Linux throttles a process that dirties its page cache faster than it is written back. The host cannot be inspected, so this is an inference.
- **These are not the cause:** the file system has no journal, no discard ran during a load, and the slow states did not follow the checkpoints. Blocks that were written before stall as new ones do.

A second machine ran no product. One thread wrote new blocks in parts of 256 KiB, and another a ring, while a third timed synced writes of 4 KiB. The rows are consecutive, and the ranges are over periods of 2 s.

| Offered MiB/s: new blocks, ring | Size of the ring | Duration | Achieved MiB/s | p99 of the synced write (ms) |
|---|---|---|---|---|
| 700, 700 | 8,000 MiB | The first 6 s | 1,131 to 1,182 | 2 |
| The same | | The next 18 s | 241 to 701 | 5 to 17 |
| **200, 250, like `million`** | 8,000 MiB | 40 s | 53 to 597 | **5 to 55** |
| 200, 250, after 8 s like the first row | 4,000 MiB | 30 s | 213 to 571 | 6 to 18 |
| The same | 256 MiB | 20 s | 241 to 510 | 4 to 29 |
| **40, 40, like `mission`,** after the same 8 s | 8,000 MiB | 10 s | 80 | **5 to 36** |

A commit needs two synced writes in a row, and waits for those of the previous one. On the first machine, 500 MiB/s for 8 s left that p99 at 0.7 ms, which is why the earlier replays of 8 s found no fault with the disk.
The limit differs between hosts, and presumably with their other tenants.

## Options

| Option | Result |
|---|---|
| A smaller ring of log files | Rejected. Even 256 MiB for all six replicas leaves stalls, because the history alone is near the limit. It would also cost the log that a lagging replica needs. |
| Fewer flushes or updates of inodes | Not built. They are half of the requests, but the limit is on bytes. |
| Fewer bytes for each transfer | Open. The log has 37 and a checkpoint 35, so halving their sum needs [another encoding](batch-encoding.md) of both. |
| **Fewer bytes for each new account** | Chosen, see below. |
| **One disk for each replica** | [The slowest 1% then lose under 1 ms to the disk](six-machines.md#mission-with-one-disk-for-each-replica), also in `million`. |
| **A probe in `bench --stages`** | Chosen. `disk_probe` tells a stalled device from a slow replica in the same run. |

## Packed accounts

Creating 40 million accounts wrote 17 GiB in 15 s: for each replica, 32 bytes for each account to the log, zeros for its new files, and 16 bytes to checkpoints.
A request now has whole ids and four columns, which is 17 bytes for each account of the scenarios. Packing the ids too would let a request of 16 kB grow into a checkpoint of 256 kB, before the reserve of a full disk knows of it.

These runs of `mission` took 30 s each, on one machine and in this order. They are `1d45c5ba` with two temporary switches and `--stages`, and all were verified.

| Accounts | p50 | p99 | p99 of the probe | Slowest batch of the first five seconds (ms) | Steal |
|---|---|---|---|---|---|
| **Packed** | 6.46 | **9.8** | 1.3 | 18, 10, 13, 9, 7 | 0.01 |
| Plain | 6.79 | 20.8 | 4.6 | 39, 28, 24, 26, 19 | 0.01 |
| Packed, and no zero-filling | 6.97 | 155 | 32.3 | 13, 10, 12, 8, 7 | 0.01 |
| Plain | 7.85 | 42.7 | 19.0 | 26, 31, 55, 67, 21 | 0.12 |
| Packed, and no zero-filling | 7.12 | 10.4 | 1.3 | 11, 10, 9, 9, 8 | 0.01 |
| **Packed** | 6.88 | **9.9** | 1.2 | 14, 11, 8, 11, 7 | 0.01 |

Packing ends the stalls at the start, and the p99 follows the probe. It does not prevent later stalls, as in the third run. On another machine, one packed run of 25 s had a p99 of 15.2 ms,
and one with `--shared-cores` on this machine had 44 ms, with 21 ms for the probe. Zero-filling stays, because the median was higher without it.

**With a calm disk, the p99 is still above 8.5 ms.** The slowest 1% then lose 1.0 to 2.0 ms to the write, and 1.0 to 2.5 ms to sending, beside a median of 6.5 to 6.9 ms.

The host later took 3 to 15 cores, so the runs of `million`, `mission_mixed`, `backup_restore` and `payments_day` that followed say nothing about their bounds.
**That run of `payments_day` failed its verification** at item 0 of a request, after latencies of up to 47 s and two view changes. The script cut off the rest of the message.
The likely cause is [a bug of the verifier](bugs/verifier-uses-log-time-for-holds.md), which took log time for running time. The two differed after that run's 9.3 s without replies.

## Beside busy processes

A [run](steady-checkpoints.md#a-third-machine-with-slow-phases) of `million` beside 32 busy loops had a p99 of 2.3 s, against 86 ms with `0230f188`. There are two effects.

- **The harness starved its own generator,** which had a nice value of 10. With it, both releases had a p99 of 9 to 24 s, with or without pacing, and the stages showed over 95% of it before the submission. The generator now has the usual share.
- **A regression remains.** With that fix in both and the files in memory, one pair had a p99 of 587 ms against 56 ms, with 0.54 and 0.25 cores of steal. Both served the whole rate, and only the new build ran with `--stages`.
  Its slowest 1% lost 447 ms before the primary had them, 85 ms in the acknowledgement and 113 ms in the apply queue, and only 5 ms in admission. That points at starved event loops and apply threads, and not at a late checkpoint. The cause was not isolated, and [later runs](core-placement.md#when-every-core-is-busy) did not repeat that figure.

A pacer that reserves the previous checkpoint's busy time was tried only with the starved generator, so its gain is unknown.
