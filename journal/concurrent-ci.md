# Concurrent CI

## Problem
`.ci/run` took 37 minutes on 32 cores, mostly using one or two. Its steps and the 48 test binaries ran one after
another, and the 40 scenario tests shared a mutex (524 s on 1.4 cores).

## Options

| Option | Result |
|---|---|
| A dependency graph, in which tests start while other steps compile | Not built. A build takes every core, and the Python tests' own `cargo build` has other features, so it would replace `target/debug/vsrlog` while Rust tests start it. |
| Three stages (install, build and lint, test) of concurrent steps | Chosen. The Python tests get the binaries in `BIN_DIR`. |
| Clippy with the `dev` profile in its own target directory | 987 CPU-seconds, including optimized builds of macros and C libraries. The `lint` profile does not optimize them. |
| Copying the reproductions' programs into `examples/` for a build | Removed, because rustfmt and clippy would see the files come and go. They are ordinary examples. |
| A nextest group of 6 for scenarios that require 3 threads each | A wrong guess: a group's limit counts threads, not tests. Two scenarios ran at a time, and they ended last, after 409 s. The limit is now 18. |
| Repeating a reproduction after a setup error, up to four times | Removed. All six reached a verdict in the first attempt, at a load average above 100. |

## Tests as processes
`find_free_address` already derives the host from the process id, and each test has its own prefix on the S3 server. The scenarios'
mutex has no effect under nextest, and stays for `cargo test`. The emulator's tests count datagrams on ephemeral ports of 127.0.0.1, where
a replica of another test could send to a client that has exited. That was not observed, but they start first as a precaution.

## Measurements
The first run shared 32 cores with seven other builds, at a load average of 80 to 200, and took 1,056 s. With prebuilt third-party crates,
compiling the tests took 1,500 CPU-seconds. The wheel took 970 from scratch, and running the Rust tests about 3,400.

Of 1,800 tests, `request_overtakes_a_flood_of_valid_requests_that_arrived_before_it` failed: it waited 120 s for a reply
to its flood. The first guess, a dropped request that its client never resends, was wrong. In 4 of 48 traced runs all replies arrived,
but some before the status reply that the test waited for, which discarded them. The backup had kept acknowledging after
SIGSTOP was sent, because a process stops only once one of its threads handles the signal. The test now waits for the stop with `waitpid`.
