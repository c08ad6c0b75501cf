# A trial of the manual, and a fault test of the embedded store

An independent tester (a model) followed the manual before reading the implementation, and then tested a service that it had written from the manual.

## The manual

The demo, the installation of `fernhollow` and of the Python package, the tutorial and every command of `docs/payments.md` worked as written. So did holds, references,
controls, statements and the day's close from Python. A service on the embedded store with timers and watches compiled at the first attempt, with a `git` dependency.
Besides the manual, it needed `job_queue.rs` and the public signatures of `Table` and `Watch`. These gaps are now corrected:

| Page | Gap |
|---|---|
| Embedded store | It named no method for a scan or a deletion, and did not say that the timers' methods take the transaction. |
| Embedded store | "32 MiB" read as a bound on the changes in memory. It bounds only the requests. |
| Embedded store | It advised deleting `store/` without saying that another replica must be ready. |
| Rust guide | It had no limit for an event. One of 7 MiB arrives, and one of 9 MB fails a matching watch with `ReadTooLarge`. |
| Ledger | `transfer` between two accounts of another currency fails, because `--ledger` defaults to 1. |
| Payments | An import accepts a reference as text, and the other commands do not. |

## The fault test

The service has three tables with binary keys of up to 3 KB and values of up to 2.5 MB. Its requests write, delete and scan ranges, set timers and emit events. Three replicas ran as
processes, with four writers, seven readers and six to ten watches. A checker replayed the requests on `BTreeMap`s. It compared every reply, read and event, each replica's final state, and
the states after `restore` and `force-new-cluster`. It also checked the real-time order, single execution, and that no timer fired early. With deletions omitted from its model, it failed.
Three runs had one writer and no events, so that the last pages of the store became empty. Most runs had a checkpoint interval of 1 MiB, and all but one were on tmpfs.

The faults were SIGKILL and SIGTERM of one or all replicas, pauses, erased and old data directories, deleted and old stores, interrupted transfers and backups, damaged chunks, and flipped
bits and zeroed or misdirected blocks in redb's file. Twenty runs passed, with about 1,300 faults, 2.1 million requests, 2.7 million reads, 9.1 million events and 32 restored clusters.
No replica with an intact store stopped. After 267 injections of damage into a store, it had to be deleted 14 times.

One further run stopped serving. It deleted two stores while the third replica was behind the start of their logs, which exceeds what three replicas tolerate.

| Find | Evidence | Outcome |
|---|---|---|
| A replica does not detect the deletion of its store. | After a deletion on each running replica in turn, all were ready, and a restart found no state. | [Fixed](bugs/deleted-store-counts-as-a-copy.md) |
| Small requests with large changes ignore the memory limit. | With `memory_limit_mib = 256`, 100 requests that each wrote 10 MB took 1 GB. | [Fixed](bugs/store-changes-exceed-memory-limit.md) |
| A replica that has missed two checkpoints begins a state transfer if its peers have restarted. | It did so in 3 of 3 attempts, and in none of 27 after one missed checkpoint. | Open. Peers keep the digests of earlier checkpoints only in memory, so `ReplayCheck::evaluate_checkpoint` has nothing to compare. This probably explains the transfer in `embedded-store.md`. |

With 1.35 million keys and a load average near 180, a restarted replica took 60 s to become ready. The cause was not examined.

One guess was wrong: that a repair restarts for each damaged page, and so is slower than a copy. With 200 MB of state, 256 zeroed blocks took 4 s to repair, and a deleted store took 9 s.

Network partitions, power losses, full disks and a change of the state machine's version were not tested.
