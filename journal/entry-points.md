# Every replica is an entry point

## Problem
On six 8-core machines the primary spent 30 to 58 µs per small request on its client connections while five backups
idled. With 10,000 clients the cluster reached 62,000 to 112,000 of 150,000 requests/s, and changed views. Each client held six
connections, and a failover made every client resend. Four mechanisms patched around that: `AwaitReply`, two thresholds for
replies from backups, a relay of last resort, and a limit on QUIC's probes.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who routes a reply? | The entry point, for the requests that are pending there | A route per session in the executor keeps answering after the client has moved, and needs a bound and an owner check. |
| How is a lost bundle noticed? | A fence behind it, returned at the commit | A timeout resends what is only queued. Resending by the entry point never ends for a request whose predecessor is missing. |
| What does the window count? | Bytes not yet seen in a `Prepare` | Bytes not yet applied would shrink it to 1 MiB behind a slow disk, and forbid a backlog of 50,000 ops. |
| Who answers a registration? | The primary, through the entry point | The entry point's limits may differ from the primary's, and its executor cannot look up a nonce. |
| Who gets acknowledgements? | The entry points that a `Prepare` names: two each, plus one `Commit` | All-to-all costs 25 messages per `Prepare`. |
| Who judges an entry point? | The primary, in its heartbeats | Opinions of several replicas must be merged, and an isolated one calls all others dead. A short timeout in the client moves everybody under overload. |
| Where is batching? | In the core, from 25,000 ops/s | In the host, each of six bundles per interval would become a `Prepare`. |

## Wrong guesses
- **A replica can rate its own lag.** In `flapping_backup` the deaf replica had lengthened its own timeout while it flapped, and
  p99 was 423 ms in the second of that fault. The primary now measures the lag, against the median and beyond that replica's round trip.
- **Recent samples are the best estimate of distance.** Under load they were queueing delays, so clients changed zones and spares, and handshakes
  took about a sixth of the threads' time on both sides. The minimum now covers at least 10 minutes, and a spare is kept while it is recommended.
- **One limit for leaving and returning.** A script showed a replica near the limit being excluded twice. A return now needs half the lag.
- **A retry of a pending request can always be dropped.** Not if its first copy was forwarded ahead of a lost predecessor: under a continuous
  load the tail would be lost again in each round. Such a retry replaces the first copy.

## Measurements
The base is `a1dde4d`. The new binary also has the other changes of this release, so no figure is this change's own gain.
Runs are short and have 1 to 2 million accounts. Latencies are p50/p99 in ms.

| `mission`, 6 s, 32 vCPUs, alternately, steal under 0.03 cores | Runs | Replicas' cores |
|---|---|---|
| Base | 6.6/17.2, 6.6/17.0, 7.0/20.6 | 2.2 |
| New | 7.2/10.1, 7.2/11.1, 7.2/10.8 | 1.9 |

The median is worse, probably because a large body is no longer forwarded while it arrives.

| 10,000 clients, 150,000 requests/s, six 8-core machines | Result | View changes |
|---|---|---|
| Before this change | 62,000/s | Several |
| New | 82/803 | 0 |
| With the prefetch of connections | 155/2,159, 168/1,271 | 1 (to a nearer replica), 0 |
| With the prefetch and the probe limiter | 320/2,292 | 0 |

The six replicas use 2.1 to 2.6 cores each, so the primary is no longer the limit. The limiter gained nothing, and is deleted.

**`single_transfers` on one machine misses its goals.** Without the prefetch it had 1,137/2,486 and 351/1,607, and with it 14/88, 497/1,576 and
173/800, at 13 to 15 cores for the replicas and 8 to 10 for the clients. That is too noisy to prove the prefetch. Nearly all of the latency is the lateness of the generator,
whose threads saturate. One run of `many_clients_failover` had a gap of 23 ms and one view change, but reached only 88% of its rate.

A request costs about 55 µs in the client and as much in its entry point, against a floor of 4.5 µs for three warm passes through QUIC. The profile is flat.
A connection is used every 66 ms, so its state is cold for the request, for the reply and for the reply's ACK, which quinn delays by at most 25 ms.
Six cores therefore need fewer connections, which the scenario forbids, or a smaller state per connection than quinn's.

| One 8-core machine, one run each | Base | New |
|---|---|---|
| `loss_30` | 24/59 | 22/87 |
| `loss_30_failover`, and its gap | 20/48, 56 ms | 21/100, 101 ms |
| `zone_loss`, and its gap | 6.3/30, 81 ms | 6.5/47, 87 ms |

Under loss the tail is longer, probably because a request has one more lossy hop and only one replica answers it.
