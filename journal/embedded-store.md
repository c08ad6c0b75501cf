# State in an embedded store

In a trial, a model put a redb database behind `StateMachine`. It needed 183 lines of glue. One GB took 3.8 GB per replica, and 6.7 GB after random updates, because each checkpoint
was a copy of the database. A restart took 9 s, and one after 500,000 small requests took 106 s, because the replay committed each request.

## Options

| Design | Why not |
|---|---|
| The application owns the store and records its applied op there, as with openraft | The store is then ahead of the saved checkpoint. The sessions' replies would have to be in its transaction, the comparison of a replay would come after the durable write, and nothing would compare the states. |
| The same, and a log entry makes all replicas export a snapshot on demand | A replica that needs a state transfer may be the one without which that entry cannot commit. |
| The same, and a replica exports without a log entry | Transfers, backups and repairs name data by its hash before they read it. Each would need a second mechanism. |
| The library hashes an opaque export at each checkpoint | Each checkpoint reads the whole state, and the store needs snapshots that survive a restart. |
| The library owns an ordered key-value store, and checkpoints list the hashes of its key ranges | Chosen. None of the others was built. |

The protocol is unchanged, and `StateMachine` has no new method. The price is that an application cannot use SQL or the store's own tables.

The store is written at the start of the next checkpoint, and not when its own is saved. That needs no further thread, and the simulator runs it. It costs the memory of one
more set of changes, which a restart reads from the checkpoint.

A state transfer fetches every page, also one that the local store could compute. The import overwrites the store, so a crash during it would otherwise leave a saved checkpoint
with pages that exist nowhere on that disk.

The first plan assumed that a backup fetches chunks as a peer does. It reads the files of a running replica, and redb admits one process. A client message would have
needed certificates and a running protocol, and the replica frees the pages of a checkpoint within seconds under load. A connection to a local socket keeps them.

Taking the first entry of a queue skips every key that was removed since the store's state, which is quadratic. A cache of empty ranges prevents that.

## Watches

A replica holds a poll for 200 ms, so 10,000 watches that each poll would cost 50,000 polls a second even if the replica filtered by prefix. The idle watches of a client
therefore share one poll for keys. That needs no new message. Its cost follows the number of clients: up to 50 polls a second each, while the log is busy.

## Figures

These come from `examples/measure_store.rs` in a release build without LTO, on 32 shared cores with a load average of 120 to 180. The times are therefore rough.

| One replica, 1,000,000 jobs of 1,000 bytes | First run | Second run |
|---|---|---|
| redb's file; the chunk file | 1,483 MiB; 69 MiB | 2,108 MiB; 75 MiB |
| From the start to a new client's read, after a shutdown | 0.81 to 1.41 s | 0.15 to 0.24 s |
| The same after a stop without a shutdown | 1.7 to 2.4 s | 2.3 to 2.4 s |
| Added jobs per second | 6,000 | 6,500 |

Those stops closed redb, so the example now kills three replica processes with 930,000 jobs each. At a load average of 120, a new client read after 1.3 to 2.2 s in ten crashes,
with up to 58,000 requests to replay, and after 0.3 to 1.4 s in three shutdowns. The goal of 1 s after a crash is therefore not shown. The chunk file had 128 MiB beside
1,328 MiB of redb. A sole voter took 2.2 to 2.4 s after either stop, because it waits for `membership_check_ms`.

After one shutdown, a replica lacked the last entry and its checkpoint, and began a transfer of the whole state although its peers had that entry. The cause was not examined.

In five alternating pairs on three replicas, a writer added 6,700 to 11,500 jobs a second without watches, and 4,200 to 14,400 with 10,000 idle ones on ten clients. That noise hides
a cost of 5%, so the goal is not shown. A test shows that 1,000 idle watches cause fewer than 500 reads during ten requests.

