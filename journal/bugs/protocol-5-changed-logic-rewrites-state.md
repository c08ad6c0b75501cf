# protocol-5: a new binary rewrote acknowledged state in its replay

- **Found by:** an independent tester (a model).
- **Symptom:** a rolling upgrade with changed logic and the same `VERSION` turned a balance of 100 into 93 on every replica, without a warning.
- **Cause:** a small service never reached the checkpoint interval, so each start replayed its whole log. The replies were empty, and states were compared only at checkpoints.
- **Fix:** see [the check of a replay](../replay-check.md).
- **Tests:** `replay::` in the simulator, and `reproductions/protocol/changed_logic_*.py`.
- **Still open:** the limits of guarantee 13 in `docs/guarantees.md`.
