# The primary sends to every backup, or to one per zone

## Problem

Every byte leaves the primary five times, so its link is the first limit on separate machines.

## Design

A `Prepare` can already name a receiver other than its next hop. With `relays_in_zones`, the primary addresses it to one backup of
another zone through the other, which keeps a copy. Nothing is added to the wire format, and the relay keeps no state. The primary
chooses the routes from heartbeats, so a relay that dies costs its neighbor one suspicion timeout and a repair. Commits do not wait
for that: the primary, its neighbor and either relay are a quorum.

## Measurements

Three alternating runs on one otherwise idle 32-vCPU machine, 2 million accounts, 10 s:

| | Star: p50; p99 (ms) | Relay: p50; p99 (ms) | Primary's cores |
|---|---|---|---|
| Default load | 5.31, 5.66, 6.04; 8.0, 8.5, 8.7 | 5.49, 5.75, 5.95; 8.0, 8.4, 8.8 | 0.79-0.89 against 0.72-0.80 |
| `mission.toml` | 7.13, 7.46, 7.23; 9.4, 9.5, 9.8 | 7.34, 7.48, 7.33; 10.2, 10.6, 10.2 | 0.35 against 0.31 |

The guess was that the relay would be faster on one machine, because the primary encrypts less and only two backups write at once. It
is slower at p99: with a star, the faster of two backups in the client's zone answers.

On six virtual machines at 1,000,000 transfers/s, the star's primary sent 171 MB/s and kept up, and each relay sent 38 MB/s. At
500,000/s, one run each had a p50 of 8.8 ms for the star and 11.3 ms for the relay, with different primaries. Eight further runs are of
no use, because one machine's host withheld half of its CPU time.

## Choice

The star is the default, since the packed batches leave the link room up to about 1,500,000 transfers/s. The relay stays as a setting
for narrower or metered links, and a quarter of the simulator's seeds use it.
