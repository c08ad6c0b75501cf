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
| A field added to a variant of `Request` | The new binary skipped all 1,500 committed enqueues during replay, logged nothing, and reported a healthy cluster. | Replicas warn. The guide and the table of symptoms state the consequence. |
| `Config::load` or Python's `connect` with the directory that `--config` takes | `Is a directory` | Both accept it. |
| A `HashMap` in the state, or a clock in `apply_request` | Both test tools failed, but printed no likely cause: `?` prints `Debug`, and the conformance check's hint was in `Display`. | Both name the likely causes. |
| The same in real processes | The logs named the ops and the likely causes. `status` did so for the `HashMap`. | None |
| A changed state type, after a checkpoint | Every replica stopped and named the type. | The guide says so. |
| Random bytes written into a log file | At the first offset, `verify` found nothing. It does not check padding. | The operations page says so. |
| Writing `Cargo.toml` and a lease | The guide's dependencies lacked `vsrlog-cli`, and it did not give the unit of `context.timestamp`. | Added |

## Why an undecodable request does not stop the replica

A replica cannot tell a request that an earlier binary executed from one that a newer client sent and that never
had an effect. Stopping would let one such client stop the cluster, at every start. The warning is logged when the
count is a power of two, so it cannot fill the log. Refusing a changed type would need a record of earlier results
or of the schema.

## Not changed

- A `run_server` binary has no `--version`, because the library does not know the application's version.
- The error for a data directory that is in use repeats the path.
