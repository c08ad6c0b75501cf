//! A packet-level network emulator: it relays UDP on loopback, without privileges.
//!
//! A *node* is a replica, or all the clients of one zone. A *route* is a port on which one node
//! reaches one replica, so the port tells the emulator who sends a packet and who receives it.
//! Each socket that sends to a route is a *flow*, and gets its own upstream socket, as in a NAT,
//! so that the replica's answers find their way back. A *link* is one direction between two nodes
//! and has one [`LinkRule`], whichever of the two opened the flow.
//!
//! ```text
//! source socket --> route socket ==[ link source->replica ]==> upstream socket --> replica
//! source socket <-- route socket <==[ link replica->source ]== upstream socket <-- replica
//! ```
//!
//! Routes stay bound while a replica is dead, so no sender ever receives an ICMP error.
//! [`Emulator`] controls it. It runs on threads of the caller, or in a process whose main function is
//! [`run_emulator`].

mod config;
mod counters;
mod flow;
mod handle;
mod link;
mod moderation;
mod network;
mod process;
mod queue;
mod rules;
mod socket;
mod worker;

use std::io;

pub use config::{EmulatorConfig, Node};
pub use counters::{Counters, PacketCounters};
pub use handle::Emulator;
pub use process::run_emulator;
pub use rules::{BandwidthLimit, BurstLoss, LinkRule, Rules};

/// A failure to start or to control the emulator.
#[derive(Debug, thiserror::Error)]
pub enum EmulatorError {
    /// A value in [`EmulatorConfig`] or [`Rules`] is out of range.
    #[error("invalid emulator setting: {0}")]
    InvalidSetting(String),
    /// A system call failed.
    #[error("the emulator could not {action}: {cause}")]
    Io {
        /// What the system call was for.
        action: &'static str,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The emulator process answered a request with this error.
    #[error("{0}")]
    Remote(String),
    /// A line on the control pipe is not the expected message.
    #[error("unexpected emulator control message: {0}")]
    Protocol(String),
    /// The emulator process, or one of its threads, has exited.
    #[error("the emulator has exited")]
    Exited,
}

impl EmulatorError {
    /// Returns a function for `map_err` that names the `action` that failed.
    fn describe_io<E: Into<io::Error>>(action: &'static str) -> impl FnOnce(E) -> Self {
        move |cause| Self::Io { action, cause: cause.into() }
    }
}
