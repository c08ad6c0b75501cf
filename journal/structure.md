# Structure, public surface and vocabulary

A review of `da86d9a9` found that one `Replica` object owns everything, that `StateMachine` and the crate's root
are too wide, and that many identifiers are metaphors. About 36 fixed bugs had come from an earlier fix.

**Each directory of `replica/` owns its state. Only `consensus/` and the files that connect the owners use `Replica`.**

| | `da86d9a9` | With the new features | With `ConsensusState` | With all owners | Goal |
|---|---|---|---|---|---|
| Fields of `Replica` | 55 | 63 | 58 | 31 | Divided among owners |
| Methods of `Replica` | 499 | 570 | 508 | 190 | |
| Files that implement it | 48 | | 59 | 21 | |
| Directories that use it, of eight | | | 8 | 1 | 1 |
| Invariants that are checked after each step | 0 | 0 | 13 | 13 | |
| Methods of `StateMachine` (required) | 24 (5) | 31 (5) | 31 (5) | | A wrapper cannot omit one |
| Documented root exports of `vsrlog` | 117 | 93 | 51 | | 50 |
| Configuration keys | 64 | 72 | 61 | 55 | 30 |

Root exports are the names in `pub use`, including those of `vsrlog-client`, without modules and hidden names. The
counts of keys omit those that are accepted and ignored.

## The consensus state

`ConsensusState` has the membership, view, phase, recovery state, log and known commit in private fields. `Log` is
its child module, so only it can call the methods that change the head or the commit number. Other parts get
`&mut Log` for reads, repairs and completions, which saved 14 forwarding methods.

A false invariant stops the replica with `FatalError::Inconsistent`, and discards the step's actions. It does not
panic, because the cause may be a peer with a fault outside the model. `commit <= known_commit` looks like an
invariant and is none: an observer commits a prefix that a peer's checkpoint covers. 5,000 seeds passed with the checks.

Log time, health, view reasons, reads, acknowledgements and client copies take a read-only `StepContext` and the
action queue. `&ConsensusState` alone was not enough, because they also read the clock, the peers' heartbeats and
the configuration. The context comes from a macro, because a method would borrow the whole replica. Each of these
steps left the digests of seeds 0 to 499 unchanged.

## The other owners

| Step | Owners | Fields of `Replica` | Methods |
|---|---|---|---|
| Before | | 58 | 508 |
| `time/`, `log_repair/`, `state/`, `queries/` | `LogTime`, `Repair`, `RangeServer`, `Scrubber`, `StateManager`, `Queries` | 42 | 332 |
| `liveness/`, `replication/`, most of `ingress/` | `Liveness`, `BodyDistribution`, `EntryPoint`, `FlowControl`, `Sessions` | 32 | 193 |
| The loop of admissions | `Admission` | 31 | 189 |

Of the remaining methods, 115 are in `consensus/`. The others dispatch messages and events, order the step and
collect the status. Each of the five commits left the digests of seeds 0 to 499 unchanged; the last two were compared
together. Rust lets a module use its ancestors' private fields, so `tests/ownership.rs` checks that no other directory
names `Replica`.

The earlier guess was that the election, admission and state transfer needed a redesign. Their reads of other parts
only needed parameters, which a script derived from the call graph. The calls that *changed* another part were
inverted one by one:

- **A part returns what is due, and the caller does it.** `Liveness` reports that a proposal is due, and cannot enter a
  view. `StateManager` returns the checkpoint to which the log must be reset. `BodyDistribution` and `Admission` are
  polled for their next message or entry. The code that appends, resets the log or raises the commit number is thus all
  in `consensus/`. Three such rules had been elsewhere.
- **Requests for a heartbeat or a step belong to the action queue.** They were three fields that most files wrote.
- **`LogContext` adds the log's reads, repairs and checkpoint writes** to `StepContext`. Passing `&mut Log` beside a
  context does not compile, because the context borrows the consensus state that contains the log.
- **One callback remains.** The entry point's routes must precede each `Apply` command.

The costs:

- The core has about 2,460 more lines, mostly parameters and arguments on lines of their own.
- `state/` writes 22 fields of the heartbeat and `liveness/` 16, each over the result of the previous one. `Heartbeat`
  therefore has a default, and the compiler no longer reports a field that nobody sets. Nested structs would restore that
  check, but reorder the wire format and so change the digests.
- The primary's `Admission` and `FlowControl` stay in its phase, so that they cannot outlive the view. Each step takes
  them out and puts them back.
- `StepContext` has about 55 read-only methods.
- A value that is passed must be computed even if it goes unused. `poll_action` took 1.65 billion instructions in seeds 0
  to 11 before the steps (callgrind, release build), and 1.93 billion after them. It takes 1.68 billion since only a primary
  describes itself for its offer, the quorum is counted only for an expired poll, and empty queues of entry points are skipped.
  With that, the digests of seeds 0 to 1,999 equal those from before the first step.

`planted-bugs/run.sh --check` only shows that a patch applies. One patch applied and no longer compiled, because an
import had gone. All 195 patches of the core were therefore compiled after the steps, in batches of disjoint files.
The 41 that had changed were also run, and 40 were caught. `overload-catches-up-from-primary` survived 12,000 seeds. With it
applied, 500 digests are the same before and after the steps, so they are not the cause. It now names a test that catches it.

