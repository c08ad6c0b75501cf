//! How several threads share a node's one UDP port.
//!
//! Each accepting driver has its own socket in an `SO_REUSEPORT` group. The first byte of every
//! QUIC connection id is a *route*, which the dialer chooses and the acceptor keeps, and a small
//! BPF program makes the kernel select the socket by it. Heartbeats, bulk transfers and clients
//! thus never share a socket buffer or a thread. A packet that reaches the wrong socket, as on a
//! kernel without that feature, is passed to the right driver. A route grants no authority.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use quinn_proto::{ConnectionId, ConnectionIdGenerator};
use socket2::SockRef;
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::route::NodeId;

use crate::error::TransportError;
use crate::profile::NetworkOptions;
use crate::random::generate_bytes;
use crate::socket::PacketSocket;

/// The route of a dialing node is its class, plus this much for each event loop before that of the connection.
const LOOP_ROUTE_COUNT: u8 = 16;
pub(crate) const MAX_LOOP_COUNT: u8 = 4;
pub(crate) const BULK_ROUTE: u8 = LOOP_ROUTE_COUNT - 1;
/// Peers whose ids are equal modulo this are a *class*, and share the drivers of each event loop.
pub(crate) const PEER_CLASS_COUNT: usize = BULK_ROUTE as usize;
const _: () = assert!(MAX_REPLICA_COUNT <= PEER_CLASS_COUNT);
const FIRST_CLIENT_ROUTE: u8 = MAX_LOOP_COUNT * LOOP_ROUTE_COUNT;
const CLIENT_ROUTE_COUNT: u8 = u8::MAX - FIRST_CLIENT_ROUTE + 1;

const CONNECTION_ID_SIZE: usize = 9;
const LONG_HEADER_FLAG: u8 = 0x80;
const LONG_HEADER_ROUTE_OFFSET: usize = 6;
const SHORT_HEADER_ROUTE_OFFSET: usize = 1;

/// The accepting drivers of a node, in the order of their indexes: for each event loop one for each class with a
/// lower id, then one for bulk transfers, and those for clients.
#[derive(Clone, Copy)]
pub(crate) struct RoutingTable {
    pub(crate) own_id: NodeId,
    pub(crate) loop_count: u8,
    pub(crate) client_driver_count: u8,
}

pub(crate) fn get_peer_class(peer: NodeId) -> usize {
    peer.to_index() % PEER_CLASS_COUNT
}

impl RoutingTable {
    /// Returns the number of classes that dial this node.
    pub(crate) fn count_lower_classes(self) -> u8 {
        self.own_id.to_index().min(PEER_CLASS_COUNT) as u8
    }

    /// Returns the route with which this node dials for the event loop at `loop_index`.
    pub(crate) fn get_dial_route(self, loop_index: usize) -> u8 {
        loop_index as u8 * LOOP_ROUTE_COUNT + get_peer_class(self.own_id) as u8
    }

    /// Returns the index of the driver for the lower id `peer` in the event loop at `loop_index`.
    pub(crate) fn get_peer_index(self, loop_index: usize, peer: NodeId) -> usize {
        loop_index * usize::from(self.count_lower_classes()) + get_peer_class(peer)
    }

    pub(crate) fn get_bulk_index(self) -> usize {
        usize::from(self.loop_count * self.count_lower_classes())
    }

    pub(crate) fn get_driver_index(self, route: u8) -> usize {
        let (loop_index, class) = (route / LOOP_ROUTE_COUNT, route % LOOP_ROUTE_COUNT);
        match route {
            BULK_ROUTE => self.get_bulk_index(),
            _ if loop_index < self.loop_count && class < self.count_lower_classes() => {
                self.get_peer_index(loop_index.into(), NodeId(class.into()))
            }
            _ => self.get_bulk_index() + 1 + usize::from(route % self.client_driver_count),
        }
    }

    /// Returns a route that leads to the driver at `index`.
    pub(crate) fn get_route(self, index: usize) -> u8 {
        (0..=u8::MAX)
            .rfind(|&route| self.get_driver_index(route) == index)
            .expect("every driver has a route")
    }

    /// Binds one socket for each driver. Fails if any other socket is bound to `address`.
    pub(crate) fn bind_sockets(
        self,
        address: SocketAddr,
        options: NetworkOptions,
    ) -> Result<Vec<PacketSocket>, TransportError> {
        // The first socket allows sharing only once it is bound. Otherwise a second process would
        // join the group of the first instead of failing.
        let first_socket = PacketSocket::bind(address, options, |_| Ok(()))?;
        let address = first_socket.get_local_address();
        SockRef::from(first_socket.get_udp_socket())
            .set_reuse_port(true)
            .map_err(|source| TransportError::Socket { address, source })?;
        let mut sockets = vec![first_socket];
        for _ in 0..self.get_bulk_index() + usize::from(self.client_driver_count) {
            sockets
                .push(PacketSocket::bind(address, options, |socket| socket.set_reuse_port(true))?);
        }
        if let Err(error) = attach_program(&sockets[0], &mut self.build_program()) {
            tracing::warn!(%error, "the kernel cannot route packets to threads; latency will be higher");
        }
        Ok(sockets)
    }

