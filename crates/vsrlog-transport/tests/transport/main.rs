//! Tests of the public API over loopback sockets.

mod delivery;
mod support;
