//! The QUIC transport of vsrlog, with mutual TLS.
