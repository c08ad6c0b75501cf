//! A relay thread. It owns some route sockets and the flows that begin at them, and sleeps in
//! `epoll` until a packet arrives or a `timerfd` says that one is due. Unlike the timeout of `epoll`
//! or `ppoll`, a `timerfd` has no timer slack, which would add up to 50 microseconds to a delay.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex, RwLock, mpsc};
use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustix::event::{EventfdFlags, epoll, eventfd};
use rustix::io::Errno;
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use super::EmulatorConfig;
use super::counters::WorkerCounters;
use super::flow::{Direction, FlowId, FlowTable};
use super::link::{Bottleneck, Link, LinkState, Schedule};
use super::moderation::WakeModerator;
use super::queue::DeliveryQueue;
use super::rules::RuleTable;
use super::socket::{ReceiveBuffer, ReceivedBatch, RelaySocket, read_clock, read_time_ns};

// An epoll token is a route's index, one of these, or FIRST_FLOW_TOKEN plus a flow's id.
const TIMER_TOKEN: u64 = 1 << 32;
const CONTROL_TOKEN: u64 = TIMER_TOKEN + 1;
const FIRST_FLOW_TOKEN: u64 = TIMER_TOKEN + 2;

const MAX_EVENT_COUNT: usize = 64;
const MAX_EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// A thread that relays this many small packets per second polls once per interval. The delay is
/// reported as lateness.
const MODERATION_EVENTS_PER_S: u32 = 30_000;
const MODERATION_INTERVAL: Duration = Duration::from_micros(150);
const MAX_SMALL_PACKET_BYTES: usize = 1024;

/// What all threads share.
pub(super) struct SharedState {
    pub(super) config: EmulatorConfig,
    pub(super) rules: RwLock<Arc<RuleTable>>,
    /// Indexed by sender, then by receiver.
    pub(super) links: Vec<Vec<Mutex<LinkState>>>,
    /// Indexed by node index.
    pub(super) ingress_bottlenecks: Vec<Mutex<Bottleneck>>,
    pub(super) egress_bottlenecks: Vec<Mutex<Bottleneck>>,
}

/// The port on which the node with `source_index` reaches the replica with `replica_index`.
pub(super) struct Route {
    pub(super) source_index: usize,
    pub(super) replica_index: usize,
    pub(super) socket: RelaySocket,
}

/// Asks a worker for its counters. The worker exits when this handle is dropped.
pub(super) struct WorkerHandle {
    counter_requests: Option<mpsc::Sender<mpsc::Sender<WorkerCounters>>>,
    control_event: Arc<OwnedFd>,
}

impl WorkerHandle {
    /// Returns the activity since the previous call, or `None` if the worker has exited.
    pub(super) fn take_counters(&self) -> Option<WorkerCounters> {
        let (sender, receiver) = mpsc::channel();
        self.counter_requests.as_ref()?.send(sender).ok()?;
        self.wake_worker();
        receiver.recv().ok()
    }

    fn wake_worker(&self) {
        rustix::io::write(&*self.control_event, &1_u64.to_ne_bytes())
            .expect("an eventfd accepts writes until its 64-bit counter overflows");
    }
}

impl Drop for WorkerHandle {
    fn drop(&mut self) {
        self.counter_requests = None;
        self.wake_worker();
    }
}

pub(super) struct Worker {
    shared: Arc<SharedState>,
    routes: Vec<Route>,
    flows: FlowTable,
    queue: DeliveryQueue,
    schedule: Schedule,
    random: SmallRng,
    counters: WorkerCounters,
    reported_processor_time: Duration,
    counter_requests: mpsc::Receiver<mpsc::Sender<WorkerCounters>>,
    epoll: OwnedFd,
    timer: OwnedFd,
    timer_deadline_ns: u64,
    next_expiry_ns: u64,
    small_packet_count: usize,
    _control_event: Arc<OwnedFd>,
}

fn watch_descriptor(
    epoll: &OwnedFd,
    descriptor: impl AsFd,
    token: u64,
    flags: epoll::EventFlags,
) -> Result<(), Errno> {
    epoll::add(epoll, descriptor, epoll::EventData::new_u64(token), epoll::EventFlags::IN | flags)
}

