# A state transfer never ends on a path with jitter

**Found by** the [runs on six machines](../six-machines.md). A transfer fetched no chunk for 8 to 28 s at a time, and started again with a newer checkpoint.

**Cause.** A transfer requests no chunk while it fetches the log after its checkpoint, because peers trim the log and keep the chunks.
If that fetch is slower than the live log, the gap never closes, the peers trim it, and the replica pins a newer checkpoint. Nothing times out.

One way to make it that slow is jitter. The bulk connection took 12 ACKs with over 2 ms of delay, about 6 ms, for a standing queue. The next ACK with less
jitter then seemed to confirm the reduction. In the link model, with up to 3 ms each way, it got 5% of an idle link, and an interactive connection 81%.
Three replica processes with that jitter log the same pattern as the six machines. So does a `repair_window_bytes` that is too small for the round trip, apart from the restarts.
The windows on the six machines were not recorded, so it is inferred that jitter was their limit.

**Fix.** A delay within the interactive target of 5 ms reduces the bulk window only if it lasts 100 ms. The window does not grow meanwhile.
Other connections are unchanged.

**Test.** `jitter_leaves_a_bulk_flow_most_of_the_rate_of_an_interactive_one`.

## Options

The first three rows are fractions of the link in the model.

| | Before | 30 ms | **100 ms** | 100 ms for any delay |
|---|---|---|---|---|
| Alone, 3 ms of jitter | 5% | 29% | 69% | 77% |
| Beside an interactive flow, 100 Mbit/s | 25% | 25% | 27% | 35% |
| The same, 1 Gbit/s | 3% | 7% | 21% | 34% |
| Its own mean queue, 1 Gbit/s | 1.2 ms | 1.9 ms | 2.4 ms | 2.4 ms |

These were tried on real processes, in one or two runs each:

- One chunk in flight while the gap is fetched. Chunks arrived, but the transfer still restarted, because the log was no faster. It was not kept.
- A `repair_window_bytes` of 16 MiB. The lag still grew.
- The interactive controller, or Cubic, on the bulk connection. Both closed the gap, but neither yields to new entries.

## Measurements

One of three replicas was erased, with 4 million accounts, a round trip of 2.5 ms, and data directories in memory. Old and new ran at the same time
on a machine with three to seven runnable threads per core, which adds its own jitter. The cells are the seconds that the transfer took.

| Path | Offered transfers/s | Before | After |
|---|---|---|---|
| 2 ms of jitter | 150,000 | 7, 3, 1 | 4, 4, 1 |
| 2 ms of jitter | 400,000 | 12 | 2 |
| 3 ms of jitter | 150,000 | 17, over 28, 17, over 23 | 4, 4, 1, 1 |
| 3 ms of jitter | 400,000 | No end within about 40 s, in four runs | 26 in one run, and no end in three |
| The receiver is stopped half of the time, for 5 ms on average | 400,000 | 10, 8, and no end in one run | 10, 18, and a growing lag without a transfer in one run |
| 10 MiB/s to the receiver | 150,000 | No end under load; the clients' p99 was 37 ms | 20; 36 ms |

With 400,000/s and either 3 ms of jitter or the stops, the cluster itself was often below the offered rate.

**Cost.** Repair takes more of a link that it shares with replication: 3.3 to 3.9 MB/s of 100 Mbit/s in `network_bench shared`, where an earlier run on a calmer machine
had 2.5 to 2.7. The effect on the p99 of `far_behind` was not measured.

**What remains.** Longer pauses of a host are not helped. [Catching up under load](../catch-up.md) removes the other causes.
