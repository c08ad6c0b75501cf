# break-restore-3: a correct state with a NaN stops the replicas (partly open)

- **Found by:** an independent tester (a model).
- **Symptom:** A state had `struct Rating { mean: f64, count: u32 }` with one NaN. Each step of a rolling upgrade from 0.2.0 succeeded, and all replicas stopped at the next checkpoint.
- **Cause:** The [fix of a loss](caveats-4-nan-lets-checkpoint-lose-data.md) refuses a NaN beside padding, and only a checkpoint checked that.
- **Fix:** A typed state machine checks the state that it restores, so the upgrade ends at its first replica while the others serve. The error no longer claims that a decoding failed.
- **Test:** `restore_refuses_a_state_that_the_next_checkpoint_would_refuse` in `crates/vsrlog-core/tests/typed.rs`, and the reproduction `break-restore-3b`.
- **Open:** Such a state still needs `total_cmp`, and a NaN that first appears after the upgrade still stops every replica, with its log complete. The reproduction
  `break-restore-3` is expected to fail. The padding of `Rating` [cannot be told from a skipped `u32`](../values-with-a-nan.md#padding), so accepting it would bring the loss back.
  The refusal is not undone, because that loss was silent and permanent, whereas this stop loses nothing and names its remedy.