impl Worker {
    pub(super) fn new(
        shared: Arc<SharedState>,
        routes: Vec<Route>,
        max_flow_count: usize,
        seed: u64,
    ) -> io::Result<(Self, WorkerHandle)> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let control_event = Arc::new(eventfd(0, EventfdFlags::CLOEXEC)?);
        // These two are edge-triggered, so that they need not be read.
        watch_descriptor(&epoll, &timer, TIMER_TOKEN, epoll::EventFlags::ET)?;
        watch_descriptor(&epoll, &control_event, CONTROL_TOKEN, epoll::EventFlags::ET)?;
        for (token, route) in (0..).zip(&routes) {
            watch_descriptor(&epoll, &route.socket, token, epoll::EventFlags::empty())?;
        }
        let segment_count = routes.first().map_or(1, |route| route.socket.get_max_segment_count());
        let (request_sender, counter_requests) = mpsc::channel();
        let worker = Self {
            flows: FlowTable::new(max_flow_count),
            queue: DeliveryQueue::new(shared.config.max_queued_bytes_per_thread, segment_count),
            schedule: Schedule::default(),
            random: SmallRng::seed_from_u64(seed),
            counters: WorkerCounters::default(),
            reported_processor_time: Duration::ZERO,
            timer_deadline_ns: 0,
            next_expiry_ns: 0,
            small_packet_count: 0,
            _control_event: Arc::clone(&control_event),
            shared,
            routes,
            counter_requests,
            epoll,
            timer,
        };
        Ok((worker, WorkerHandle { counter_requests: Some(request_sender), control_event }))
    }

    /// Relays packets until the worker's handle is dropped.
    pub(super) fn relay_packets(mut self) -> io::Result<()> {
        let mut buffer = ReceiveBuffer::default();
        let mut events = [MaybeUninit::uninit(); MAX_EVENT_COUNT];
        let mut moderator = WakeModerator::new(MODERATION_EVENTS_PER_S, MODERATION_INTERVAL);
        loop {
            moderator.record_events(std::mem::take(&mut self.small_packet_count));
            let is_polling = moderator.poll_active(Instant::now());
            if !buffer.take_was_full() && is_polling {
                moderator.sleep_until_next_poll();
            }
            self.expire_flows()?;
            if !is_polling {
                self.arm_timer()?;
            }
            let timeout = is_polling.then(Timespec::default);
            let events = match epoll::wait(&self.epoll, &mut events, timeout.as_ref()) {
                Err(Errno::INTR) => continue,
                result => result?.0,
            };
            self.send_due_packets();
            for event in events {
                match event.data.u64() {
                    TIMER_TOKEN => self.timer_deadline_ns = 0,
                    CONTROL_TOKEN if !self.respond_to_counter_requests()? => return Ok(()),
                    CONTROL_TOKEN => {}
                    token @ FIRST_FLOW_TOKEN.. => {
                        self.receive_from_replica(FlowId(token - FIRST_FLOW_TOKEN), &mut buffer)?;
                    }
                    token => self.receive_from_sources(token as usize, &mut buffer)?,
                }
                self.send_due_packets();
            }
        }
    }

    fn expire_flows(&mut self) -> io::Result<()> {
        let (now_ns, timeout) = (read_time_ns(), self.shared.config.flow_idle_timeout);
        if now_ns < self.next_expiry_ns {
            return Ok(());
        }
        self.next_expiry_ns = now_ns + timeout.min(MAX_EXPIRY_INTERVAL).as_nanos() as u64;
        let cutoff = Duration::from_nanos(now_ns).saturating_sub(timeout);
        self.flows.expire_flows(cutoff.as_nanos() as u64, &mut self.counters.packets)
    }

    fn arm_timer(&mut self) -> io::Result<()> {
        let deadline_ns = self.queue.get_next_due_ns().unwrap_or(u64::MAX).min(self.next_expiry_ns);
        if deadline_ns != self.timer_deadline_ns {
            self.timer_deadline_ns = deadline_ns;
            let it_value = Timespec::try_from(Duration::from_nanos(deadline_ns))
                .expect("64 bits of nanoseconds fit a timespec");
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &setting)?;
        }
        Ok(())
    }

    /// Call this after reading packets, so that rules apply to all packets sent after they were set.
    fn get_rules(&self) -> Arc<RuleTable> {
        Arc::clone(&self.shared.rules.read().expect("no thread panics with this lock"))
    }

    fn receive_from_sources(
        &mut self,
        route_index: usize,
        buffer: &mut ReceiveBuffer,
    ) -> io::Result<()> {
        let batches = self.routes[route_index].socket.receive_batches(buffer)?;
        let rules = self.get_rules();
        for batch in batches {
            self.counters.packets.received += batch.count_packets() as u64;
            self.counters.packets.received_bytes += batch.bytes.len() as u64;
            let addresses = &rules.replica_addresses;
            let replica_ip = addresses[self.routes[route_index].replica_index].ip();
            let open_upstream = |id: FlowId| {
                let socket = RelaySocket::bind_free_port(replica_ip, addresses)?;
                let token = FIRST_FLOW_TOKEN + id.0;
                watch_descriptor(&self.epoll, &socket, token, epoll::EventFlags::empty())?;
                Ok(socket)
            };
            let counters = &mut self.counters.packets;
            match self.flows.find_or_open_flow(route_index, batch.sender, counters, open_upstream) {
                Ok(id) => self.enqueue_batch(id, Direction::ToReplica, batch, &rules),
                // Ports and descriptors can run out temporarily, and the sender will retry.
                Err(_) => counters.dropped_by_socket_error += batch.count_packets() as u64,
            }
        }
        Ok(())
    }

    fn receive_from_replica(&mut self, id: FlowId, buffer: &mut ReceiveBuffer) -> io::Result<()> {
        // An earlier event of the same wait may have evicted the flow.
        let Some(flow) = self.flows.get_flow(id) else { return Ok(()) };
        let replica_index = self.routes[flow.route_index].replica_index;
        let batches = flow.upstream.receive_batches(buffer)?;
        let rules = self.get_rules();
        let replica_address = rules.replica_addresses[replica_index];
        // The port may have belonged to another socket, whose peers still send to it.
        for batch in batches.filter(|batch| batch.sender == replica_address) {
            self.counters.packets.received += batch.count_packets() as u64;
            self.counters.packets.received_bytes += batch.bytes.len() as u64;
            self.enqueue_batch(id, Direction::ToSource, batch, &rules);
        }
        Ok(())
    }

    fn enqueue_batch(
        &mut self,
        id: FlowId,
        direction: Direction,
        mut batch: ReceivedBatch,
        rules: &RuleTable,
    ) {
        let flow = self.flows.get_flow(id).expect("the caller found the flow");
        flow.last_arrival_ns = batch.arrival_ns;
        if batch.segment_size <= MAX_SMALL_PACKET_BYTES {
            self.small_packet_count += batch.count_packets();
        }
        let Route { source_index, replica_index, .. } = self.routes[flow.route_index];
        let (sender, receiver) = match direction {
            Direction::ToReplica => (source_index, replica_index),
            Direction::ToSource => (replica_index, source_index),
        };
        let ingress_bottleneck = &self.shared.ingress_bottlenecks[receiver];
        let egress_bottleneck = &self.shared.egress_bottlenecks[sender];
        let mut link = Link {
            rule: &rules.links[sender][receiver],
            max_payload_size: rules.get_max_payload_size(&rules.links[sender][receiver]),
            state: &self.shared.links[sender][receiver],
            ingress: rules.ingress_limits[receiver].map(|limit| (limit, ingress_bottleneck)),
            egress: rules.egress_limits[sender].map(|limit| (limit, egress_bottleneck)),
            last_due_ns: &mut flow.last_due_ns[direction as usize],
            random: &mut self.random,
            counters: &mut self.counters.packets,
        };
        link.schedule_batch(&mut batch, &mut self.schedule);
        for packets in self.schedule.reordered.chunks(1).chain([self.schedule.ordered.as_slice()]) {
            self.counters.packets.dropped_by_memory_limit +=
                self.queue.push_packets(id, direction, batch.bytes, packets);
        }
    }

    fn send_due_packets(&mut self) {
        if self.queue.get_next_due_ns().is_none_or(|due_ns| due_ns > read_time_ns()) {
            return;
        }
        let rules = self.get_rules();
        let Self { queue, flows, routes, counters, .. } = self;
        loop {
            let now_ns = read_time_ns();
            let was_due = queue.pop_due(now_ns, |delivery| {
                let is_sent = flows.get_flow(delivery.flow).is_some_and(|flow| {
                    let route = &routes[flow.route_index];
                    let (socket, destination) = match delivery.direction {
                        Direction::ToSource => (&route.socket, flow.source_address),
                        Direction::ToReplica => {
                            (&flow.upstream, rules.replica_addresses[route.replica_index])
                        }
                    };
                    socket.send_batch(destination, &delivery.bytes, delivery.segment_size).is_ok()
                });
                if is_sent {
                    counters.packets.delivered += delivery.packet_count;
                    counters.packets.delivered_bytes += delivery.bytes.len() as u64;
                    for packet in delivery.bytes.chunks(delivery.segment_size.max(1)) {
                        if packet.len() >= 1200 {
                            counters.packets.delivered_large += 1;
                            counters.packets.delivered_large_bytes += packet.len() as u64;
                        }
                    }
                    let lateness_us = (now_ns - delivery.due_ns) / 1000;
                    counters.lateness_us.saturating_record_n(lateness_us, delivery.packet_count);
                } else {
                    counters.packets.dropped_by_socket_error += delivery.packet_count;
                }
            });
            if !was_due {
                return;
            }
        }
    }

    /// Returns whether the worker's handle still exists.
    fn respond_to_counter_requests(&mut self) -> io::Result<bool> {
        loop {
            let response_sender = match self.counter_requests.try_recv() {
                Ok(response_sender) => response_sender,
                Err(error) => return Ok(error == mpsc::TryRecvError::Empty),
            };
            let mut counters = std::mem::take(&mut self.counters);
            let route_sockets = self.routes.iter_mut().map(|route| &mut route.socket);
            for socket in route_sockets.chain(self.flows.iterate_sockets()) {
                counters.packets.dropped_by_kernel += socket.take_drop_count()?;
            }
            let processor_time = read_clock(ClockId::ThreadCPUTime);
            counters.processor_time = processor_time - self.reported_processor_time;
            self.reported_processor_time = processor_time;
            if response_sender.send(counters).is_err() {
                return Ok(false);
            }
        }
    }
}
