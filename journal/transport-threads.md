# Threads and sockets of the transport

## Problem
A 512 KiB request is 375 packets at a 1,500-byte MTU, and crosses two hops, the second to five
backups at once. Heartbeats must not wait behind clients, handshakes or repair, and a replica has
one UDP port.

## Options
- **`quinn` on tokio.** Not built. One endpoint task receives for all connections, so one socket
  buffer and one task are shared by heartbeats and client floods; timers round up to 1 ms; and a
  PING cannot be sent past a full congestion window (see `transport-loss-recovery.md`).
- **`quinn-proto` with our own loop.** Chosen. The same `Driver` runs on a thread for replicas and in
  a tokio task for clients. An `SO_REUSEPORT` group with a 13-instruction BPF program routes by the
  first byte of the connection id, so each peer has its own socket buffer and thread.

Two details came from reasoning about receive offload, which merges the packets of one 4-tuple and
routes them by the first: dialers use ephemeral ports, and all connections of a client socket use
one route. A misrouted packet is forwarded between threads, so neither matters for correctness.

## Figures
`examples/transport_bench.rs`, on the 32-vCPU machine with a load average of 10 to 50 from other
work. Three runs of the final code, p50:

| 512 KiB, from `send` to the verified message | Run 1 | Run 2 | Run 3 | 2 cores |
|---|---|---|---|---|
| Client to primary | 0.94 ms | 0.92 | 1.07 | 1.46 |
| Primary to the second of five backups | 0.75 | 0.78 | 0.90 | 1.88 |
| Primary to the last | 1.04 | 1.32 | 1.51 | 3.40 |

The goal of 0.5 ms is missed. A trace of every turn shows 1.3 to 1.5 µs per packet on each side,
which is 0.5 ms by itself; the sides overlap, and two wake-ups, the first batch and the checksum add
the rest. The profile is flat: AES-GCM is about 10%, copies 10%, wake-ups 17%, and no function of
quinn exceeds about 2%.

| Change | Effect by itself |
|---|---|
| Spin for 150 µs after a large batch | None: 1.01, 1.19 ms without; 1.11, 1.16 with. The guess that the receiver sleeps between batches was wrong: it is the slower side. Not committed. |
| Defer ACKs for up to 0.5 ms inside a large message | 0.94, 0.90, 0.89 ms without; 0.81, 0.79, 1.09 with (the last run was slower in every figure). Kept, only after 32 KiB arrived in order, so that lossy and narrow paths still get prompt ACKs. |
| P-256 keys | 10,000 handshakes took 5.6 s, because rcgen defaults to P-384; now 2.4 to 2.7 s, limited by two client threads. |

Not tried: striping a large message over two connections and threads, which is the only way left to
halve the per-packet time. Jumbo frames (`udp_payload_size`) would too, where a network has them.

## Page faults
In `mission.toml` (500,000 accounts, 10 s) the transport lost almost no packets and never reduced a
window, yet one large request in 13 took about 10 ms from its header to its last byte, and none near
the end of the run. The microbenchmark had hidden this because it frees each body at once; a replica
retains them, so its heap grows, and the likely cause is the first touch of a huge page. `BodyPool`
now touches spare buffers on a background thread.

| One run each, load average 35 | Header to last byte: p50, p90, p99 | Commit p99 |
|---|---|---|
| Without the pool | 0.75, 1.44, 10.6 ms | 24.9 ms |
| With it | 0.73, 1.17, 4.9 ms | 16.0 ms |

A second pair was cut short, so this needs repeating on a quiet machine. The pool costs up to a
quarter more memory per body of 2 KiB to 2 MiB, and up to about 80 MiB of spares.

## Cost when idle
10,000 idle client connections cost 5 to 7% of a core and 28 KiB per end, both ends counted,
because a socket probes one connection per replica and not each. Heartbeats every 5 ms cost 13 to
16% of a core per replica (6% when all six share two cores), against a goal of 5%: about 2,500
wake-ups per second on five threads. That is the price of a thread per peer. Fewer heartbeats
between backups would reduce it in proportion.
