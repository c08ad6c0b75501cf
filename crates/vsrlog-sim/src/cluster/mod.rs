//! The simulated world: real replicas, storage and clients on simulated disks, links and clocks.
//!
//! Time advances only inside the `run_*` and `wait_*` methods, one event per step. Every other
//! method takes effect at once, so a test is a sequence of faults and waits. Each step passes
//! through the checkers, and a violation is a panic.
//!
//! | File | Job |
//! |---|---|
//! | `host` | The threads around one replica: protocol, writer, readers and executor |
//! | `checkpoints` | The checkpointer and the chunk worker; damage to chunks; nondeterminism |
//! | `control`, `clocks` | Crashes, restarts, pauses, stalls, disks and clocks |
//! | `links` | Cuts, bandwidth, and rules that drop, hold and copy packets |
//! | `membership` | Membership changes and binary versions |
//! | `client` | Calls and connections |
//! | `local_reads` | Stale reads and subscribers |

mod checkpoints;
mod client;
mod clocks;
mod control;
mod history;
mod host;
mod injection;
mod links;
mod local_reads;
pub(crate) mod membership;
mod options;
mod replay;

use std::fmt;
use std::time::Duration;

use fastrand::Rng;
use vsrlog_core::{ReplicaStatus, WaitReason};
use vsrlog_format::entry::EntryHeader;
use vsrlog_format::message::{Message, Payload, RecoveryState, Role};
use vsrlog_format::quorum::Membership;
use vsrlog_format::types::{Epoch, Instant, OpNumber, ReplicaId, View};

use self::client::ClientHost;
pub use self::client::{Answer, CallOptions, ClientLocation};
pub use self::control::{BootFailure, Stage};
pub(crate) use self::host::FaultTrigger;
use self::host::{Host, Task};
pub(crate) use self::local_reads::POLL_CALL;
pub use self::options::{ClusterOptions, HostDelays};
use crate::bandwidth::{Bandwidth, FlowId};
use crate::checker::health::HealthChecker;
use crate::checker::history::HistoryChecker;
use crate::checker::protocol::ProtocolChecker;
use crate::coverage::Coverage;
use crate::event_queue::EventQueue;
use crate::network::{ClientId, Network, Node, Packet};

/// A wait of a script fails after this many suspicion timeouts.
const WAIT_TIMEOUT_COUNT: u32 = 1000;
/// More steps than this at one instant are a busy loop.
const MAX_STEPS_PER_INSTANT: u64 = 1_000_000;

enum Event {
    /// A packet reaches the end of its link.
    Arrival(Box<Packet>),
    /// A segment has passed the bottlenecks of its flow.
    Segment(FlowId),
    /// A packet that bypasses links and rules.
    Injection(Box<Packet>),
    /// Work of one boot of a replica, identified by its boot count.
    Task(ReplicaId, u64, Task),
    ClientTimer(ClientId),
    Connect(ClientId, ReplicaId),
    Disconnect(ClientId, ReplicaId),
}

/// A simulated cluster with its clients. See the [crate documentation](crate) for an example.
pub struct Cluster {
    options: ClusterOptions,
    rng: Rng,
    now: Instant,
    events: EventQueue<Event>,
    network: Network,
    bandwidth: Bandwidth,
    hosts: Vec<Host>,
    clients: Vec<ClientHost>,
    connection_count: usize,
    protocol: ProtocolChecker,
    history: HistoryChecker,
    history_state: history::HistoryState,
    health: HealthChecker,
    logged_results: replay::LoggedResults,
    coverage: Coverage,
    /// What the replicas did in the last step.
    fault_triggers: Vec<(ReplicaId, FaultTrigger)>,
    step_count: u64,
    steps_at_this_instant: u64,
    digest: u64,
}

