# Go and Java clients

## Problem

A model that evaluated the ledger for use in payments had no way to call it from Go or Java. Java reached 62 transfers/s by spawning the command,
and 11,700 through a Python proxy.

## Options

| Option | Outcome |
|---|---|
| A client written in each language | Not built. QUIC, sessions, credit, merging of calls and the column encodings would exist three times, and a difference in a retry rule can pay twice. |
| A gateway process with HTTP or gRPC | Not built. It adds a hop and a failure domain, and a retry between the caller and the gateway is outside the session. |
| One C function for each method, with callbacks | Not built. Each method would need a JNI stub, and each completion an upcall from a foreign thread. |
| One C function that starts any call, and a queue of completions | Chosen. There are seven functions, and a new method is a number. One goroutine or Java thread blocks on the queue. |

Java uses JNI, because Java 17 has no final foreign function API, and JNA would be the jar's only dependency.

## Decisions

- The clients moved to `vsrlog-client` first, so that the library contains no storage code. A struct that is `non_exhaustive` cannot be
  built from another crate, so the server needed a few constructors.
- The structs of the interface are declared once in Rust, and a generator writes the header and the Go and Java types. They repeat the
  ledger's structs, because cbindgen expands no macros and C has no portable 128-bit integer. The build compares the offsets and flags.
- There is no cancellation. A cancelled fetch races with its completion, and the batch would be lost. A subscription instead keeps its
  incomplete fetch, and the next read waits for the same one. A write that was sent cannot be recalled anyway.
- A context's deadline is not passed on as the timeout, because only calls with equal timeouts share a request.
- Go's `LogWriter.Append` starts even with an ended context. Otherwise a later success would not confirm all earlier calls.
- Java refuses negative amounts. Read as unsigned, -5 would move 2^64 - 5 out of an account without a limit.
- Ids are generated in batches, with one system call for each batch.
- The cursor of a statement crosses the interface as opaque bytes, so its layout is not part of the ABI.
- Concurrent lookups are merged in the Rust client by the `Coalescer` that merges writes, so Python, Go and Java have no code for it.
  Lookups of transfers are not merged: one id on disk or in a damaged block would delay or fail the other callers.

## Measurements

The goal is 1,000,000 transfers/s from one process. The first runs had three replicas on loopback, a release build without LTO, and
32 vCPUs at a load average of 90 to 110, a third of whose time the host stole. With 16 batches of 8,000 in flight for 8 s, Go reached
209,000, 210,000 and 143,000 transfers/s, and Java 147,000, 190,000 and 174,000. That machine cannot show whether the goal is met.

On an idle machine with 32 vCPUs and a release build, the same write path reached 2,590,000, 3,570,000 and 3,085,000 transfers/s from Go in runs of 6 s,
and 1,399,000, 2,631,000 and 1,568,000 from Java. The earlier figures were therefore those of the machine, and nothing had to be optimized.
