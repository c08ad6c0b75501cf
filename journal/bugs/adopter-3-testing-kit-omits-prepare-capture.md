# The testing kit never called `prepare_capture`

- **How it showed:** `check_conformance` and `simulate_application` rejected a state machine that flushes a buffer in `prepare_capture`, and accepted one that is nondeterministic there.
- **Cause:** The method was added to the executor, and both tools call the state machine without it.
- **Fix:** Both call it before each `capture`. The conformance check gives the checkpoint an op of its own and no caller, as a replica does.
- **Tests:** `conformance_check_calls_prepare_capture`, `simulator_calls_prepare_capture`.