impl Cluster {
    /// Formats the disks and boots every replica. No time has passed and no view has started.
    pub fn new(options: ClusterOptions) -> Self {
        let mut rng = Rng::with_seed(options.seed);
        let membership = Membership::new(Epoch(0), options.zones.clone()).expect("1 to 9 replicas");
        let host_count = options.zones.len() + options.spare_zones.len();
        let cluster_id = rng.u128(..).into();
        let create_host = |replica| Host::new(cluster_id, replica, &membership, rng.u64(..));
        let mut cluster = Self {
            hosts: (0..host_count as u8).map(ReplicaId).map(create_host).collect(),
            network: Network::new(options.network.clone(), cluster_id),
            bandwidth: Bandwidth::default(),
            protocol: ProtocolChecker::new(&membership, options.protocol.clone()),
            history: HistoryChecker::new(options.application.clone()),
            health: HealthChecker::new(&options.protocol),
            history_state: history::HistoryState::new(options.seed),
            logged_results: Default::default(),
            now: Instant(0),
            events: EventQueue::new(),
            clients: Vec::new(),
            connection_count: 0,
            coverage: Coverage::default(),
            fault_triggers: Vec::new(),
            step_count: 0,
            steps_at_this_instant: 0,
            digest: 0,
            options,
            rng,
        };
        cluster.iter_replicas().for_each(|replica| cluster.restart_replica(replica));
        cluster
    }

    /// Like [`Cluster::new`], and then runs until all replicas are verified and linked in view 1.
    /// With the default zones, its primary is A.
    pub fn start(options: ClusterOptions) -> Self {
        let mut cluster = Self::new(options);
        // Any replica may win the first election, unless only one of them reaches a quorum.
        let primary = cluster.get_membership().get_primary(View(1));
        let backups: Vec<_> = cluster.iter_replicas().filter(|&id| id != primary).collect();
        cluster.cut_links(&backups, &backups);
        cluster.wait_for_primary_after(View(0));
        cluster.restore_links();
        cluster.run_for(cluster.get_suspicion_timeout());
        cluster.wait_for_convergence();
        cluster
    }

    /// Runs for `duration` of simulated time.
    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Runs until `condition` holds after a step, for at most `timeout`. Returns whether it holds.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> bool {
        let limit = self.now + timeout;
        while !condition(self) {
            if !self.run_step(limit) {
                return condition(self);
            }
        }
        true
    }

    /// Runs until `condition` holds after a step. Panics after 1,000 suspicion timeouts.
    #[track_caller]
    pub fn wait_until(&mut self, condition: impl FnMut(&Self) -> bool) {
        let timeout = self.get_suspicion_timeout() * WAIT_TIMEOUT_COUNT;
        let is_satisfied = self.run_until(timeout, condition);
        assert!(is_satisfied, "the condition is still false after {timeout:?}\n{self}");
    }

    /// Runs until all running members [have converged](Cluster::has_converged).
    #[track_caller]
    pub fn wait_for_convergence(&mut self) {
        let members = self.get_membership().iter_replicas();
        let replicas: Vec<_> = members.filter(|&id| self.is_running(id)).collect();
        self.wait_until(|cluster| cluster.has_converged(&replicas));
    }

    /// Runs until a view above `view` has a primary, and returns that replica.
    #[track_caller]
    pub fn wait_for_primary_after(&mut self, view: View) -> ReplicaId {
        let find_primary = |cluster: &Self| {
            cluster.find_primary().filter(|&primary| cluster.get_status(primary).view > view)
        };
        self.wait_until(|cluster| find_primary(cluster).is_some());
        find_primary(self).expect("the wait has ended")
    }

    /// Returns whether `replicas` are running and verified in one started view, have synced and
    /// applied the committed log and nothing else, have saved its last checkpoint, and know of no
    /// damage to that checkpoint or the log after it.
    pub fn has_converged(&self, replicas: &[ReplicaId]) -> bool {
        let commit = self.get_commit();
        replicas.iter().all(|&replica| {
            self.find_status(replica).is_some_and(|status| {
                [status.head.op, status.synced_op, status.applied_op] == [commit; 3]
                    && status.standing == RecoveryState::Verified
                    && matches!(status.role, Role::Primary | Role::Backup)
                    && status.view == status.head.view
                    && status.head.epoch == self.get_membership().get_epoch()
                    && !matches!(status.wait_reason, Some(WaitReason::DamagedEntry { .. }))
                    && (status.damaged_op_count == 0
                        || status.checkpoint.head.op > status.trimmed_op)
                    && status.damaged_chunk_count == 0
                    && status.transfer.is_none()
                    && status.checkpoint.head.op == self.get_checkpoint_op()
            })
        })
    }

