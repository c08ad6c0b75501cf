# A primary without progress

## Problem

Each known cause of a stall had its own rule, and [promises-1](bugs/promises-1-hung-read-stops-commits.md) matched none. The rule for links had four timers against repeated handovers, and
that for lag had none. Since other sessions [overtake a slow read](awaited-data.md), one request can make every primary lag in turn.

## Options

| Question | Option | Result |
|---|---|---|
| What is little progress? | The age of the oldest request | Rejected by argument: it is also high when all links are merely overloaded. |
| | Peers are ahead, or waiting requests do not commit at all (chosen) | The first is evidence, and takes 0.5 s. The second is a guess, and takes 4 s. It counts per entry point, so small requests hide no large one. |
| What ends the handovers? | A fixed number while stalls recur | Rejected by argument: a disk that hangs afterwards keeps its primary for ever. |
| | A timeout that grows at each handover | The second and third faulty primary of six would stay for 16 s and 64 s. |
| | The same after half of the voters have yielded (chosen) | A read of 5 s on each of three primaries causes two handovers, and then commits. |

The cost: six replicas whose links are all slow hand over three times, where they did once.
The first version also applied the backoff to all lag, which [delayed real failovers](bugs/progress-1-backoff-delays-failover.md).

A primary with a new disk took 20 s to fetch the blocks of 8,000 scattered ids, at a transfer rate of 16 MiB/s. It therefore also yields to a backup with the whole history once a request has waited 2 s.

## The timeout of a view change

A view change that needed a disk with writes of 10 s never finished, because its timeout was at most 6 s and each attempt queued more writes. A prototype quadrupled the timeout at every expiry.
That also lengthens it for attempts that fail through loss or a partition, so a stuck candidate afterwards could cost as long as the fault had lasted. The timeout now grows without a bound only
while the heartbeats show that no quorum of fast disks exists. In all other cases its bound fell from 6 s to 2 s.
