# The latency cost of the safety fixes in 0.2.0

## Problem

A first comparison suggested that the fixes had slowed the main job. All times are in milliseconds, one per run.

| Scenario | Figure | da86d9a9 | aeba9d12 |
| --- | --- | --- | --- |
| `mission`, 40 s | p50 | 8.0, 7.7, 8.0 | 8.9, 8.0, 9.5 |
| `mission`, 40 s | p99 | 12.5, 11.3, 11.8 | 13.1, 11.7, 14.3 |
| `million`, 25 s | p50 | 7.3, 7.0 | 7.9, 7.9 |
| `million`, 25 s | Longest gap | 8 | 15, with more steal time |

## Method

Each later run was `fernhollow bench scenarios/NAME.toml --max-duration-s 18`, from a release build, on an otherwise idle virtual
machine with 32 AMD EPYC cores. The old and the new code ran alternately, and every run verified its answers. A temporary patch
disabled single mechanisms by an environment variable, and those variants ran in random order. A run of `mission` has only about
340 requests, so its p99 is about its fourth slowest request, and it completes at most one checkpoint.

## Results

The first machine compared da86d9a9 with a2f0cc42.

| Scenario | Code | p50 | p99 | Longest gap |
| --- | --- | --- | --- | --- |
| `million` | da86d9a9 | 6.83, 7.22, 7.44 | 14.78, 20.54, 15.01 | 7, 26, 23 |
| `million` | a2f0cc42 | 6.96, 7.11, 7.38 | 11.68, 12.69, 12.91 | 5, 6, 6 |
| `mission` | da86d9a9 | 7.70, 7.56, 7.72 | 10.29, 11.18, 11.02 | 11, 12, 11 |
| `mission` | a2f0cc42 | 7.88, 7.66, 8.57 | 10.63, 11.08, 11.18 | 10, 11, 14 |
| `mission` | a2f0cc42 without the four mechanisms below, and with `MIMALLOC_PURGE_DELAY=-1` | 7.53, 7.63, 7.92 | 11.29, 11.41, 11.65 | 11, 12, 13 |

The second machine ran `mission` on dd9bd50a with one mechanism disabled at a time. The cost is the median p50 with the mechanism
minus that without it. Each cost is below the range of 0.32 ms between the runs of the unchanged dd9bd50a.

| Code | p50 | p99 | Cost |
| --- | --- | --- | --- |
| da86d9a9 | 7.82, 7.70, 7.55 | 21.10, 11.53, 10.62 | |
| dd9bd50a | 7.73, 8.05, 7.95 | 11.44, 11.89, 11.48 | |
| Without the reply mark's superblock writes (ea1aaa2e) | 7.79, 7.85, 8.11 | 13.37, 12.21, 12.07 | 0.10 |
| Without idle checkpoints (ea1aaa2e) | 7.93, 7.85, 7.88 | 11.06, 11.67, 11.19 | 0.07 |
| Without the read-back of chunks (3058776e) | 7.82, 8.07, 8.07 | 10.21, 11.35, 11.34 | -0.12 |
| Without the restart record (ee27043c) | 7.48, 8.29, 8.05 | 11.28, 12.21, 12.63 | -0.10 |

The p50 of `mission` follows the CPU usage of the network emulator, whose code has not changed. This table has the median p50 of
the runs on both machines, with all variants.

| Emulator's cores | da86d9a9 | New code |
| --- | --- | --- |
| 0.31 to 0.32 | 7.70 (5 runs) | 7.63 (5 runs) |
| 0.33 | 7.82 (1 run) | 7.82 (5 runs) |
| 0.34 | No run | 7.94 (6 runs) |
| 0.35 to 0.36 | No run | 8.11 (5 runs) |

That suggests a varying speed of the host. It does not prove it: only the new code has runs in the last two rows, so the new code
may also cause the emulator's additional work.

## Wrong guesses

- The gaps between the requests of `mission` often exceed the idle delay of 100 ms. But the interval between idle checkpoints is
  the size of the last checkpoint divided by 64 KiB/s, which is hours for 40 million accounts. Only the first one can occur in a run.
- The restart record is a checksum and a copy into a mapped page, without a system call.

## Decision

No code was changed. The increase of 0.9 ms did not repeat, and `million` shows none. Over six runs of each, the median p50 of
`mission` rose from 7.70 to 7.92 ms, and the median p99 from 11.10 to 11.31 ms, with overlapping ranges. A cost of about 0.2 ms is
therefore possible, but no measured mechanism accounts for it. Neither version meets the scenario's p99 of 10 ms in these short runs.

The primary's checks (d4efa039), threads on demand (57da99c9), the memory limits (fa70c0ff to 0052c096), the id index (ce0afa34)
and the digests (c5c61a47) were measured only as part of that total. Resolving 0.1 ms needs dozens of runs of each variant.
The next comparison should also record the emulator's packet counts, which would separate the two explanations above.
