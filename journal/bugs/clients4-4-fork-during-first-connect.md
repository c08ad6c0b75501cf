# clients4-4: a child that is forked during the first `connect` hangs (partly fixed)

- **Found by:** an independent tester (a model).
- **Symptom:** most children of such a fork never returned from their own `connect`, in Rust and in Python.
- **Cause:** the child inherited a `LazyLock` whose initialization was running in a thread that it lacks. That of `allocate_client_route` drew the process's first random number, which is slow.
- **Fix:** that lock is gone. In a debug build, 6 of 108 children hung instead of 66 of 96.
- **Still open:** dependencies have such locks too, with shorter initializations. One was `x509_parser`'s `OID_REGISTRY`.
  A fork beside later connections hung 2 of 513 children on a C lock, probably that of `aws-lc`'s random generator (clients4-6).
- **Failed attempt:** In Python, a fork waited for up to 2 s for each `connect` in progress. The script had no hang in 16 runs of 320 children, but the child of a
  fork from C [crashed](break6-streams-2-connect-crashes-after-native-fork.md), so that was undone.
- **Rejected:** the same wait in a `pthread_atfork` handler. Its registration races with the first fork, as that of `forkguard` does, and a handler of an allocator that runs
  earlier would deadlock the parent.
- **Test:** The reproduction `clients4-4`, which is expected to fail. The race cannot be forced from outside, so the fixed part has no deterministic test.
