# The baseline

The tag `baseline` is commit `387874160355`, the first on which `fernhollow bench` was timed doing the main
job from start to finish: six replica processes, 40 million accounts, 150,000 transfers/s, syncs and TLS
on, every answer verified. It has no checkpoints and keeps its id history in memory.

It held the rate and missed the latency. Three runs on an otherwise idle 32-vCPU AMD EPYC virtual machine,
with `--max-duration-s 12`:

| Scenario | p50 (ms) | p99 (ms) |
|---|---|---|
| `mission.toml` | 11.9, 13.1, 12.0 | 25.0, 18.1, 17.4 |
| `mission_mixed.toml` | 7.8, 8.6, 7.9 | 15.9, 14.9, 13.4 |

The first estimate was 7 ms for a full batch from another zone. `large-request-latency.md`
shows where the rest went.

Alternating with the code that has checkpoints and the changes of that page, the median of `mission.toml` fell from
11.4-12.7 to 9.2-9.5 ms and its p99 from 16.4-20.2 to 12.9-14.6 ms. The p99 of `mission_mixed.toml` did not change
beyond the noise. Medians of 6.1 to 7.1 ms for `mission.toml` were seen only on a calm host.
