# Changes that exceed the memory limit

The primary keeps the ledger within its memory by estimating each request before it is logged. An embedded store has no such estimate: a request of
20 bytes [can write 10 MB](bugs/store-changes-exceed-memory-limit.md), and that is known only after it has committed.

## Options

| Design | Why not |
|---|---|
| The application declares the size of each request's changes | The default stays wrong, and the size can depend on the state. |
| The measured size counts toward the checkpoint interval | It suffices only for one request at a time. A burst is in the log before the first measurement. |
| The same, and the primary admits only as many unapplied requests as the latest ones suggest | A burst of large requests after many small ones passes. |
| The state machine refuses requests above a fixed size of changes | Replies would depend on the positions of checkpoints, and a fixed size ignores the limit. |
| The executor starts a checkpoint by itself | The replay check, the comparison of states and the apply feed all assume that a checkpoint is an entry. |
| The measured size counts, and each replica spills its excess to sorted runs in unlinked files | Chosen. None of the others was built. |

Spilling is local, so it also covers one huge request, a replay under a lower limit, and a replica that is smaller than its primary. The simulator runs
replicas with different limits side by side, and compares their checkpoints. Four runs of one level are merged, so a read visits at most three per level.
Each block of 16 KiB has a checksum in memory. A failed spill keeps its changes in memory, because stopping would turn a full disk into an outage.

`KeyValueStore::write_batch` borrows all of its changes, so spilled ones enter the store in batches of 4 MiB. The store has no marker in between, which
makes a crash there look like damage: the next start writes the changes again and compares every page. It needs no peer.

## Figures

The test's sole replica has a limit of 256 MiB, and gets a burst of 100 requests with 300 MB of changes, two restarts and two more such bursts.
These are the peaks of three runs with glibc's allocator, including the client.

| Step | Peak (MiB) |
|---|---|
| Spill at an eighth of the state machine's memory, with batches of 16 MiB | 251 to 268 |
| Spill at a sixteenth, with batches of 4 MiB | 191 to 236 |
| redb's cache has 16 MiB instead of 64, and the interval is halved | 129 to 131 |
| The budget is four times the limit, so that an interval ends where its changes would spill | 129 to 136 |

The original case, with three processes and 100 requests of 10 MB in turn, peaked at 116 MiB.

The guess that the changes made the remaining peak was wrong. The cache appears to cost about twice its size, probably because the apply thread and the
checkpoint thread fill it from different arenas. In one pair of runs of `measure_tables` for each size, a random hit took 14.1 µs with the large cache and
10.1 µs with the small one among values of 1,000 bytes, and 15.3 and 16.1 µs among values of 20 bytes. That is within the noise, because the kernel caches the file.

Without the last step, a limit of 64 MiB caused a checkpoint after every 256 KiB of changes. Under a saturating load, a replica that had been paused was then still
behind after 90 s. With that step and the same seed it was ready after 21 s, but one whose store was deleted took 91 s.
