# The Python client

## Who polls the Rust futures

The client's I/O runs on a Rust thread, and Python must learn of each completion.

| Option | Cost |
|---|---|
| `pyo3-async-runtimes`: a tokio task takes the GIL and calls `call_soon_threadsafe` | The I/O thread waits up to 5 ms for the GIL beside a busy Python thread, and can attach while the interpreter finalizes. It has a global runtime, which a fork breaks. Not built. |
| A Python thread polls the future; the waker unparks it, or writes a token to a pipe that the loop watches | No Rust thread touches Python, so exit needs no protocol. A burst of replies is one wake-up. |

The second needs no dependency, and was possible because the Rust futures need no particular runtime.
It also gives one `Call` type for both styles, so each method is written once.

## Fork

Reading the client for fork safety found three hazards beyond the missing thread:

- Dropping the child's copy of a client would send `CloseSession` for the parent's session through the
  shared socket. So every native object checks the process id, and leaks its copy in a child.
- The client id comes from `rand`'s thread-local generator, which is not reseeded after a fork. Two children
  that connect after their parent did would register the same id, share a session, and get each other's
  replies. Connecting on a new thread seeds a new generator.
- The generator of transfer ids has the same problem, and is reset by `os.register_at_fork`.

## Buffers

A batch is copied to `bytes` through `memoryview`, which handles strides and alignment, needs no `unsafe`,
and cannot change while the GIL is released. The whole submission takes 165 ns per transfer on the calling
thread, so a zero-copy path was not built. The format string is compared with the expected dtype, because
an array with swapped debit and credit columns has the right size.

## The worst gap

Full batches ran at 1.7 million transfers/s from a buffer and 0.24 million from objects. The guess was the
conversion of 128-bit integers under the stable ABI. It was wrong; processor time per transfer:

| Step | Time |
|---|---|
| `generate_transfer_id()`, with one `getrandom` call | 733 ns |
| Creating the named tuple | 259 ns |
| Converting it, beyond the cost of a buffer | 109 ns |

Ids now come from a ChaCha generator in the process, and take 286 ns, in a run in which the named tuple took
509 ns. The machine was too busy to show the gain end to end. What remains is mostly the creation of Python
objects, which buffers avoid.

Building tuples with `tuple.__new__` instead of `_make` saved only 40 ns per record, and was removed again.

## Objects that come in thousands

Exports and statements were 10 to 15 times slower than Rust's. The native module built plain tuples, Python code turned each into three or five named tuples, and the
garbage collector visited all of them again and again. The native module now builds the named tuples, converts small ids without the stable ABI's 128-bit path, and untracks each record,
which holds only numbers. The three were built together. These are three runs each of release builds on a busy machine, in µs of the client's processor time for each object:

| Call | Before | After |
|---|---|---|
| `export_transfers` | 5.6, 6.7, 6.7 | 2.2, 2.5, 2.9 |
| `export_accounts` with `results` | 2.5, 2.3, 2.4 | 0.83, 0.79, 0.78 |
| Statement rows | 11.7, 12.1, 11.7 | 3.5, 3.1, 3.2 |

Filling a tuple from `PyType_GenericAlloc` would save one more copy. It was not built, because a tuple of CPython 3.14 caches its hash in a field that the stable ABI cannot initialize.

## Threads

Single transfers reached 9,900/s from 16 threads and 7,000 to 8,100/s from 256, for 110 and 160 µs of processor time each. So the number of waiters explains only a third of the cost. The probable cause of the rest is that
every call hands the GIL to a sleeping thread, whose wake-up takes [46 µs or more](thread-handoffs.md) in a virtual machine. A queue in front of the GIL would remove only that third, and would let a thread that
computes win the GIL after every call. It was not built.
