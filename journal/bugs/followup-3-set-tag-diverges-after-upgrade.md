# The tag of a set makes a replica diverge after an upgrade

- **Found by:** an independent tester (a model).
- **Symptom:** A replica that had missed the last checkpoint of `a31b98e` wrote other bytes for it, and was reported as diverged.
- **Cause:** The binary, and not the log, selected the new tag of sets.
- **Fix:** New views have format 3. A checkpoint in an earlier format encodes a set as a sequence.
- **Test:** `set_is_checkpointed_in_the_format_of_the_log` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** The replicated state has a new format, whose `ViewStart` entries earlier binaries refuse.
