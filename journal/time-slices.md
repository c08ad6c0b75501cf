# Stalls behind threads that compute

## Problem

Full-size runs had stalls of 10 to 20 ms that no disk write explained, most of them while a checkpoint was encoded. The machine had
25 idle cores, and the checkpoint's threads had a nice value of 10, so scheduling had been ruled out.

## Cause

A scheduler trace of the default load on an idle 32-vCPU machine showed that 64% of the emulator's wake-ups, 86% of a network
thread's and 69% of the log writer's went to a core that was busy. This guest kernel packs threads onto few vCPUs. An earlier test
with six sleeping threads had not shown that.

A small C program then put a thread that sleeps for 1.5 ms on one core with a thread that computes for 10 ms at a time:

| The computing thread has | The sleeper has | Its wake-up latency at p99, p99.8 (ms) |
|---|---|---|
| The defaults | The defaults | 5.6, 6.6 |
| Nice 10 | The defaults | 5.7, 6.1 |
| `SCHED_IDLE` | The defaults | 0.19, 0.25 |
| Nice 10 and a slice of 50 ms | The defaults | 0.14, 0.17 |
| The defaults | A slice of 0.1 ms | 0.14, 0.19 |

Under EEVDF the running thread keeps its core for its slice, and until the next tick, unless the waking one has a shorter slice.

## Options

Three alternating runs each on an otherwise idle 32-vCPU machine, with the default load. The first table has 40 million accounts
and 50 s, which include checkpoints.

| Option | p50 (ms) | p99 (ms) | p99.9 (ms) |
|---|---|---|---|
| Default slices | 5.59, 5.54, 5.43 | 13.0, 8.3, 8.0 | 21.4, 11.0, 9.5 |
| 4 or 5 ms for threads that compute (**chosen**) | 5.35, 5.39, 5.63 | 7.9, 7.7, 8.5 | 9.5, 8.6, 10.1 |
| The same, and four cores of its own for each replica | 5.24, 5.16, 5.15 | 7.9, 7.8, 7.7 | 8.9, 9.9, 8.8 |

The worst second had a p99 of 23, 21 and 10 ms with default slices, and 10, 10 and 14 ms with long ones. The gain is in rare stalls,
and the third run does not show it.

With 2 million accounts and 10 s, each on top of the chosen option:

| Option | p50 (ms) | p99 (ms) | Verdict |
|---|---|---|---|
| None | 5.31, 5.66, 6.04 | 8.0, 8.5, 8.7 | |
| A slice of 0.1 ms for network, log and protocol threads | 5.59, 5.54, 6.02 | 8.3, 8.6, 9.2 | No gain. On 8 nearly saturated cores it raised p50 from 11-13 to 18-22 ms. Commit `cab3e48` has it. |
| Network threads poll for 0.5 ms before they sleep | 5.88, 5.99, 6.89 | 9.4, 9.4, 11.6 | Slower, at four times the CPU time. |
| The emulator spins for the last 0.15 ms of a delay | 5.42, 5.55, 5.64 | 7.9, 8.0, 8.5 | Within the noise, for 1.5 cores. |
| 24 emulator threads instead of 12 | 5.48, 5.56, 5.54 | 8.0, 9.0, 8.3 | Within the noise. |

`SCHED_IDLE` was rejected because such a thread can starve while it holds a lock, and a checkpoint must finish under overload too.
The harness does not pin replicas: four cores are too few for the primary at 2,000,000 transfers/s, and users' replicas are not pinned.
