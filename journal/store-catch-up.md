# Catching up with an embedded store

A replica with a memory limit of 64 MiB stayed behind for over 90 s. The reproduction has three processes, 200,000 values of 500 bytes, and 256 concurrent
requests that each replace a random one. One replica is down for 15 s. Its checkpoint thread then ran for 64 of 70 s, because each checkpoint hashes nearly
every page. The load follows the primary's checkpoints, and the replica writes the same ones, so it was only about 10% faster than the log.

## Options

| Design | Result |
|---|---|
| The interval ignores the memory limit, because changes can spill | The cluster applied 10,000 requests a second instead of 2,700, on a busy machine. The replica was still behind after 40 s, and took 44 MiB more. |
| A replica that is behind skips checkpoints | Not built. The page boundaries depend on every earlier checkpoint, and replicas compare them. |
| The primary slows admission | Not built. A tenth of the rate gains little, and more would let one zone set the rate. |
| Every replica hashes on several threads | Not built. The load would rise by as much. |
| A replica hashes on four threads only while applying waits for its checkpoint | Chosen |

## Figures

| Run | Before | After |
|---|---|---|
| 12 reserved vCPUs for the cluster | 42,000 of 76,000 ops were left after 80 s. | It was current after 25, 28 and 32 s. |
| 6 reserved vCPUs, and `malloc_trim` only in the later build's run | 30,000 ops were left after 70 s. | 27,000 were left. |
| A machine with a load average of about 80 on 32 vCPUs | 72 s | 66 s |

So it needs idle processors. On the busy machine, a load of large values also left a restarted replica behind for over 40 s. It raised the peak of the replica's memory from 124 to 149 MiB, probably because each thread fills redb's cache from its own arena.

## Memory

A limit of 64 MiB was exceeded before this change too: the peak was about 110 MiB under this load, and 168 MiB under another with state transfers.
Calling `malloc_trim` near the limit saved about 20 MiB and took a tenth of a core, so it is not a default.
