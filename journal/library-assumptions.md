# What the code assumes of quinn, rustls and Linux

The simulator replaces the transport and the disk, so it cannot find a wrong assumption about them. Each one below was read
against the source of quinn-proto 0.11.19, quinn-udp 0.6.3 and rustls 0.23.49, or against the manual pages and source of Linux. Read
them again when one of those crates is upgraded.

## Mismatches

| The code assumed | In fact | Change |
|---|---|---|
| A failed send is packet loss, worth only a debug message. | quinn-udp forbids fragmentation. On an interface with an MTU below the payload size, every full packet fails with `EMSGSIZE`. With an MTU of 1,400 on loopback no connection formed, nothing was logged, and `status` said that no replica runs. The manual expected small requests to work. | One warning names the size and the key to lower. The manual has the real symptom. |
| `ENOSPC` may be retried, whichever call returns it. | `fsync` may return it too, and Linux reports a failed write-back only once. The retry of a directory sync could then succeed without making a segment's name durable. This was not reproduced. | Every error of an `fsync` stops the replica. A write and `fallocate` stay retryable. |

Lowering the payload size to the MTU of the route was considered. It needs a QUIC configuration per peer, and would not
see a smaller MTU further along the path.

## Limits that cost only time

| Fact | Consequence |
|---|---|
| quinn discards a packet that is more than 128 behind the highest one, as a possible duplicate. | Deeper reordering is loss, although `packet_threshold` is off. |
| A stream with over 1,024 gaps closes its connection. The window of 4 MiB keeps full packets below that, but not small ones. | The link dials again, and the protocol resends. |
| One `EINVAL` or `EIO` from `sendmsg` ends segmentation offload on that socket for good, and loses that batch. An IPsec route causes it. | More system calls. The segment count is read before each batch. |
| With migration off, packets from a client's new address are dropped. | After a NAT rebinding the client dials again within the 5 s of the prober. |
| A sandbox may refuse `sched_setattr`. | Threads keep the default slice, and background threads their nice value. |

## Confirmed

| Of | Assumption | Evidence |
|---|---|---|
| quinn-proto | A connection uses the lower payload size of its ends. | `set_peer_params` lowers the MTU. The black hole detector, which would reset it to `min_mtu`, ignores losses of packets up to that size. |
| | `packet_threshold(u32::MAX)` turns that rule off. | It is added in 64 bits. |
| | The probe timeout has no useful cap. | Its exponent is limited to 16. |
| | An ACK delay of 25 ms is granted. | The limit is the larger of the RTT and 25 ms. |
| | A window above `u32::MAX` is not paced. | `Pacer::delay` |
| | A PING elicits a stateless reset. | The packet must exceed 21 bytes. Its header and tag have at least 27. |
| | A new heartbeat displaces old ones. | `send` with `drop` makes room. |
| | A stopped stream returns its credit, and granted credit is never revoked. | `stop` adds the unread bytes. A smaller window becomes a debt. |
| | Keys are updated before their limit. | `PacketBuilder::new` |
| quinn-udp | A batch has at most 64 segments and 65,507 bytes. | `get_max_segment_count` applies both, also to coalesced packets. |
| | A group of one packet needs no offload. | `effective_segment_size` |
| | `try_send` retries `EINTR`, and no ICMP error reaches a later call. | `send`. The error queue is off, and the sockets are not connected. |
| rustls | A client certificate is mandatory. | The default of `client_auth_mandatory`. Both verifiers delegate to the standard ones, also for signatures. |
| | No session is resumed, so each connection checks the current certificates. | Resumption and tickets are off. |
| Linux | Direct I/O is aligned. | `Block` has an alignment of 4,096, and all offsets and sizes count blocks. |
| | A file that is cut inside a block reads as damage. | On ext4, the read that follows a short one returns 0 and not `EINVAL`. |
| | A short or failed write may leave any part written. | write(2). `write_all_at` continues a short one, and `Disk::write_blocks` promises nothing after an error. |
| | A new name is durable only after a sync of its directory. | fsync(2). Segments, chunk files and the data directory's new ancestors have one, and `atomic-write-file` makes its own. |
| | A thread may choose its slice without privileges. | From 6.12 on, between 0.1 and 100 ms, and zero selects the default. Raising the nice value needs none either. |

open(2) forbids `fork` during direct I/O into private memory. A replica starts no process. If an application does, a
damaged read or write fails its checksum.
