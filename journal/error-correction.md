# Light loss and corruption

**Problem.** At 1% loss, 93% of the transmissions of a full batch lose a datagram, and the median of `light_loss` was twice that without loss. `corruption` had a p99 of 0.5 to 1.4 s
in its full runs, against a bound of 50 ms, for an unknown reason.

## Options

These are single runs of `light_loss` for 10 to 15 s on a dedicated 32-vCPU machine, with switches in one binary.

| Variant | p50 (ms) | p99 (ms) | Steal (cores) |
|---|---|---|---|
| Retransmission only | 11.1 | 24.0 | 0.04 |
| Early probes and copies of small packets from 0.1% loss on | 12.9 | 24.7 | 0.60 |
| **Coded fragments** | **7.1** | 24.4 | 0.10 |

Earlier probes gain nothing, because most losses are in the middle of a batch, where later packets reveal them at once. The cost is the round trip of the retransmission on each of three hops.

With coded fragments, the five slowest of 272 batches were all in the first second of the fault. Each connection needs one loss of its own before it codes, and that loss takes 22 datagrams
with it. **So the bound of 12 ms for the p99 is missed.** Coding all the time would avoid that, for 15% more traffic on every healthy link.
Some connections also paused their fragments after that first loss, because it made them look silent and lossy. That is fixed, but not measured.

## Design

A clean path already sends a QUIC packet of 32 KB in 22 datagrams, and its receiver already collects them. Recovery shards fit into that format, and QUIC never sees the loss.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Code | Reed-Solomon with three recovery shards, which loses one packet in 8,000 at 1% | Four interleaved XOR parities cost more, and lose one in 140 (calculated). |
| Library | `reed-solomon-simd`, which selects its instructions at run time | |
| Damage | A checksum in each datagram turns it into loss. | QUIC's tag detects it only for the whole packet. |
| Heavy loss | The earlier mechanisms take over above about 3%. | More shards would need the loss of datagrams, which the sender no longer sees. `loss_30` meets its bound without them. |

The library is made for large codes. Its decoder evaluates the error locator over the whole field, which its own benchmarks put at about 250 µs, and a fifth of the packets need decoding. Its trait
for engines allows a direct evaluation. It also computes 8 MiB of tables at its first use, so a thread does that, and until then the connection sends small packets.

## The cause of `corruption`

It is the benchmark's disk and host, and neither the damage nor the congestion controller. These runs had 40 million accounts and 1,000,000 transfers/s for 20 to 25 s.

| Data | Coded | p50 / p99 (ms) | Steal (cores) | p99 of a write, by replica (ms) | Reductions of a window |
|---|---|---|---|---|---|
| One shared disk | No | 26 / 2,624 | 3.4 | 133 to 182 | 72 |
| One shared disk | Yes | 30 / 3,037 | 6.1 | 138 to 187 | 0 |
| Memory | Yes | **5.4 / 16.3** | 0.01 | | 0 |

On the disk, each second has a p99 of 16 to 55 ms until about 8 to 14 s of load. Then writes take 100 ms and more, and requests wait for credit. The second run did that without any reduction of a window,
which refutes my guess about the controller. The steal appears only in the runs that write to the disk. No run had the data in memory without coding, so the gain of coding here is unknown.
**`corruption` still misses its bound on one disk that six replicas share.**
