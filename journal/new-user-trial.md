# A trial as a new user

A model that had not seen the source built an application from the README, `docs/` and `--help` alone. It read
the source only afterwards, for the fixes. Everything ran on loopback with debug builds and data on tmpfs.

## The trial

The application was a job queue with leases: a `TypedStateMachine` in its own crate, with a git dependency on
`vsrlog`. It compiled at the first attempt, and passed a `TestCluster` test, `check_conformance` and three seeds of
`simulate_application`.

Three `run_server` processes then served one producer and three workers. Each replica got SIGKILL and SIGTERM once,
which included the primary, and one data directory was erased. All 1,500 jobs were completed exactly once, by the
workers' output and by the state, and a cluster restored from a backup had the same counts. `verify` found two
overwritten entries, and the next start repaired them.

The README's ledger commands, `vsrlog append` and `tail`, and an append and a subscription from the Python wheel
worked as documented. The README's demo was not run.

## Findings

| Mistake or step | What happened | Change |
|---|---|---|
| A field added to a variant of `Request` | The new binary skipped all 1,500 committed enqueues during replay, logged nothing, and reported a healthy cluster. | The replica stops before the first such op; see below. |
| `Config::load` or Python's `connect` with the directory that `--config` takes | `Is a directory` | Both accept it. |
| A `HashMap` in the state, or a clock in `apply_request` | Both test tools failed, but printed no likely cause: `?` prints `Debug`, and the conformance check's hint was in `Display`. | Both name the likely causes. |
| The same in real processes | The logs named the ops and the likely causes. `status` did so for the `HashMap`. | None |
| A changed state type, after a checkpoint | Every replica stopped and named the type. | The guide says so. |
| Random bytes written into a log file | At the first offset, `verify` found nothing. It does not check padding. | The operations page says so. |
| Writing `Cargo.toml` and a lease | The guide's dependencies lacked `vsrlog-cli`, and it did not give the unit of `context.timestamp`. | Added |

## A changed request type

At `apply`, a request that an earlier binary executed looks like one that a faulty client sent. The first must stop
the replica, and the second must not. The first fix was a warning, and the next checkpoint still made the loss
permanent.

| Option | Assessment |
|---|---|
| Persist a mark (op, reply checksum), and compare it on replay | It also covers changed logic. But it needs a format change and extra writes, misses the ops after the last mark and replicas with an empty disk, and names only a range of ops. A request that was refused and decodes after an upgrade would change a reply, so a client could stop a replica. Not built. |
| Reject an invalid request before it enters the log | A session's request numbers have no gaps, so this needs a new rejection in the protocol and in every client. Not built. |
| Replace an invalid request with the empty one when it arrives | Chosen. The protocol and the disk format are unchanged, and every nonempty request in the log was valid for some binary. |

Validation alone misses bytes that decode as another type, such as swapped fields or `u64` read as `i64`. So a typed
input ends with a checksum of its shape. A checksum of the whole schema would refuse an appended variant, and one of
the value's JSON would depend on the order of a `HashMap`.

An upgraded primary could accept a new variant that stops the replicas with the old binary. The validator therefore
receives the active version.

The first design validated on the network thread that received the request, to keep decoding out of the protocol
step. That gave wrong answers: a backup that was catching up emptied a valid request of the new version and relayed
it, and a new primary could do the same before it had applied its backlog. Validation is now part of the primary's
admission, where the version is exact (`lagging_replica_relays_requests_unchanged`).

The cost is one more decode on each replica and another in the primary's protocol step, plus the checksums; it was not
measured. Without a validator it is one branch for each request. The simulator does not run validators.

## Smaller changes

- `--version` of a `run_server` binary prints the library's version, because it does not know the application's.
- The error for a data directory that is in use names the path once.
