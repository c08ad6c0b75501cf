//! A NAT-like UDP relay with delay, loss and a bandwidth limit.

use std::collections::HashMap;
use std::io::IoSliceMut;
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

use crate::support::ANY_PORT;

/// The properties of each direction.
#[derive(Clone, Copy, Default)]
pub(crate) struct Conditions {
    pub(crate) delay: Duration,
    pub(crate) loss_probability: f64,
    /// Bytes per second, and the longest wait in the queue before packets are dropped.
    pub(crate) bottleneck: Option<(f64, Duration)>,
}

pub(crate) struct RelayState {
    pub(crate) conditions: Conditions,
    pub(crate) destination: SocketAddr,
    /// Totals of both directions.
    pub(crate) received_bytes: usize,
    pub(crate) overflowed_bytes: usize,
    /// When each direction's queue is empty.
    busy_until: [Instant; 2],
    random: fastrand::Rng,
}

struct Port {
    socket: UdpSocket,
    state: UdpSocketState,
}

struct Delivery {
    due_at: Instant,
    port: Arc<Port>,
    destination: SocketAddr,
    segment_size: usize,
    bytes: Vec<u8>,
}

struct Shared {
    state: Mutex<RelayState>,
    queues: [Sender<Delivery>; 2],
    is_stopped: AtomicBool,
}

pub(crate) struct Relay {
    pub(crate) address: SocketAddr,
    shared: Arc<Shared>,
}

impl Relay {
    pub(crate) fn start(destination: SocketAddr, conditions: Conditions) -> Self {
        let state = Mutex::new(RelayState {
            conditions,
            destination,
            received_bytes: 0,
            overflowed_bytes: 0,
            busy_until: [Instant::now(); 2],
            random: fastrand::Rng::with_seed(1),
        });
        let queues = [spawn_sender(), spawn_sender()];
        let shared = Arc::new(Shared { state, queues, is_stopped: AtomicBool::new(false) });
        let context = shared.clone();
        let address = start_listener(&shared, move || context.state.lock().unwrap().destination);
        Self { address, shared }
    }

    /// Returns an address that leads to another `destination` through the same bottleneck.
    pub(crate) fn add_destination(&self, destination: SocketAddr) -> SocketAddr {
        start_listener(&self.shared, move || destination)
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, RelayState> {
        self.shared.state.lock().unwrap()
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, Ordering::Relaxed);
    }
}

impl Port {
    fn bind() -> Arc<Self> {
        let socket = UdpSocket::bind(ANY_PORT).unwrap();
        let state = UdpSocketState::new((&socket).into()).unwrap();
        state.set_recv_buffer_size((&socket).into(), 4 << 20).unwrap();
        socket.set_nonblocking(false).unwrap();
        socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        Arc::new(Self { socket, state })
    }
}

impl RelayState {
    /// Returns when a packet of `size` bytes is delivered, unless it is dropped.
    fn schedule_packet(&mut self, now: Instant, direction: usize, size: usize) -> Option<Instant> {
        self.received_bytes += size;
        if self.random.f64() < self.conditions.loss_probability {
            return None;
        }
        let mut sent_at = now;
        if let Some((rate, max_wait)) = self.conditions.bottleneck {
            if self.busy_until[direction] > now + max_wait {
                self.overflowed_bytes += size;
                return None;
            }
            sent_at =
                self.busy_until[direction].max(now) + Duration::from_secs_f64(size as f64 / rate);
            self.busy_until[direction] = sent_at;
        }
        Some(sent_at + self.conditions.delay)
    }
}

fn start_listener(
    shared: &Arc<Shared>,
    get_destination: impl Fn() -> SocketAddr + Send + 'static,
) -> SocketAddr {
    let front = Port::bind();
    let address = front.socket.local_addr().unwrap();
    let mut upstream_ports = HashMap::new();
    let context = shared.clone();
    spawn_receiver(shared.clone(), front.clone(), 0, move |source| {
        let port = upstream_ports.entry(source).or_insert_with(|| {
            let (port, front) = (Port::bind(), front.clone());
            spawn_receiver(context.clone(), port.clone(), 1, move |_| (front.clone(), source));
            port
        });
        (port.clone(), get_destination())
    });
    address
}

fn spawn_receiver(
    shared: Arc<Shared>,
    port: Arc<Port>,
    direction: usize,
    mut route: impl FnMut(SocketAddr) -> (Arc<Port>, SocketAddr) + Send + 'static,
) {
    thread::spawn(move || {
        let (mut buffer, mut metadata) = (vec![0; 1 << 16], [RecvMeta::default()]);
        while !shared.is_stopped.load(Ordering::Relaxed) {
            let buffers = &mut [IoSliceMut::new(&mut buffer)];
            if port.state.recv((&port.socket).into(), buffers, &mut metadata).is_err() {
                continue;
            }
            let RecvMeta { addr, len, stride: segment_size, .. } = metadata[0];
            let ((port, destination), now) = (route(addr), Instant::now());
            let mut state = shared.state.lock().unwrap();
            let mut deliveries: Vec<Delivery> = Vec::new();
            for packet in buffer[..len].chunks(segment_size.max(1)) {
                let Some(due_at) = state.schedule_packet(now, direction, packet.len()) else {
                    continue;
                };
                match deliveries.last_mut().filter(|last| last.due_at == due_at) {
                    Some(last) => last.bytes.extend_from_slice(packet),
                    None => {
                        let (port, bytes) = (port.clone(), packet.into());
                        deliveries.push(Delivery {
                            due_at,
                            port,
                            destination,
                            segment_size,
                            bytes,
                        });
                    }
                }
            }
            deliveries.into_iter().for_each(|it| shared.queues[direction].send(it).unwrap());
        }
    });
}

fn spawn_sender() -> Sender<Delivery> {
    let (sender, queue) = crossbeam_channel::unbounded();
    thread::spawn(move || {
        for Delivery { due_at, port, destination, segment_size, bytes } in queue {
            thread::sleep(due_at.saturating_duration_since(Instant::now()));
            let (contents, segment_size) = (&bytes[..], Some(segment_size));
            let batch = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            let _ = port.state.try_send((&port.socket).into(), &batch);
        }
    });
    sender
}
