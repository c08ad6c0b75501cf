# A deeply nested state overflows the stack

- **Found by:** an independent tester (a model).
- **Symptom:** A linked list of 10,000 revisions aborted every replica at its checkpoint.
- **Cause:** A state was encoded and decoded recursively, at any depth, on a stack of 2 MiB.
- **Fix:** The checkpoint and apply threads have stacks of 256 MiB, and the encoder refuses over 250,000 levels with an error.
- **Test:** `deeply_nested_state_is_restored_or_refused_without_a_stack_overflow` in `tests/cluster/typed_state.rs`.
- **Cost and limits:** 512 MiB of address space. A type that needs over 1 KiB of stack for each level has [a limit of its own](J24-large-frames-overflow-stack.md).