## Wrappers

The review proposed optional traits that a state machine returns from accessors. That design was not built. A wrapper
can omit an accessor as it can a method, 18 released methods would move, and a state machine that implements a trait
but omits its accessor would silently lose its prefetches or its required log.

`Wrapper` instead has defaults that forward, and clippy's `missing_trait_methods` fails if its adapter lacks a method
of `StateMachine`. Plain forwarding would let `apply_prepared` bypass an overridden `apply`, and `defer_read` an
overridden `read`. So the first two are one method, and the other two are required. The benchmark's wrapper of the
ledger had omitted both timer methods, `check_data` and `read_last_required_op`.

## Long polls

Each attempt of a poll used to be a call to one replica, and `poller.rs` had its own attempts, backoff and progress
checks. A poll is now one query of the core, with one id, one retry timer and the same reports of progress as a read.
`poller.rs` only enforces the caller's timeout, which cannot be in the core: it is suspended while the caller does not
poll, and the poll outlives it. The review expected 300 fewer lines, but the code has grown by about 180. The gain is
that the attempts have deterministic tests. The random simulator still sends its polls without the client.

- A poll that is repeated in place would occupy the window of 256 reads for as long as the log is idle. A rejected
  poll therefore waits behind the queued calls, and subscriptions and other polls have their own windows.
- The prefetch of a subscription now continues while its consumer does not poll. A `Trimmed` error may thus be old, so
  all replicas are asked once more before it is returned.
- A failed connection starts the next attempt at once, instead of after the attempt's timeout.

Three replica processes were paused six times and killed three times, for 4 s each, under 300 subscriptions of one
client. Each got all 878 records once and in order, at most 79 ms after the append's reply.

## Exports and keys

The root's rustdoc lists 51 names. The released ones that moved into modules in this step remain as hidden aliases,
because breaking their imports would gain users nothing.

Seventeen internal limits are no longer keys of the file. The goal of 30 is missed. Of the remaining 55:

- 16 name addresses, paths and the archive.
- 11 are values that tests and the audit pass to replica processes, and that users hardly need: `heartbeat_interval_ms`,
  `handover_interval_ms`, `clock_jump_grace_ms`, `log_cache_bytes`, `checkpoint_interval_bytes`, both keys of the scrubber,
  `segment_size_mib`, `spare_segment_count`, `restore_rate_mib_s` and `socket_buffer_bytes`. Removing them would change
  what those tests run, and moving them to an undocumented table would only hide them.
- 28 are limits, timeouts and rates that depend on the workload or the machines, or an operator's consent.

## Directories and names

- **`replica/` has eight directories,** one for each part of the protocol.
- **41 root exports moved into seven modules,** after the new features had raised their number to 134. No example
  in the manual imported them. They stay public, because public signatures or the ledger use them.
- **`network.udp_payload_bytes` and `--allow-zone-majority` are deleted.** A file or backup with that key still loads.
  New requests with the second format's suffix were already refused.
- **About 1,400 bindings named `it` have the name of their noun,** and these terms are replaced:

| Old | New |
|---|---|
| standing | recovery state |
| lane | traffic class, or history worker |
| anchor | sync point |
| piece | block range (history), log range (backup), part (value) |
| holdings | segment inventory |
| holder | source replica, or recipient |
| answer, for a protocol message | response |
| notice, greeting | notification, hello |
| survivors, for variables | source directories |
| electorate, tally, survey | voting set, report set, probe round |
| milestone, guest, heal | fault trigger, application instance, restore or recover |
| figures, draw, judge, room | metrics, sample, evaluate, capacity |

A script inserted `drop(&it)` into each closure, so that the lint `dropping_references` printed its type. The type
gave four names in five, and the rest were chosen from the receiver. The script refused any name that already
occurred in the closure, where it could have shadowed a captured variable. It regenerated each planted bug by
renaming the file with and without the patch.

Seeds 0 to 1,999 printed the same output before and after the rename: 1,999 equal digests, and the same failure of
seed 288 (`bugs/seed-288-stale-eviction-candidate.md`). Digests do not cover the runtime, the transport or the
ledger.

Two proposed names failed. `EntryRange` already named another type, and `synced_position` would have had a field
`position`.

## Not done

- **`consensus/` still takes the whole `Replica`,** `Heartbeat` is one flat struct, and `messages.rs` names most kinds
  of message, because it checks their view and epoch first.
- **Other code for old programs stays.** Replay needs `LegacyDelete`, so refusing it from live clients adds code.
  Merging the branches for formats 4 and 5 changes how entries apply, and saves two constants. The order of writes
  in `catalog_copies.rs` costs only a comment and a test. Deleting `prune_backups`, the `_with_archive` functions
  or the `delete_history` wrappers would break programs, and gain their users nothing. `assume_required_op` protects
  a backup that names no state machine, and the `Box::leak` keeps `ApplyContext` copyable.
- **Public and stored names keep the old terms:** `vsrlog::Standing`, which is the core's `RecoveryState`, the
  status field `standing`, `Survivors`, `Refusal`, `Answer` and `history/holdings`.
- **"History" still has four meanings:** viewstamps, stored segments, the ledger's id cache and a test's recording.
  Methods such as `Cluster::start` and `Message::encode` still lack a noun. "Answer" remains in many comments and
  some identifiers, as do "complaint" and "verdict".