    /// Returns [`read_route`] followed by [`Self::get_driver_index`], in classic BPF.
    fn build_program(self) -> [libc::sock_filter; 21] {
        use libc::{
            BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_B, BPF_DIV, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JMP,
            BPF_JSET, BPF_LD, BPF_MEM, BPF_MISC, BPF_MOD, BPF_MUL, BPF_RET, BPF_ST, BPF_TAX, BPF_X,
        };
        let (bulk_index, load_route) = (self.get_bulk_index() as u8, (BPF_LD | BPF_MEM, 0, 0, 0));
        let load_byte = BPF_LD | BPF_B | BPF_ABS;
        // Opcode, operand, and the instructions to skip if a condition is true or false.
        [
            (load_byte, 0, 0, 0),
            (BPF_JMP | BPF_JSET, LONG_HEADER_FLAG, 0, 2),
            (load_byte, LONG_HEADER_ROUTE_OFFSET as u8, 0, 0),
            (BPF_JMP | BPF_JA, 1, 0, 0),
            (load_byte, SHORT_HEADER_ROUTE_OFFSET as u8, 0, 0),
            (BPF_JMP | BPF_JEQ, BULK_ROUTE, 0, 1),
            (BPF_RET, bulk_index, 0, 0),
            (BPF_ST, 0, 0, 0),
            (BPF_JMP | BPF_JGE, self.loop_count * LOOP_ROUTE_COUNT, 8, 0),
            (BPF_ALU | BPF_MOD, LOOP_ROUTE_COUNT, 0, 0),
            (BPF_JMP | BPF_JGE, self.count_lower_classes(), 6, 0),
            (BPF_MISC | BPF_TAX, 0, 0, 0),
            load_route,
            (BPF_ALU | BPF_DIV, LOOP_ROUTE_COUNT, 0, 0),
            (BPF_ALU | BPF_MUL, self.count_lower_classes(), 0, 0),
            (BPF_ALU | BPF_ADD | BPF_X, 0, 0, 0),
            (BPF_RET | BPF_A, 0, 0, 0),
            load_route,
            (BPF_ALU | BPF_MOD, self.client_driver_count, 0, 0),
            (BPF_ALU | BPF_ADD, bulk_index + 1, 0, 0),
            (BPF_RET | BPF_A, 0, 0, 0),
        ]
        .map(|(code, k, jt, jf)| libc::sock_filter {
            code: code as u16,
            jt,
            jf,
            k: k.into(),
        })
    }
}

/// Returns the route of a new client socket. Routes are consecutive within a process and start at
/// random, so that the sockets of one process and those of many spread over a replica's threads.
pub(crate) fn allocate_client_route() -> u8 {
    // A `LazyLock` would block for ever in a child that is forked during its initialization, and the
    // first random number of a process takes milliseconds.
    static NEXT_INDEX: AtomicUsize = AtomicUsize::new(0);
    let first_index = usize::from(generate_bytes::<1>()[0]) + 1;
    let _ = NEXT_INDEX.compare_exchange(0, first_index, Ordering::Relaxed, Ordering::Relaxed);
    let index = NEXT_INDEX.fetch_add(1, Ordering::Relaxed);
    FIRST_CLIENT_ROUTE + (index % usize::from(CLIENT_ROUTE_COUNT)) as u8
}

pub(crate) fn read_route(packet: &[u8]) -> Option<u8> {
    let is_long = packet.first()? & LONG_HEADER_FLAG != 0;
    packet.get(if is_long { LONG_HEADER_ROUTE_OFFSET } else { SHORT_HEADER_ROUTE_OFFSET }).copied()
}

#[expect(unsafe_code, reason = "no safe wrapper exists for SO_ATTACH_REUSEPORT_CBPF")]
fn attach_program(socket: &PacketSocket, program: &mut [libc::sock_filter]) -> io::Result<()> {
    let option = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    // SAFETY: `option` has the type and size that this socket option expects, and points to `len`
    // instructions. Both outlive the call, and the kernel copies them.
    let result = unsafe {
        libc::setsockopt(
            socket.get_udp_socket().as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_ATTACH_REUSEPORT_CBPF,
            (&raw const option).cast(),
            size_of_val(&option) as libc::socklen_t,
        )
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Generates random connection ids that start with a route.
#[derive(Clone, Copy)]
pub(crate) struct RoutedIdGenerator(pub(crate) u8);

impl ConnectionIdGenerator for RoutedIdGenerator {
    fn generate_cid(&mut self) -> ConnectionId {
        let mut bytes = generate_bytes::<CONNECTION_ID_SIZE>();
        bytes[0] = self.0;
        ConnectionId::new(&bytes)
    }

    fn cid_len(&self) -> usize {
        CONNECTION_ID_SIZE
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}
