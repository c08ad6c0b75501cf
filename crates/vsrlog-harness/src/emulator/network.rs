//! The inside of an emulator: binds the routes and divides them among relay threads.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, RwLock};
use std::time::Instant;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::rules::RuleTable;
use super::socket::RelaySocket;
use super::worker::{Route, SharedState, Worker, WorkerHandle};
use super::{Counters, EmulatorConfig, EmulatorError, Rules};
use crate::placement::pin_current_thread;

/// The descriptors that a thread needs besides its sockets, with a margin for standard streams.
const DESCRIPTORS_PER_THREAD: usize = 16;

/// The address of each route, indexed by the source's node index, then by the replica's index.
pub(super) type RouteAddresses = Vec<Vec<SocketAddr>>;

/// A running network. Its threads exit when it is dropped.
pub(super) struct Network {
    shared: Arc<SharedState>,
    workers: Vec<WorkerHandle>,
    interval_start: Instant,
}

impl Network {
    pub(super) fn start_threads(
        config: EmulatorConfig,
        rules: &Rules,
    ) -> Result<(Self, RouteAddresses), EmulatorError> {
        config.validate()?;
        let rules = RwLock::new(Arc::new(RuleTable::new(&config, rules)?));
        let max_flow_count = reserve_descriptors(&config)? / config.thread_count;
        let (routes_by_thread, addresses) =
            bind_routes(&config).map_err(EmulatorError::describe_io("bind a route"))?;
        let nodes = 0..config.count_nodes();
        let links =
            nodes.clone().map(|_| nodes.clone().map(|_| Mutex::default()).collect()).collect();
        let [ingress_bottlenecks, egress_bottlenecks] =
            [(); 2].map(|()| nodes.clone().map(|_| Mutex::default()).collect());
        let shared =
            Arc::new(SharedState { config, rules, links, ingress_bottlenecks, egress_bottlenecks });
        let mut workers = Vec::new();
        for (index, routes) in (0..).zip(routes_by_thread) {
            let seed = shared.config.seed.rotate_left(8) ^ index;
            let (worker, handle) = Worker::new(Arc::clone(&shared), routes, max_flow_count, seed)
                .map_err(EmulatorError::describe_io("create a poller"))?;
            let core = shared.config.cores.iter().copied().cycle().nth(workers.len());
            std::thread::Builder::new()
                .name(format!("emulator-{index}"))
                .spawn(move || {
                    pin_current_thread(core.as_slice());
                    // The controller learns of the exit from its next request for counters.
                    if let Err(error) = worker.relay_packets() {
                        eprintln!("emulator thread {index} failed: {error}");
                    }
                })
                .map_err(EmulatorError::describe_io("start a thread"))?;
            workers.push(handle);
        }
        Ok((Self { shared, workers, interval_start: Instant::now() }, addresses))
    }

    pub(super) fn set_rules(&self, rules: &Rules) -> Result<(), EmulatorError> {
        let table = Arc::new(RuleTable::new(&self.shared.config, rules)?);
        *self.shared.rules.write().expect("no thread panics with this lock") = table;
        Ok(())
    }

    pub(super) fn take_counters(&mut self) -> Result<Counters, EmulatorError> {
        let workers: Option<Vec<_>> =
            self.workers.iter().map(WorkerHandle::take_counters).collect();
        let interval = std::mem::replace(&mut self.interval_start, Instant::now()).elapsed();
        Ok(Counters::merge_workers(&workers.ok_or(EmulatorError::Exited)?, interval))
    }
}

/// Raises the soft limit on open files to the hard limit, and returns how many flows fit in it.
fn reserve_descriptors(config: &EmulatorConfig) -> Result<usize, EmulatorError> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .map_err(EmulatorError::describe_io("raise the limit on open files"))?;
    let replica_count = config.replica_addresses.len();
    let fixed_count = replica_count * replica_count
        + config.thread_count * (config.zone_count * replica_count + DESCRIPTORS_PER_THREAD);
    let free_count = maximum.map_or(usize::MAX, |count| count as usize).saturating_sub(fixed_count);
    let flow_count = config.max_flow_count.min(free_count);
    // Growing the table of descriptors later would stall every thread that opens a socket for tens of milliseconds.
    // Without a free descriptor at that index, the table is already large.
    let last_index = i32::try_from(fixed_count + flow_count - 1).unwrap_or(i32::MAX);
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), last_index);
    Ok(flow_count)
}

fn bind_routes(config: &EmulatorConfig) -> std::io::Result<(Vec<Vec<Route>>, RouteAddresses)> {
    let mut routes_by_thread: Vec<_> = (0..config.thread_count).map(|_| Vec::new()).collect();
    let mut addresses = vec![Vec::new(); config.count_nodes()];
    // Given two threads or more, a flood from clients cannot delay a heartbeat.
    let replica_threads = 0..config.thread_count.div_ceil(2);
    let client_threads = replica_threads.end.min(config.thread_count - 1)..config.thread_count;
    for (source_index, addresses) in addresses.iter_mut().enumerate() {
        for (replica_index, address) in config.replica_addresses.iter().enumerate() {
            let socket = RelaySocket::bind_free_port(address.ip(), &config.replica_addresses)?;
            addresses.push(socket.get_address()?);
            // The sum differs for each peer of a replica, so whichever replica is primary, its
            // links are on different threads.
            let mut thread_index = (source_index + replica_index) % replica_threads.end;
            // All clients of a zone send to the primary, which is more than one thread can relay.
            if source_index >= config.replica_addresses.len() {
                thread_index = client_threads.start;
                for other_index in client_threads.clone().skip(1) {
                    let socket = socket.bind_same_port()?;
                    routes_by_thread[other_index].push(Route {
                        source_index,
                        replica_index,
                        socket,
                    });
                }
            }
            routes_by_thread[thread_index].push(Route { source_index, replica_index, socket });
        }
    }
    Ok((routes_by_thread, addresses))
}
