# clients4-4: a child that is forked during the first `connect` hangs (partly fixed)

- **Found by:** an independent tester (a model).
- **Symptom:** most children of such a fork never returned from their own `connect`, in Rust and in Python.
- **Cause:** the child inherited a `LazyLock` whose initialization was running in a thread that it lacks. That of `allocate_client_route` drew the process's first random number, which is slow.
- **Fix:** that lock is gone. In a debug build, 6 of 108 children hung instead of 66 of 96.
- **Fix in Python:** a fork now waits until each `connect` in progress has ended, or is 2 s old. The hung children had waited in the initializations of `forkguard` and `x509_parser`.
  The script then had no hang in 16 runs of 320 children. The cost is that delay of a fork, which lasts the whole 2 s only if the cluster is unreachable.
- **Rejected:** the same wait in a `pthread_atfork` handler, for Rust and C. Its registration races with the first fork, as that of `forkguard` does, and a handler of an allocator that runs
  earlier would deadlock the parent.
- **Still open in Rust and C:** dependencies have such locks too, with shorter initializations. One was `x509_parser`'s `OID_REGISTRY`.
  A fork beside later connections hung 2 of 513 children on a C lock, probably that of `aws-lc`'s random generator (clients4-6).
- **Test:** The reproduction `clients4-4`. `clients4-4b` calls the C library's `fork`, and is expected to fail. The race cannot be forced from outside, so the fixed part has no deterministic test.
