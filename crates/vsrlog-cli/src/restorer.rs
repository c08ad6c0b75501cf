//! Lets the commands that read a stopped replica's directory open its embedded store.

use std::cell::LazyCell;

use vsrlog::{Checkpoint, CheckpointError, StateMachine};

/// Returns a function that restores a checkpoint. Its first call creates the state machine.
pub(crate) fn create_restorer<S: StateMachine>(
    create_state_machine: impl FnOnce() -> anyhow::Result<S>,
) -> impl FnMut(&Checkpoint) -> Result<(), CheckpointError> {
    let mut state_machine = LazyCell::new(create_state_machine);
    move |checkpoint| {
        state_machine.as_mut().map_err(CheckpointError::from_cause)?.restore(checkpoint)
    }
}
