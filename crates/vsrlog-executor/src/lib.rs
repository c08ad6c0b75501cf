//! The state machine traits of vsrlog, and the executor that applies the committed log to a state machine.

#![forbid(unsafe_code)]

mod age;
pub mod events;
pub mod executor;
pub mod state_machine;
pub mod timer;
pub mod typed;
pub mod wrapper;

pub use executor::{
    DeferredPrefetch, DeferredRead, Executor, ExecutorCommand, ExecutorEvent, ExecutorOutput,
};