    /// Returns the true time.
    pub fn get_time(&self) -> Instant {
        self.now
    }

    /// Returns the options with which the cluster was created.
    pub fn get_options(&self) -> &ClusterOptions {
        &self.options
    }

    /// Returns the configured suspicion timeout, the natural unit of a script's durations.
    pub fn get_suspicion_timeout(&self) -> Duration {
        Duration::from_millis(self.options.protocol.suspicion_timeout_ms)
    }

    /// Iterates over the replicas of all machines, running or not, and members or not.
    pub fn iter_replicas(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        (0..self.hosts.len() as u8).map(ReplicaId)
    }

    /// Iterates over all clients.
    pub fn iter_clients(&self) -> impl Iterator<Item = ClientId> + use<> {
        (0..self.clients.len()).map(ClientId)
    }

    /// Returns whether `replica` has a process, which may be paused.
    pub fn is_running(&self, replica: ReplicaId) -> bool {
        self.find_status(replica).is_some()
    }

    /// Returns the status of `replica`, or `None` if it is not running.
    pub fn find_status(&self, replica: ReplicaId) -> Option<&ReplicaStatus> {
        self.hosts[replica.to_index()].process.as_ref().map(|process| &process.status)
    }

    /// Returns the status of `replica`, which must be running.
    #[track_caller]
    pub fn get_status(&self, replica: ReplicaId) -> &ReplicaStatus {
        self.find_status(replica).expect("the replica is not running")
    }

    /// Returns the running replica that is the primary of the highest started view, if any.
    pub fn find_primary(&self) -> Option<ReplicaId> {
        let statuses = self.iter_replicas().filter_map(|replica| self.find_status(replica));
        let primaries = statuses.filter(|status| status.role == Role::Primary);
        primaries.max_by_key(|status| status.view).map(|status| status.id)
    }

    /// Returns the entries that a quorum has synced and acknowledged, whether or not any replica
    /// knows that yet. Op 1 is at index 0.
    pub fn get_committed_log(&self) -> &[EntryHeader] {
        self.protocol.log.get_committed_log()
    }

    /// Returns the last op of [`Cluster::get_committed_log`].
    pub fn get_commit(&self) -> OpNumber {
        self.protocol.log.get_commit()
    }

    /// Returns the number of views that have started.
    pub fn count_started_views(&self) -> usize {
        self.protocol.log.count_started_views()
    }

    /// Returns how often each rare branch was reached.
    pub fn get_coverage(&self) -> &Coverage {
        &self.coverage
    }

    /// Returns the number of events so far.
    pub fn get_step_count(&self) -> u64 {
        self.step_count
    }

    /// Returns a hash of the run so far: the time of every step, every delivery, every random sample
    /// and the committed log.
    pub fn compute_digest(&self) -> u64 {
        let checksum = self.get_committed_log().last().map(|header| header.checksum.0);
        let log_digest = u128::from_le_bytes(checksum.unwrap_or_default()) as u64;
        self.digest ^ self.rng.get_seed() ^ log_digest
    }

