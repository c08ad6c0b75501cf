# One budget for background reads

## Problem

On a volume of 3,000 operations/s, 310 statements/s made each sync five times as slow. Only reads of 64 KiB and more were paced, and twelve query threads
with sixteen helpers issued the smaller ones without a limit. The prefetches of old ids even used the apply thread's own helpers.

## Options

| Option | Verdict |
|---|---|
| Pace small reads by the throttle's share of a rate | Not built. The share spans a factor of 8, and devices span 3,000 to 1,000,000 operations/s. |
| Estimate the device's rate | Not built. A volume with a token bucket has two rates. |
| **Limit the reads in flight** | Chosen. A write waits for at most that many reads on any device. The limit is 256 times the square of the share, so 4 to 256. |

Deferred reads and prefetch jobs take a permit for each read of the local disk, in order of arrival. They hold none while they wait for a peer or the archive.

## Results

One run of `statements_delay_commits.py`, with a limit of 2 to 128, on a host with a load average above 110: a sync took 3.1 ms without readers and 3.6 ms with them, against 2.5 to 2.9 and 8 to 14 ms
in earlier runs without the budget. The readers got 82 statements/s instead of 220 to 340, and used a sixth of the volume's operations. The limit was therefore doubled.

## Not done

A statement of 20 rows still needs about 25 reads, which only another layout of the account index would change. Reads of the log for subscriptions keep their own pacer.

## Fast reads raise the limit

The throttle halves its share at every slow write, whatever has caused it. On a disk whose writes vary by themselves, the limit therefore stayed at 4, and scattered old ids were read at 12,000/s on an idle machine.
A read that ends within 0.5 ms shows that the device has no longer queue. Such reads now raise a second limit additively, slower ones halve it, and the higher of the two limits applies.
`statements_delay_commits.py` was not repeated.
