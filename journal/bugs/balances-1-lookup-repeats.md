# balances-1: a lookup in steps repeated its reads beyond its timeout

- **Found by:** an independent tester (a model). It was a regression of the fix of [consumers-2](consumers-2-lookup-mixes-ops.md).
- **How it showed:** A lookup of 8,000 unused ids at the start of the id window took 21 to 39 s, with a timeout of 5 s.
- **Cause:** The client repeated its steps after any `Deleted`. After a deletion, each batch moves the window, and so turns another unused id into `Deleted`.
- **Fix:** It repeats only if the first retained op has changed since the read that selected the reply's op.
- **Test:** `lookup_in_several_steps_is_not_repeated_without_a_concurrent_deletion`.
- **Cost:** An unused id that leaves the window during the lookup can be `Deleted`, although it was `NotFound` at the reply's op. Decided ids are exact.
