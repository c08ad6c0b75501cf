# Threads and the async client

## Problem

Up to 2 million calls/s pass through the client, from any thread, in call order. On a replica, nothing
may delay the protocol thread's heartbeats.

## Choices

Only the chosen designs were built. The alternatives were rejected by reasoning.

- **A mutex, not an actor task.** A caller locks the sans-I/O client and hands the message to the
  transport. An actor would add a wake-up in each direction, and could not refuse a call at once.
- **No timer per call.** One task per client sleeps until the earliest deadline. Deadlines are found by
  a scan when one is due, instead of a heap operation per call.
- **`submit` refuses and `enqueue` waits.** A call whose order is fixed when it is made cannot also wait
  for room without an unbounded queue of waiting calls.
- **Unbounded channels, bounded at their sources.** A full bounded channel would block the protocol
  thread. Network events hold inbound credit, and the protocol limits its own outstanding commands.
- **A monitor thread logs,** from status snapshots, because a write to a full pipe blocks. It misses
  states that last under 20 ms.
- **The lock before the port.** A second process with another listen address would otherwise connect to
  the peers under the first one's id before it failed.

## Figures

`cargo run --release -p vsrlog --example throughput -- REPLICAS CLIENTS IN_FLIGHT BYTES`: a closed loop
for 3 s, in one process, on loopback, with TLS and syncs. The 32-vCPU machine was shared with builds and
tests (load average 17 or more), so these show the order of magnitude only. All runs are listed.

| Arguments | Requests/s | p50 | p99 |
|---|---|---|---|
| 1 1 1 64 | 1,154 | 0.81 ms | 1.7 ms |
| the same on tmpfs | 2,256 | 0.41 ms | 0.89 ms |
| 3 1 1 64 | 515; 639 | 1.7; 1.5 ms | 4.0; 2.8 ms |
| the same on tmpfs | 1,151 | 0.84 ms | 1.5 ms |
| 3 1 256 64 | 82,000 | 2.4 ms | 17 ms |
| 3 32 256 64 | 958,000; 952,000 | 8.0; 7.9 ms | 15; 19 ms |
| 6 32 256 64 | 641,000 | 12 ms | 23 ms |
| 6 4 4 524288 | 416 | 36 ms | 73 ms |
| 6 2000 1 64 | 57,000; 35,000; 47,000 | 27; 25; 33 ms | 155; 166; 188 ms |
| the same on tmpfs | 35,000 | 52 ms | 212 ms |

At 952,000 requests/s the profile is flat. The client's threads, with QUIC, take 38% of the samples, the
primary's apply thread 5.6% and its protocol thread 5.1%. The largest symbols (5.7%) are the reference
counts of the one request buffer that the example shares between threads.

With 2,000 clients the rate is far lower and does not depend on the disk. Most samples are in the
client's and the network threads, and the profiled run had changed its primary. The cause is not
established.
