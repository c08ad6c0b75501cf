# The plain log as a write-ahead log or an event store

A model that tried the plain log as a write-ahead log found three problems. After a stall of 4 s with a timeout of 2 s, records 142 to 523 of one session were absent and 524 to 1199 were
acknowledged. A record that had timed out arrived after the takeover record of the next writer. And reading one record of 64 bytes transferred 660 KB, which allowed 205 to 484 reads a second.

## The writer

| Option | Why not |
|---|---|
| The client stops at its first error | Later batches are already in flight when it learns of the error. |
| Each batch names the position of the previous one | That position is known only after its reply, so nothing is pipelined. |
| The op of the acquisition as a token | Ops are used again after a rollback of all disks. |
| A random token and consecutive batch numbers, which the log checks | Chosen. The state is 24 bytes, and concurrent appends still share a request. |

## Point reads

An index in the checkpoint would change the stored format, omit the blocks of earlier releases, and cost every log that never reads this way. So the first read of a block builds
an index with a cursor for each 4 KiB, and a cache keeps it. Later reads fetch about 4 KiB from the chunk. `examples/point_reads.rs` measures this.

With a million records of 64 bytes and three replicas in one process, 256 readers got 54,000 to 61,000 reads a second at a load average of 123 on 32 cores, and 13,000 to 15,000 at one of 181.
In those two runs a writer appended 820,000 and 147,000 records a second, and a plain client 1,090,000 and 208,000. No quiet machine was measured.
