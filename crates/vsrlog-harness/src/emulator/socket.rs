//! The emulator's view of the kernel: nonblocking UDP sockets with GRO, GSO and receive
//! timestamps, and the clocks. Times are nanoseconds of `CLOCK_MONOTONIC`.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Duration;

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::time::{ClockId, clock_gettime};
use socket2::{Domain, SockRef, Socket, Type};

/// The largest UDP payload over IPv4, and therefore the largest GSO batch.
pub(super) const MAX_BATCH_SIZE: usize = 65_507;

/// The kernel lowers this to `net.core.rmem_max`, and allocates only what is queued.
const RECEIVE_BUFFER_SIZE: usize = 16 << 20;

/// The number of GRO batches that one system call reads. It is small, so that a burst on one
/// socket does not make packets that are already due wait.
const RECEIVE_SLOT_COUNT: usize = 8;
const RECEIVE_SLOT_SIZE: usize = 1 << 16;

pub(super) fn read_clock(clock: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default()
}

pub(super) fn read_time_ns() -> u64 {
    read_clock(ClockId::Monotonic).as_nanos() as u64
}

/// Packets of one sender, each `segment_size` bytes long except possibly the last.
pub(super) struct ReceivedBatch<'a> {
    pub(super) sender: SocketAddr,
    /// When the kernel received the packets, however late the emulator read them.
    pub(super) arrival_ns: u64,
    pub(super) segment_size: usize,
    pub(super) bytes: &'a mut [u8],
}

impl ReceivedBatch<'_> {
    /// An empty datagram counts as one packet.
    pub(super) fn count_packets(&self) -> usize {
        self.bytes.len().div_ceil(self.segment_size).max(1)
    }
}

/// Memory for one call of [`RelaySocket::receive_batches`].
pub(super) struct ReceiveBuffer {
    slots: Vec<u8>,
    was_full: bool,
}

impl ReceiveBuffer {
    /// Returns whether a read since the last call may have left packets in its socket.
    pub(super) fn take_was_full(&mut self) -> bool {
        std::mem::take(&mut self.was_full)
    }
}

impl Default for ReceiveBuffer {
    fn default() -> Self {
        Self { slots: vec![0; RECEIVE_SLOT_COUNT * RECEIVE_SLOT_SIZE], was_full: false }
    }
}

/// An unconnected socket. The kernel reports no ICMP error on it.
pub(super) struct RelaySocket {
    socket: UdpSocket,
    state: UdpSocketState,
    reported_drop_count: u32,
}

impl RelaySocket {
    /// Binds a free port of `ip` that is not the port of any of `replica_addresses`: such a port
    /// is free while its replica is dead, and taking it would prevent the restart.
    pub(super) fn bind_free_port(ip: IpAddr, replica_addresses: &[SocketAddr]) -> io::Result<Self> {
        // Rejected sockets stay open during the loop, so that the kernel offers each port once.
        let mut rejected_sockets = Vec::new();
        loop {
            let socket = UdpSocket::bind((ip, 0))?;
            let port = socket.local_addr()?.port();
            if replica_addresses.iter().any(|address| address.port() == port) {
                rejected_sockets.push(socket);
                continue;
            }
            return Self::configure_socket(socket);
        }
    }

    /// Binds another socket to this one's port. The kernel divides senders among such sockets by
    /// a hash of their address.
    pub(super) fn bind_same_port(&self) -> io::Result<Self> {
        // Set only now: with this option, a bind to port 0 may join a port that is in use.
        SockRef::from(&self.socket).set_reuse_port(true)?;
        let address = self.get_address()?;
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_reuse_port(true)?;
        socket.bind(&address.into())?;
        Self::configure_socket(socket.into())
    }

    fn configure_socket(socket: UdpSocket) -> io::Result<Self> {
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), RECEIVE_BUFFER_SIZE)?;
        Ok(Self { socket, state, reported_drop_count: 0 })
    }

    pub(super) fn get_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    pub(super) fn get_max_segment_count(&self) -> usize {
        self.state.max_gso_segments()
    }

    /// Reads what is waiting, up to the size of `buffer`.
    pub(super) fn receive_batches<'a>(
        &self,
        buffer: &'a mut ReceiveBuffer,
    ) -> io::Result<impl Iterator<Item = ReceivedBatch<'a>> + use<'a>> {
        let mut metadata = [RecvMeta::default(); RECEIVE_SLOT_COUNT];
        let mut slots = buffer.slots.chunks_mut(RECEIVE_SLOT_SIZE);
        let mut slots: [_; RECEIVE_SLOT_COUNT] =
            std::array::from_fn(|_| IoSliceMut::new(slots.next().unwrap_or_default()));
        let batch_count = match self.state.recv((&self.socket).into(), &mut slots, &mut metadata) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            result => result?,
        };
        buffer.was_full |= batch_count == RECEIVE_SLOT_COUNT;
        // Receive timestamps are wall-clock times, so only their age is used.
        let (wall_time, now_ns) = (read_clock(ClockId::Realtime), read_time_ns());
        let slots = buffer.slots.chunks_mut(RECEIVE_SLOT_SIZE).zip(metadata).take(batch_count);
        Ok(slots.map(move |(slot, metadata)| {
            let age = wall_time.saturating_sub(metadata.timestamp.unwrap_or(wall_time));
            ReceivedBatch {
                sender: metadata.addr,
                arrival_ns: now_ns.saturating_sub(age.as_nanos() as u64),
                segment_size: metadata.stride.max(1),
                bytes: &mut slot[..metadata.len],
            }
        }))
    }

    pub(super) fn send_batch(
        &self,
        destination: SocketAddr,
        contents: &[u8],
        segment_size: usize,
    ) -> io::Result<()> {
        let segment_size = Some(segment_size);
        let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
        self.state.try_send((&self.socket).into(), &transmit)
    }

    /// Returns how often the receive buffer has overflowed since the previous call.
    pub(super) fn take_drop_count(&mut self) -> io::Result<u64> {
        let drop_count = read_drop_count(self.socket.as_fd())?;
        let previous_count = std::mem::replace(&mut self.reported_drop_count, drop_count);
        Ok(drop_count.wrapping_sub(previous_count).into())
    }
}

impl AsFd for RelaySocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

#[expect(unsafe_code, reason = "neither rustix nor socket2 wraps SO_MEMINFO")]
fn read_drop_count(socket: BorrowedFd<'_>) -> io::Result<u32> {
    const DROPS_INDEX: usize = libc::SK_MEMINFO_DROPS as usize;
    let mut values = [0_u32; DROPS_INDEX + 1];
    let mut size = size_of_val(&values) as libc::socklen_t;
    // SAFETY: the descriptor is open for the borrow, and the kernel writes at most `size` bytes,
    // which is the size of `values`. Every bit pattern is a valid `u32`.
    let result = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_MEMINFO,
            values.as_mut_ptr().cast(),
            &mut size,
        )
    };
    if result == 0 { Ok(values[DROPS_INDEX]) } else { Err(io::Error::last_os_error()) }
}
