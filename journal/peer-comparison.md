# Comparing with other systems

## Problem

TigerBeetle, `ultima_cluster` and etcd each have their own benchmark. Those of the first two are closed loops that
never kill a leader, and TigerBeetle's rounds latency to a millisecond. Their figures cannot stand beside those of an
open loop.

## Options

| Option | Result |
|---|---|
| Parse each maker's benchmark | No open loop, no gap, and different data. Kept only for the shared-memory client of `ultima_cluster`. |
| A Python driver | Not tried: it would limit the systems that do a million items/s. |
| `fernhollow bench` with zero delay for our side | It adds the emulator's hop, and has no closed loop or plain log. |
| One Rust generator, with an adapter for each client library | Chosen. vsrlog is one of its systems, so both sides get the same code. |

The generator does not limit the peers. It drives vsrlog at 4.6 million records/s, and `ultima_cluster` at 711,000 to
855,000/s where the maker's own remote client reached 725,000/s.

## Tuning the peers

Single runs of 2 s with three replicas on an idle 32-vCPU machine. Equal settings differ by up to half between runs, so
only large effects count.

| `ultima_cluster`, admission window | 4,096 in flight | With `UC2_APPLY_IDLE=spin` | Shared memory |
|---|---|---|---|
| 256 KiB, the default | 391k/s, p99 69 ms | 725k/s, 7.6 ms | 972k/s, 7.2 ms |
| 1 MiB | 711k/s, 8.5 ms | 779k/s, 7.2 ms | 962k/s, 5.8 ms |
| 4 MiB, chosen | 855k/s, 6.6 ms | 831k/s, 7.1 ms | 653k/s, 15 ms |

16,384 or 65,536 in flight gave 636,000 to 937,000/s at a p99 of 27 to 82 ms. With five replicas spinning loses, because
the polling threads then need more cores than there are: 534,000 to 616,000/s with it, and 575,000 to 707,000/s without
(three runs each).

| etcd | 256 in flight | 1,024 in flight |
|---|---|---|
| 1 connection | 24.4k/s, p99 25 ms | 27.2k/s |
| 4 connections | 33.6k/s, 19 ms | 36.5k/s |
| 32 connections | 31.1k/s, 17 ms | 30.0k/s |
| 4 connections and `GOGC=800`, chosen | 38.0k/s, 14 ms | 36.1k/s |

Single runs of 5 s with six replicas on 8 vCPUs, with 1 GiB and 2 GiB of grid cache:

| TigerBeetle sessions | p50 at 1,000 requests/s | Full batches, one per session |
|---|---|---|
| 1, chosen for latency | 2.4, 2.1 ms | 134k, 157k/s |
| 4, chosen for throughput | 24, 13 ms | 171k, 155k/s |
| 8 | 70, 69 ms | 131k, 134k/s |

Turning off its commit stalls (`--commit-stall-probability=0/1`) did not raise the throughput: 146,000/s. The reported
runs, on another machine of that size and with shorter loads, reached 125,000 to 128,000/s.

## Wrong turns

- etcd's first gap was 2,084 ms, which was the adapter's own retry timeout. A follower drops what it has forwarded to a dead
  leader, and the load had ended before the election did, so no new request showed the recovery. The load must outlast the
  election. The p99 of etcd's `kill` row is still that timeout, so only the gap is reported.
- A light load directly after creating TigerBeetle's accounts had a p99 of 88 ms, and 12 ms after a run of `closed:1`,
  presumably because it compacts a little with each op. `closed:1` therefore comes first.
- More sessions were expected to help TigerBeetle at low rates. One session merges the waiting calls, and wins by ten times.
- Deleting a killed server's files frees no space until the process has ended, so the next run refused to start. The
  cluster now waits for its processes.

## The ledger beside TigerBeetle

Six replicas, on an 8-vCPU AMD EPYC virtual machine with 32 GiB, which is small for both. `fernhollow` is at commit
`2c16471a`. Small batches come from one session, and full ones from up to four. TigerBeetle was not run on the larger
machine.

| Load | System | Transfers/s | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| `closed:1` | `fernhollow` | 437, 521, 281 | 2.2, 1.8, 3.2 | 4.2, 3.4, 8.5 |
| | TigerBeetle | 544, 413, 279 | 1.4, 1.6, 2.3 | 16, 28, 44 |
| `open:100` | `fernhollow` | as offered | 2.5, 2.9, 4.3 | 4.8, 5.2, 9.3 |
| | TigerBeetle | as offered | 2.5, 3.2, 3.5 | 42, 12, 11 |
| `open:2000x100` | `fernhollow` | as offered | 3.7, 3.3, 4.9 | 10.9, 5.7, 10.3 |
| | TigerBeetle | as offered | 4.2, 4.6, 6.4 | 8.0, 9.6, 21 |
| `open:5000x100` | TigerBeetle | as offered | 5.0, 5.2, 7.1 | 45, 69, 43 |
| `open:20000x100` | `fernhollow` | as offered | 3.6, 3.7, 4.4 | 7.8, 7.7, 11.5 |
| | TigerBeetle | as offered | 12, 8.0, 11 | 206, 158, 175 |
| `open:150000x100` | `fernhollow` | as offered | 3.5, 4.3, 4.4 | 7.3, 10.2, 11.5 |
| `open:500000x100` | `fernhollow` | as offered | 4.9, 4.1, 6.1 | 12.9, 10.2, 15.5 |
| `closed:1x8000` | `fernhollow` | 1.47M, 1.20M, 1.39M | 5.3, 6.4, 5.4 | 8.6, 12.8, 10.9 |
| | TigerBeetle | 120k, 109k, 112k | 64, 70, 76 | 123, 144, 102 |
| `closed:4x8000` | `fernhollow` | 2.55M, 2.02M, 2.30M | 12, 15, 13 | 27, 37, 28 |
| | TigerBeetle | 128k, 125k, 125k | 200, 196, 195 | 463, 503, 574 |

| | `fernhollow` | TigerBeetle |
|---|---|---|
| Highest offered rate with a median p99 under 10 ms | 20,000/s, but not 2,000/s | 2,000/s |
| Gap after the primary is killed (ms) | 67, 65, 69 | 606, 272, 322 |

`fernhollow` has 18 times the throughput, for less work per transfer. TigerBeetle answers a lone request sooner at the
median. On this machine the p99 of `fernhollow` is near 10 ms at every rate, and the row for 2,000/s has only 70 requests
per run. Six TigerBeetle replicas are meant to have six disks, so sharing one probably costs it more.

TigerBeetle was commit `52ad553` in release mode, between 0.17.8 and 0.17.9, with the Rust client 0.17.9 and 2 GiB of grid cache.
