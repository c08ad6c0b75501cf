# clients4-4: a child that is forked during the first `connect` hangs (partly fixed)

- **Found by:** an independent tester (a model).
- **Symptom:** most children of such a fork never returned from their own `connect`, in Rust and in Python.
- **Cause:** the child inherited a `LazyLock` whose initialization was running in a thread that it lacks. That of `allocate_client_route` drew the process's first random number, which is slow.
- **Fix:** that lock is gone. In a debug build, 6 of 108 children hung instead of 66 of 96.
- **Still open:** dependencies have such locks too, with shorter initializations. One was `x509_parser`'s `OID_REGISTRY`.
  A fork beside later connections hung 2 of 513 children on a C lock, probably that of `aws-lc`'s random generator (clients4-6).
- **Test:** `reproductions/run.py clients4-4`. The race cannot be forced from outside, so the fixed part has no deterministic test.
