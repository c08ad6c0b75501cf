# Which threads run on which cores

The first part is how `bench` came to divide the machine. The [second](#placement-by-the-product) is how a replica places its own threads, which replaced `pins_event_loop`.

## Cores for each replica in a benchmark

**Problem.** Six replicas, the emulator and the clients share one 32-vCPU machine. Its kernel packs waking threads onto few
vCPUs, so threads waited in run queues while most cores were idle. Replicas on separate machines do not compete like that.

**Method.** A script changed the affinities of the running threads of `mission` every 2 s, so that all layouts saw the same host.
The figures are from three runs of 72 s without steal time, with 8 s for each layout in each run. The p50 is the mean of the
seconds' medians, and the slowest batch is that of those 8 s.

| Layout | p50 (ms) | Slowest batch (ms) |
|---|---|---|
| No affinity | 7.64, 7.67, 7.79 | 13.8, 11.9, 12.2 |
| Four cores for each replica, and the harness anywhere | 7.12, 7.05, 7.34 | 12.3, 10.8, 11.2 |
| Four cores each, and the harness on the other eight | 7.05, 6.96, 7.00 | 14.9, 11.1, 11.4 |
| Four cores each, five for the emulator and three for the clients | 7.28, 6.92, 7.01 | 14.9, 10.5, 10.4 |
| The same, and background threads on one of the four | 6.93, 6.95, 7.09 | 10.6, 9.9, 9.6 |
| The same, and two cores for the network and the log, two for the rest | 6.86, 6.82, 6.92 | 13.7, 10.3, 9.3 |
| The same, and a core each for the loop, the apply thread and background threads | 6.87, 6.80, 6.67 | 12.8, 11.3, 10.3 |
| The same, and only the event loop has a core of its own | 6.82, 6.69, 6.65 | 9.3, 9.7, 9.2 |
| Four cores each, and each emulator thread on one of six cores | 6.89, 6.73, 6.99 | 9.9, 9.3, 10.1 |

Own cores gain 0.65 ms, a core for the event loop 0.35 ms more, and fixed cores for the emulator's threads 0.2 ms.
Separating the background threads gained 0.1 ms, which is the noise, and it would cap a checkpoint at one core.

A second set of three runs had 0.9 to 1.4 cores of steal time, so it shows little. The hope was a layout that is safe as a default:
the other threads avoid one core, but the loop may still leave it. That was no better than four plain cores (7.5, 9.4 and 11.3 ms against
7.5, 8.4 and 12.0), while the pinned loop had 6.9, 7.5 and 9.4, and with fixed emulator threads 6.9, 6.5 and 8.3.
In `million` the median of every layout varied from 8 to 18 ms between those runs, and no pinned layout was clearly the best.

**Decision.** `bench` gives each replica its own cores from its start, so it also sizes its pools for them. It sets
`network.pins_event_loop`, and pins each emulator thread. That key stays off by default, because a pinned loop cannot leave a core that
another process uses. Most of this is a gain of the harness and not of the product, so the report states it, and `--shared-cores` gives the other figure.

**Many small requests.** Their twelve client threads did not fit the harness's eight cores, which the emulator needs too. `single_transfers`
reached 90% of its rate and `many_clients_failover` 74%, with the generator 5 and 10 s late while each replica used two of its four cores.
A load with more client threads than cores for them now shares all cores.
On another machine and a later commit, both then reached their full rate, and `many_clients_failover` met its bounds.

## Placement by the product

**Problem.** With their files in memory, `mission` still had a p99 of 9.8 ms and `million` 12.1. In 7 s of `million`, a scheduler trace had 1,090 waits of over 0.7 ms by an apply thread behind
a worker that it had just woken, and 781 the other way round. This kernel wakes a thread on a core with a low average load, even if that core is busy at that instant.

### Layouts

A script changed the affinities of `0230f188` every 400 ms, on a dedicated 32-vCPU machine without steal time, with 40 million accounts and the files in memory. Each column is one run.
Cells have p50, p90 and p99 in ms. A row of `million` has about 16,000 requests, and one of `mission` 350.

**The p99 of such a row is mostly noise.** In a later run, the script died early, so nine rows were nearly the same layout. Their p99 was 8.8 to 11.5 ms, their p90 5.8 to 6.4, and their p50 4.6 to 4.7.

| Four cores for each replica, with the loop on core 0 | `million` | `mission` |
|---|---|---|
| Before: workers anywhere, and all others on 1 to 3 | 5.05, 7.05, 11.4 | 5.81, 6.83, 9.3 |
| Apply on 1, and all others on 2 and 3 | 4.93, 6.81, 10.6 | |
| **B:** also the log and clients on 2, one worker each on 2 and 3, and background threads on 3 | 4.80, 6.03, 9.1 | 5.38, 5.99, 7.5 |
| B with one sender each on 1, 2 and 3 (**chosen**) | 4.69, 6.00, 10.7 | 5.25, 5.79, 7.0 † |
| B with background threads on 1 and 3 | 4.84, 6.80, 13.7 | |
| B with background threads anywhere | 4.92, 7.35, 13.7 | 5.27, 6.14, 7.4 † |
| B with the client thread on 3, and senders and background threads on 1 to 3 | 4.84, 6.95, 12.8 | |

† With one of the harness's layouts below.

A core for the apply thread alone gains little, which was the wrong guess. Each worker needs a core too, and a checkpoint must stay off the apply thread's: its longer slice lets the apply thread preempt it,
but only while that has not had more than its fair half.

| All 32 cores shared | `million` | `mission` |
|---|---|---|
| No affinity | 4.85, 6.54, 9.6 | 5.67, 6.66, 7.6 |
| The loop and apply have a core each | 4.90, 6.78, 10.0 | 5.49, 6.44, 8.7 |
| The log writer too | 4.78, 6.41, 9.9 | |
| Four fixed cores | 4.66, 6.17, 10.3 | 5.17, 5.81, 7.7 |
| Five fixed cores (**chosen**) | 4.62, 5.86, 9.6 | |
| Five, and background threads anywhere | 4.64, 6.24, 9.7 | 5.07, 5.62, 7.7 |

With shared cores, placement gains 0.2 to 0.6 ms at the median and 0.7 to 1.0 at p90. No gain was shown at p99.

**Moving the harness's clients off the emulator's cores gained nothing, so `bench` is unchanged.** The emulator then waits less, and the clients wait for each other instead.

| Cores of the emulator, the clients and the generator, with B | `million` | `mission` |
|---|---|---|
| 6, and all 8 for the others (unchanged) | 4.80, 6.03, 9.1 | 5.38, 5.99, 7.5 |
| 6, and 2 for the others | 4.84, 6.47, 9.7 | 5.32, 6.04, 7.3, with each client thread on one core |
| 5, 2 and 1 | 4.76, 6.35, 9.9 | |
| 4, 3 and 1 | 4.71, 6.09, 18.0 | |

### Making it a safe default

| Question | Chosen | Not chosen |
|---|---|---|
| A state machine's threads inherit an affinity. | The loop and the apply thread are restricted only while they sleep, for 4.3 µs of system calls per sleep. | With a permanent pin, `available_parallelism` returns 1, and a pool that the application starts stays on that core. Repairing threads afterwards is too late for both. |
| A snapshot's threads inherit one too. | The state machine asks for the background role, as the ledger does. | A role only during sleeps would not keep a checkpoint off the apply thread's core, because it seldom sleeps. |
| Replicas on one machine must select different cores. | Each core is claimed by the name of an abstract socket. | Loads do not show a collision at 18 batches/s. An offset by replica id collides between clusters. |
| Another program uses a core. | The layout ends within 250 ms, and all threads may use all cores. | Moving single threads would need a second scheduler. |
| The replica's own load does not fit. | The same, from the threads' waits in `schedstat`. | A bound on its load misses one saturated core. |

The alternatives in this table were not built. The thresholds were chosen from the traces, and not tuned.

### Result

These are single runs of `39d9295e` on a dedicated 32-vCPU machine. All were verified. That commit also has a new runtime for the workers, and not yet the shorter commit path or the paced checkpoints.

| Load | `0230f188`: p50, p99 (ms), steal | With placement | Replicas that were placed |
|---|---|---|---|
| `mission` in memory, 60 s | 5.81, 9.3, 0.00, from the run above | 5.32, 7.1, 0.01 | All, throughout |
| `mission` with shared cores on disk, 45 s | | 6.11, **236**, 0.01 | All but one in one sample |
| `million` in memory, 80 s | 5.05, 11.4, 0.00, from the run above | 4.67, **10.1**, 0.05 | Mostly all, until the script that also changed priorities died |
| `million` in memory beside 16 busy loops, 12 s | 7.08, 19.5, 0.87 | 6.49, 19.6, 0.17 | None after the first sample. Both served 996,000/s. |
| `peak` in memory, 12 s | 5.20, 13.3, 0.03 | 5.01, 12.5, 0.04 | Mostly all |

The 236 ms were stalls of the disk: the slowest 1% spent 302 ms in log writes and their queue, and 3 ms in apply and its queue.

### When every core is busy

**Problem.** Beside 32 busy loops, [one run](disk-stalls.md#beside-busy-processes) of `million` had a p99 of 587 ms, against 56 ms with `0230f188`, whose event loop was always pinned.
The guess was that placement or its two system calls for each sleep caused that. It was the opposite: the foreign load ended the layout, and a thread without a layout makes no such call.
Linux then puts several of a replica's threads behind each other and a busy loop, and has no idle core to move them to.

Each cell is one verified run of `million` in memory on a dedicated 32-vCPU machine, with four cores for each replica. All served the whole rate. The runs alternated, and cells have p50, p99 (ms) and steal (cores).

| Variant | 4 million accounts, 12 s | 40 million accounts, 25 s, on another machine |
|---|---|---|
| `0230f188` | 16.6, 88, 1.65; 13.3, 30, 0.67 | |
| The layout ends | 15.5, 80, 1.64; 13.1, 67, 0.90 | 14.1, 46, 0.14; 12.4, 34, 0.04 |
| The same, and checkpoint threads have a nice value of 10 | 19.4, 77, 2.50; 11.8, 33, 0.55 | |
| The layout never ends | 12.3, 24, 0.43; 11.7, 24, 0.24 | |
| **It continues while other programs keep every allowed core busy** | | **11.0, 22, 0.00; 10.6, 21, 0.01** |

In the last column, the slowest 1% waited 15 and 12 ms in the apply queue without a layout, and 2.5 and 1.5 ms with it. The figure of 587 ms did not recur in any variant.

The rule applies only to a replica with at most five cores. With more, a layout would leave shares of the other cores unused, and that case was not measured.

### What remains without a disk

| Segment: typical, slowest 1% (ms) | `mission` | `million` | `peak` |
|---|---|---|---|
| To the primary | 1.02, 2.10 | 1.02, 3.19 | 1.12, 3.86 |
| Apply queue | 0.06, 0.61 | 0.09, 1.10 | 0.15, 3.32 |
| Apply | 0.52, 0.79 | 0.28, 0.67 | 0.28, 0.49 |
| The busiest event loop (cores) | 0.18 | 0.89 | 0.96 |

- **The primary's event loop comes first.** It waits for a core for only 1% of the time, so it needs less work and no better core. A quarter of its bursts of over 2 ms was in the kernel's `raw_spin_unlock_irqrestore`,
  probably after wake-ups of other threads. The rest of its profile is flat.
- **The apply queue is the previous batch's postings and ids,** which follow its reply. At 25 ns for each of 16,000 cold totals and 35 ns for each id, they take 0.7 ms, and only more threads can shorten that.
- **Apply itself is near its floor** of about 0.1 ms for the decisions of 8,000 transfers. It took 0.15 ms on disk, where the log write hides the preparation.
  In memory, 16,000 lookups of 59 ns take two workers 0.5 ms, and part of that shows.
- **A preempted prefault blocked page faults.** `MADV_POPULATE_WRITE` holds the read lock of the address space, a starting thread queues for the write lock, and faults queue behind that. With layout B, client threads
  waited so 10 times in 9 s, for up to 25 ms. The prefaulting threads now yield before each call, so that their slice ends outside it. That change is not measured.
