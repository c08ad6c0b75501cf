# An import without a guard paid twice after a small reset

- **Found by:** An independent tester (a model).
- **Symptom:** Before version 2 was active, an import waited on a full pipe, log time was reset by 70 s, and a repetition took over. 20,000 rows made 34,000 payments.
- **Cause:** The repetition could not decide the earlier ids, which were ahead of the window, and took that for final. The window soon reached them.
- **Fix:** The repetition fails until that time has come, unless the attempt is one of release 0.2.0 that decided nothing, as after a wrong client clock.
  An attempt without a guard also checks before each batch that it is the latest.
- **Test:** `import_repetitions::attempt_without_a_guard_that_is_ahead_of_log_time_blocks_only_if_it_has_begun`.
- **Cost:** Such a name is blocked for the length of the reset, as in release 0.2.0. Until version 2 is active, each batch costs one more read.
