//! Changes the packet size of a running QUIC connection.
//!
//! quinn has no setter for it, but `Connection::path_changed` starts the size, the RTT and the
//! congestion controller again from the connection's configuration. So each connection has a
//! configuration of its own, into which the new size and the present RTT and controller are written.

use std::sync::Arc;
use std::time::Instant;

use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::{Connection, TransportConfig};

/// The configuration of exactly one connection.
pub(crate) struct QuicConfig(Arc<TransportConfig>);

impl QuicConfig {
    /// Creates a connection with `create_connection`, which must give the `Arc` to that connection and
    /// to nothing else that outlives the call.
    pub(crate) fn create_connection<T>(
        config: TransportConfig,
        create_connection: impl FnOnce(Arc<TransportConfig>) -> T,
    ) -> (Self, T) {
        let config = Arc::new(config);
        (Self(config.clone()), create_connection(config))
    }

    /// quinn's black hole detector ignores packets up to `min_mtu`, so it never changes the size.
    #[expect(unsafe_code, reason = "`Arc::get_mut_unchecked` is not stable")]
    pub(super) fn set_packet_size(&mut self, now: Instant, quic: &mut Connection, size: u16) {
        let (rtt, controller) = (quic.rtt(), quic.congestion_state().clone_box());
        // SAFETY: These are the conditions of `Arc::get_mut_unchecked`: no other clone of the `Arc` is
        // borrowed or dereferenced while `config` lives. All of them are inside `quic`, which is
        // borrowed exclusively, and `config` ends before `quic` is used again.
        let config = unsafe { &mut *Arc::as_ptr(&self.0).cast_mut() };
        config
            .initial_mtu(size)
            .min_mtu(size)
            .initial_rtt(rtt)
            .congestion_controller_factory(Arc::new(ContinuedController(controller)));
        quic.path_changed(now);
        debug_assert_eq!(quic.current_mtu(), size);
    }
}

struct ContinuedController(Box<dyn Controller>);

impl ControllerFactory for ContinuedController {
    fn build(self: Arc<Self>, _now: Instant, mtu: u16) -> Box<dyn Controller> {
        let mut controller = self.0.clone_box();
        controller.on_mtu_update(mtu);
        controller
    }
}
