# Cores for each replica in a benchmark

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
