//! Measures a bare network link with UDP, as the floor for a request's latency: the time from the first
//! packet of a burst until the peer's acknowledgement of all of them. Nothing is encrypted or resent.

use std::io::{self, IoSliceMut, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

use crate::metrics::DurationHistogram;

/// Each packet starts with the id of its burst and the burst's number of packets. An acknowledgement
/// is the id alone, which is too short to be answered.
const HEADER_SIZE: usize = 12;
const MAX_BATCH_BYTES: usize = 65_507;
const SOCKET_BUFFER_BYTES: usize = 16 << 20;
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(500);
/// Lets the queues of the link drain.
const BURST_PAUSE: Duration = Duration::from_millis(5);
/// A size is given up if this many of its first bursts get no acknowledgement.
const MAX_INITIAL_LOSS_COUNT: u32 = 10;

/// Which end of the link this process is, and what it sends.
#[derive(Debug, clap::Args)]
pub struct LinkOptions {
    /// Acknowledge bursts on this UDP address, one sender at a time, until Ctrl-C
    #[arg(long, value_name = "HOST:PORT", required_unless_present = "peer")]
    listen: Option<String>,
    /// Send bursts to the process that listens on this address
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "listen")]
    peer: Option<String>,
    /// The sizes of the bursts. A batch has 64 bytes per transfer
    #[arg(
        long,
        value_name = "BYTES,BYTES",
        value_delimiter = ',',
        default_value = "64,32000,512000",
        value_parser = clap::value_parser!(u32).range(1..=64 << 20)
    )]
    burst_bytes: Vec<u32>,
    /// The UDP payload of a packet: the MTU minus 28, or minus 48 for IPv6
    #[arg(
        long,
        value_name = "BYTES",
        default_value_t = 1452,
        value_parser = clap::value_parser!(u16).range(HEADER_SIZE as i64..=MAX_BATCH_BYTES as i64)
    )]
    packet_bytes: u16,
    /// The number of bursts of each size
    #[arg(long, value_name = "COUNT", default_value_t = 500, value_parser = clap::value_parser!(u32).range(1..))]
    burst_count: u32,
}

/// A blocking socket with segmentation offload, as the transport uses it.
struct LinkSocket {
    socket: UdpSocket,
    state: UdpSocketState,
}

impl LinkSocket {
    fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        socket.set_nonblocking(false)?;
        Ok(Self { socket, state })
    }

    fn send_packets(
        &self,
        destination: SocketAddr,
        src_ip: Option<IpAddr>,
        packets: &[u8],
        packet_size: usize,
    ) -> io::Result<()> {
        let batch_length = self.state.max_gso_segments().min(MAX_BATCH_BYTES / packet_size);
        packets.chunks(batch_length * packet_size).try_for_each(|contents| {
            let segment_size = Some(packet_size);
            let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip };
            self.state.try_send((&self.socket).into(), &transmit)
        })
    }

    fn acknowledge_bursts(&self) -> io::Result<()> {
        let (mut buffer, mut metadata) = (vec![0; 1 << 16], [RecvMeta::default()]);
        let (mut burst_id, mut packet_count) = ([0; 8], 0);
        loop {
            let buffers = &mut [IoSliceMut::new(&mut buffer)];
            self.state.recv((&self.socket).into(), buffers, &mut metadata)?;
            let [RecvMeta { addr, dst_ip, len, stride, .. }] = metadata;
            for packet in buffer[..len].chunks(stride.max(1)) {
                let Some(&[ref id @ .., a, b, c, d]) = packet.first_chunk::<HEADER_SIZE>() else {
                    continue;
                };
                packet_count = if *id == burst_id { packet_count + 1 } else { 1 };
                burst_id = *id;
                if packet_count == u32::from_le_bytes([a, b, c, d]) {
                    // To the sender, a failure here is a lost burst.
                    let _ = self.send_packets(addr, dst_ip, id, id.len());
                }
            }
        }
    }

    /// Returns the time until the acknowledgement, unless it does not arrive.
    fn time_burst(
        &self,
        peer: SocketAddr,
        burst: &mut [u8],
        packet_size: usize,
    ) -> io::Result<Option<Duration>> {
        let id = rand::random::<u64>().to_le_bytes();
        let packet_count = burst.len().div_ceil(packet_size) as u32;
        for packet in burst.chunks_mut(packet_size) {
            packet[..8].copy_from_slice(&id);
            packet[8..HEADER_SIZE].copy_from_slice(&packet_count.to_le_bytes());
        }
        let start = Instant::now();
        self.send_packets(peer, None, burst, packet_size)?;
        let mut reply = [0; 8];
        while reply != id {
            match self.socket.recv(&mut reply) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
                result => result?,
            };
        }
        Ok(Some(start.elapsed()))
    }
}

fn resolve_address(text: &str) -> anyhow::Result<SocketAddr> {
    let address = text.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    address.with_context(|| format!("cannot resolve {text:?}, expected HOST:PORT"))
}

/// Runs one end of a measurement. The sender writes one line per size of burst to `output`.
pub fn measure_link(options: &LinkOptions, output: &mut impl Write) -> anyhow::Result<()> {
    if let Some(address) = &options.listen {
        let socket = LinkSocket::bind(resolve_address(address)?)
            .with_context(|| format!("cannot listen on {address}"))?;
        writeln!(output, "listening on {}", socket.socket.local_addr()?)?;
        return Ok(socket.acknowledge_bursts()?);
    }
    let peer = resolve_address(options.peer.as_deref().context("--peer is required")?)?;
    let ip: IpAddr =
        if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = LinkSocket::bind((ip, 0).into())?;
    socket.socket.set_read_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))?;
    let packet_size = usize::from(options.packet_bytes);
    writeln!(
        output,
        "{:>10} {:>8} {:>8} {:>8} {:>6}",
        "bytes", "p50_ms", "p99_ms", "max_ms", "lost"
    )?;
    for &size in &options.burst_bytes {
        // The last packet needs a whole header too.
        let last_packet_start = (size as usize - 1) / packet_size * packet_size;
        let mut burst = vec![0; (size as usize).max(last_packet_start + HEADER_SIZE)];
        let (mut times, mut lost_count) = (DurationHistogram::default(), 0);
        for sent_count in 1..=options.burst_count {
            let time = socket.time_burst(peer, &mut burst, packet_size);
            match time
                .with_context(|| format!("cannot send packets of {packet_size} bytes to {peer}"))?
            {
                Some(time) => times.record(time, 1),
                None => lost_count += 1,
            }
            ensure!(
                lost_count < sent_count
                    || sent_count < MAX_INITIAL_LOSS_COUNT.min(options.burst_count),
                "{peer} acknowledged none of {sent_count} bursts of {size} bytes; check that it listens, \
                 that --packet-bytes fits the MTU, and that its net.core.rmem_max exceeds the burst"
            );
            std::thread::sleep(BURST_PAUSE);
        }
        let times = times.get_percentiles();
        let [p50_ms, p99_ms, max_ms] = [times.p50_ms, times.p99_ms, times.max_ms];
        writeln!(output, "{size:>10} {p50_ms:>8.3} {p99_ms:>8.3} {max_ms:>8.3} {lost_count:>6}")?;
    }
    Ok(())
}
