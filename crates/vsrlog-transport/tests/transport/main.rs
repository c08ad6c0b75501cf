//! Tests of the public API over loopback sockets.

mod authentication;
mod certificates;
mod damage;
mod delivery;
mod expiry;
mod limits;
mod offload;
mod path_mtu;
mod raw_client;
mod recovery;
mod relay;
mod removal;
mod source_port;
mod support;
mod versions;
