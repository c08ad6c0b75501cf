# J24: a nested state with large frames aborted the replicas

- **Found by:** a model that read the journal.
- **Symptom:** A recursive state that needs over 1 KiB of stack for each level aborted the process at a checkpoint.
- **Cause:** The only limit was one of 250,000 levels.
- **Fix:** The encoder and the decoder also measure their stack, and fail above 240 MiB. The replica then stops with an error that names the cause, and its log is complete.
- **Test:** `nested_state_with_large_frames_is_refused_without_a_stack_overflow` in `crates/vsrlog-core/tests/typed_replicas.rs`.
- **Cost and limits:** One comparison for each level. Such a state is still not saved. The application's own `Clone`, `PartialEq` and `Drop` are not measured.
