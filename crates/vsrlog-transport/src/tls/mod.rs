//! Connects quinn to rustls, and rustls to `aws-lc-rs`, without a provider feature of rustls.
//!
//! Cargo unifies features, and `rustls::ClientConfig::builder` panics if two providers are enabled. The adapters that
//! quinn and rustls include each enable one, and would break a program that uses the other (`journal/tls-provider.md`).

mod packet_protection;
mod provider;
mod session;
mod signatures;
#[cfg(test)]
mod tests;

pub(crate) use self::packet_protection::ResetKey;
pub(crate) use self::provider::build_provider;
pub(crate) use self::session::{QUIC_VERSION, TlsConfig};
