# The speed of each client interface

## Problem

One client that pipelined 64-byte records by separate calls reached 82,000/s, against a goal of 1.5 million.
Each call was an op, with a header, two checksums and a reply, and at most 256 were in flight.

All figures are from `cargo run --release -p vsrlog --example benchmark`, on 16 cores that were shared with
builds and tests (load average 30 to 50), with the data on tmpfs, where a sync is free. Runs took 0.7 to 2 s,
too short for a steady state of checkpoints. They compare designs; they are not the product's figures.

## A coalescer without a timer

With nothing in flight, the caller sends at once. Otherwise the call joins a batch that a task sends as soon as
it runs, with at most 8 batches in flight, or that goes by itself at 128 KiB. Sending only on a reply was
rejected without being built: every second call of a light load would wait a whole round trip. Callers share
one completion per batch, so a call costs a lock, a copy and a reference count.

| 64-byte appends, 16,384 in flight | Million/s, three alternated runs |
|---|---|
| 3 replicas | 3.60, 3.15, 3.26 |
| 3 replicas, blocking client | 2.95, 3.58, 3.51 |
| 3 replicas, and 4 subscribers in the same process | 1.99, 2.78, 2.43 |
| 6 replicas | 1.47, 2.06, 1.88 |

Under a load average above 50, single runs gave 1.29 (3 replicas) and 0.34 (6 replicas). The subscribers
receive four times the appended bytes on the same busy cores; their effect on separate machines is not measured.

## The worst gap: one op per call

| `max_requests_in_flight` | `submit`, thousands/s | Typed `submit` |
|---|---|---|
| 256 | 80, 79, 106 | 77, 87, 99 |
| **1,024** | 154, 179, 89 | 163, 162, 155 |
| 256, in an earlier series under more load | 54, 51, 60 | 42, 47, 49 |
| 4,096, in that series | 91, 65, 56 | 129, 112, 119 |
| 16,384, in that series | 159, 108, 95 | 97, 116, 71 |

The default is now 1,024. Beyond it the profile is flat, and a window of large replies overflows the 64 MiB
queue of a client's connection sooner. 256 reads of 1 MiB in flight already do that, and fall from 341 to
134 MiB/s, so the window of reads stays at 256 although 4,096 doubled the rate of small ones.

Typed requests are not coalesced. It would close the remaining factor of 20, but two requests would share an op
number, which applications use as a unique id or a fencing token.

## Every interface

Each cell is the median latency of one call at a time, and the pipelined rate. One run each.

| Interface | Replicas | 64 B | 1 KiB | 1 MiB |
|---|---|---|---|---|
| Append | 3 | 0.86 ms; 3,315,514/s | 0.79 ms; 301,361/s | 6.24 ms; 334/s |
| Subscribe | 3 | 1.32 ms; 2,578,679/s | 1.52 ms; 148,043/s | 9.14 ms; 203/s |
| Submit | 3 | 0.89 ms; 149,794/s | 0.83 ms; 113,396/s | 5.29 ms; 359/s |
| SubmitLocal | 3 | 0.73 ms; 224,702/s | 0.75 ms; 40,530/s | 6.84 ms; 207/s |
| SubmitTyped | 3 | 0.96 ms; 172,234/s | 0.92 ms; 63,697/s | 9.56 ms; 247/s |
| ReadPrimary | 3 | 0.45 ms; 88,090/s | 1.01 ms; 76,951/s | 5.00 ms; 285/s |
| ReadBackup | 3 | 1.34 ms; 62,038/s | 1.18 ms; 53,251/s | 7.19 ms; 266/s |
| ReadStale | 3 | 0.73 ms; 122,588/s | 0.20 ms; 100,926/s | 3.50 ms; 301/s |
| Append | 6 | 1.61 ms; 335,676/s | 1.43 ms; 43,955/s | 20.89 ms; 59/s |
| Submit | 6 | 1.23 ms; 43,192/s | 1.77 ms; 39,841/s | 17.33 ms; 71/s |
| ReadPrimary | 6 | 0.68 ms; 90,689/s | 0.59 ms; 51,744/s | 5.94 ms; 245/s |
| ReadBackup | 6 | 1.46 ms; 50,682/s | 1.27 ms; 38,438/s | 8.14 ms; 187/s |

## One op per call, again

Three limits held one pipelining client down: 1,024 requests in flight, 512 unprocessed messages per client at the
replica, and a protocol step every 500 µs. They are now 16,384 and 8,192 (a status query counts 16, and a step
takes clients' messages for at most 1 ms). Beyond 1,024 requests the client keeps its expected replies within
`max_in_flight_bytes`, which answers the objection above. Its table of calls became a B-tree, because the hash
table's cache misses were a seventh of the profile of its two threads.

| `submit`, 64 B, 3 replicas, thousands/s | Before | After |
|---|---|---|
| 14 cores of a machine at a load average of 70, tmpfs (8,192 in flight, hash table) | 248 | 440 |
| The same 14 cores at a load average of 25 | 337 | 526 |
| A nested virtual machine with 8 cores, disk | 227 | 412, 271 |

The goal of 1,440,000 is missed on these machines; `Append`, which coalesces, is the interface that reaches it. The
busiest thread is the client's socket task, which encodes, encrypts, decrypts and completes every call. The next
step would be one message for a run of requests or replies, since two thirds of their bytes are headers.
