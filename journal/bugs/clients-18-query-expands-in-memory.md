# A typed query expands in memory

- **Found by:** an independent tester (a model).
- **Symptom:** A query of 110 KB raised the peak memory by 478 MiB.
- **Cause:** A reference of two bytes to a name decodes as a copy of that name. One byte can also decode as a large `Option`.
- **Fix:** For inputs of clients, the decoder sums the length of each name and the size of each type, and stops at 16 MiB plus 64 times the input. Sizes of types depend on the compiler, so committed entries have no such limit.
- **Test:** `input_that_expands_in_memory_is_refused` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** A long list of mostly empty values of a large type is refused. Inside a buffer of `serde`, names and the buffer count, and the final types are estimated (see `apps-11`).
