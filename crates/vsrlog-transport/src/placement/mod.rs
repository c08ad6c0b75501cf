//! Places the threads of a replica's commit path on cores of their own.
//!
//! Linux often wakes a thread on a busy core while others are idle, above all in a virtual machine. The apply thread
//! then waits for the worker that it has just woken, and the reverse. So a thread states its [`CoreRole`], and a
//! [`CorePlacer`] selects a *layout*, which maps roles to cores. Without a layout, no thread is restricted.
//!
//! A new thread inherits the affinity of its creator. A thread that calls an application's code therefore has its role
//! only while it sleeps, which is enough to decide where it wakes. See `journal/core-placement.md`.

mod claims;
mod layout;
mod placer;
mod policy;
mod threads;
mod usage;

pub use layout::CoreRole;
pub use placer::CorePlacer;