Each client's poll made a replica decode every new event, so the latest 4 MiB now also stay in memory. The ratio of the writer's median rates, over twelve runs each with and without
watches, was 0.78 to 0.86 in three measurements before that, and 0.62 to 0.98 in four afterwards. Single runs differed by a factor of three, so neither the gain nor the goal is shown.

## A shorter restart

A profile showed that a restart is mostly its replay, and that a replay spans up to three intervals, because a saturating load keeps one checkpoint unfinished.
Much of a request's time went into `emit_event`: it decoded and fingerprinted each event and the summary to verify their encodings. From 64 MiB of events on,
it also verified a whole block to find the one event to drop. The library's own types now skip that check, the summary is cached, and one scan finds 32 KiB of events to drop.

With those changes alone, ten restarts on a busy machine still took 0.65 to 1.13 s, in a build without LTO. So the interval was halved too. The price is twice as many
checkpoints, each of which lists every page and rehashes every changed one. That did not slow the job queue. It was not measured for scattered changes or for a state far above 1 GB, where it should cost more.

These runs alternated on an idle machine with 32 vCPUs. Each has ten crashes of all three replicas.

| Build | Restart (s) | Added jobs per second | Chunk file; store (MiB) |
|---|---|---|---|
| Before | 1.04 to 1.83; 0.95 to 1.36; 1.03 to 1.49 | 24,300; 24,300; 27,900 | 128; 1,334 to 1,348 |
| After | 0.45 to 0.68; 0.53 to 0.80; 0.39 to 0.67 | 23,900; 25,100; 28,300 | 64; 1,378 to 1,383 |

On that machine, `point_reads 2000000 64` gave 107,000 to 196,000 reads a second with 256 readers, 25,000 to 37,000 with 32, and 1,500 to 1,700 with one.

## The cost of idle watches

On the idle machine, three runs of eight phases gave ratios of the median rates of 0.930, 0.976 and 0.948. That method was biased: the first phase never had watches,
and was the fastest each time, by 8% to 27%. The example now warms up, and reports the geometric mean over rounds of four shorter phases.
Four runs on 12 cores of a busy machine gave 1.019, 0.966, 0.939 and 1.065, with standard errors of 0.04 to 0.05, and together 0.99 with 0.02. In the last one, the
apply threads' CPU time had a ratio of 1.01 with 0.04. So the cost is probably below 5%, but the new method has not run on an idle machine.

## An independent trial

A model that had written none of this built a store with timers, watches and a `Wrapper`, and a program with three competing log writers. It used only the manual,
the compiler's messages and a git dependency on `f79b2854`. Six runs of 100 to 200 s killed, paused, shut down and erased the three replica processes,
mostly with memory limits of 64 or 128 MiB. Every reply to about 90,000 requests and as many reads matched a model. Every event arrived once and in order, also across
an outage of 80 s, and no timer fired early. The log held all 1,438,329 confirmed records of 314 writers, without a hole or an interleaving.

| Finding | Outcome |
|---|---|
| `ClientConfig::builder()` panicked with `ring`. | [Fixed](tls-provider.md), except with the feature `cloud` |
| A replica caught up slowly. | [Improved](store-catch-up.md) |
| A limit of 64 MiB was exceeded by up to 104 MiB. | The manual states the minimum. |
| Without LTO, encoding a `Vec<u8>` made a call for each byte, which was two thirds of the apply thread's time. | It now uses only inlined functions. The gain was not measured. |

On an idle machine with 32 vCPUs, three runs of `measure_store watches 10000 10 10` then gave ratios of 1.068, 1.026 and 1.119, with standard errors of 0.033, 0.029 and 0.063.
Nine phases of `point_reads 2000000 64` with 256 readers gave 170,000 to 212,000 reads a second. Ten restarts after a crash took 0.43 to 0.64 s.
Three after a shutdown took 1.26, 0.26 and 1.25 s. Sixteen shutdowns with 100 MB of state did not show that additional second, and its cause is unknown.