    /// Performs the next event, or advances to `limit` and returns false if there is none until then.
    pub(crate) fn run_step(&mut self, limit: Instant) -> bool {
        self.fault_triggers.clear();
        let Some((time, event)) = self.events.pop_event(limit) else {
            self.now = self.now.max(limit);
            return false;
        };
        self.steps_at_this_instant =
            if time > self.now { 0 } else { self.steps_at_this_instant + 1 };
        assert!(self.steps_at_this_instant < MAX_STEPS_PER_INSTANT, "time does not advance");
        self.now = time;
        self.step_count += 1;
        self.add_to_digest(time.0);
        match event {
            Event::Arrival(packet) => {
                if let Some(packet) = self.network.filter_packet(*packet) {
                    self.deliver_packet(packet);
                }
            }
            Event::Segment(flow) => self.finish_segment(flow),
            Event::Injection(packet) => self.deliver_packet(*packet),
            Event::Task(replica, boot_count, task) => self.run_task(replica, boot_count, task),
            Event::ClientTimer(client) => self.handle_client_timer(client),
            Event::Connect(client, replica) => self.connect_client(client, replica),
            Event::Disconnect(client, replica) => self.report_disconnection(client, replica),
        }
        true
    }

    pub(crate) fn get_fault_triggers(&self) -> &[(ReplicaId, FaultTrigger)] {
        &self.fault_triggers
    }

    pub(crate) fn get_coverage_mut(&mut self) -> &mut Coverage {
        &mut self.coverage
    }

    pub(crate) fn get_protocol_checker(&self) -> &ProtocolChecker {
        &self.protocol
    }

    fn schedule_event(&mut self, time: Instant, event: Event) {
        self.events.push_event(time, event);
    }

    fn add_to_digest(&mut self, value: u64) {
        self.digest = (self.digest.rotate_left(23) ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    /// Prints one line of the trace, if tracing is on.
    pub(crate) fn trace(&self, subject: impl fmt::Display, text: fmt::Arguments<'_>) {
        if self.options.is_tracing {
            println!("{:12.3} ms {subject} {text}", self.now.0 as f64 / 1e6);
        }
    }

    fn trace_message(&mut self, source: Node, destination: Node, message: &Message) {
        let route = (source.to_index() << 8 | destination.to_index()) as u64;
        self.add_to_digest(
            route << 48 ^ u64::from(message.view.0) << 24 ^ message.estimate_size() as u64,
        );
        let is_heartbeat = matches!(message.payload, Payload::Heartbeat(_));
        if !is_heartbeat || self.options.is_tracing_heartbeats {
            let Message { view, sender, payload, .. } = message;
            self.trace(
                destination,
                format_args!("<- {source} ({sender}, view {view}) {payload:?}"),
            );
        }
    }
}

/// One line per replica.
impl fmt::Display for Cluster {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time_ms = self.now.0 as f64 / 1e6;
        write!(formatter, "at {time_ms:.3} ms, op {} is committed", self.get_commit())?;
        let membership = self.get_membership();
        let voters: String =
            membership.get_voters().iter().map(|id| Node::from(id).to_string()).collect();
        write!(formatter, ", and epoch {} has the voters {voters}", membership.get_epoch())?;
        for replica in self.iter_replicas() {
            write!(formatter, "\n  {}: ", Node::Replica(replica))?;
            match self.find_status(replica) {
                Some(status) => write!(formatter, "{}", describe_status(status))?,
                None => write!(formatter, "not running")?,
            }
        }
        Ok(())
    }
}

fn describe_status(status: &ReplicaStatus) -> String {
    let ReplicaStatus {
        view,
        role,
        standing: recovery_state,
        head,
        synced_op,
        commit,
        applied_op,
        ..
    } = status;
    let epoch = status.membership.get_epoch();
    let linked: String =
        status.linked_replicas.iter().map(|&id| Node::from(id).to_string()).collect();
    format!(
        "epoch {epoch} view {view} {role:?} {recovery_state:?}, head {}.{}, synced {synced_op}, commit {commit}, \
         applied {applied_op}, checkpoint {}, trimmed {}, transfer {:?}, \
         damaged {} ops and {} chunks, linked [{linked}], waiting {:?}",
        head.view,
        head.op,
        status.checkpoint.head.op,
        status.trimmed_op,
        status.transfer.map(|transfer| transfer.op.0),
        status.damaged_op_count,
        status.damaged_chunk_count,
        status.wait_reason
    )
}
