//! Detects the failure of another node once for all groups, whose own heartbeats are too rare to do it in time.
//!
//! Any packet of a node shows that it runs, and a probe elicits one. Its watchdog reports a crash at once. A wrong suspicion costs view changes and no
//! safety, and it doubles the timeout for that node.
//!
//! Only so many groups are told at a time, so that their elections finish instead of all timing out together. An
//! election needs several nodes, so each tells its groups in the same order. See `journal/node-runtime.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};
use std::time::{Duration, Instant};

use vsrlog_format::route::NodeId;
use vsrlog_format::types::ClusterId;
use vsrlog_transport::NodeTransport;

use super::protocol_host::Event;
use super::protocol_runner::ProtocolRunner;
use crate::runtime::{LoopTask, LoopWaker};

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// Bounds a node's probes to 200 a second. Each costs two packets, and balancing gives a node 10 to 25 peers (`journal/scaling.md`).
const PROBE_INTERVAL_PER_PEER: Duration = Duration::from_millis(5);
/// Silence is counted in probes and not in time, so a pause of this node is not taken for one of the others.
const MIN_TIMEOUT_PROBE_COUNT: u32 = 4;
/// A raised timeout halves after this many probes without a suspicion, which take a minute with few peers.
const DECAY_PROBE_COUNT: u32 = 3_000;
const MAX_ELECTION_COUNT: usize = 128;
/// A group that has found no primary in this time, as without a quorum, no longer counts as electing.
const ELECTION_TIMEOUT: Duration = Duration::from_millis(300);
const ELECTION_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The groups of a node, by id.
pub(super) type GroupList = Arc<Mutex<BTreeMap<ClusterId, Weak<ProtocolRunner>>>>;

/// A group holds it until it has a primary on another node than `failed_node`.
pub(super) struct ElectionPermit {
    pub(super) failed_node: NodeId,
    _token: Arc<()>,
}

/// Makes the detector examine the nodes now, because one has crashed.
#[derive(Default)]
pub(super) struct CrashSignal {
    is_raised: AtomicBool,
    pub(super) waker: OnceLock<LoopWaker>,
}

impl CrashSignal {
    pub(super) fn raise_signal(&self) {
        self.is_raised.store(true, Ordering::SeqCst);
        self.waker.get().inspect(|waker| waker.wake_task());
    }
}

fn compute_probe_interval(peer_count: usize) -> Duration {
    MIN_PROBE_INTERVAL.max(PROBE_INTERVAL_PER_PEER * peer_count as u32)
}

fn count_probes(duration: Duration, interval: Duration) -> u32 {
    duration.div_duration_f64(interval) as u32
}

/// What the probes have shown about one node.
struct PeerMonitor {
    /// The last result of [`NodeTransport::probe_peer`].
    arrival_count: Option<u64>,
    silent_probe_count: u32,
    /// The probes since the timeout last changed.
    stable_probe_count: u32,
    timeout_probe_count: u32,
    /// Corresponds to the groups' own timeout. A longer silence was an outage.
    max_timeout_probe_count: u32,
    is_suspected: bool,
}

impl PeerMonitor {
    fn new(max_timeout: Duration) -> Self {
        Self {
            arrival_count: None,
            silent_probe_count: 0,
            stable_probe_count: 0,
            timeout_probe_count: MIN_TIMEOUT_PROBE_COUNT,
            max_timeout_probe_count: count_probes(max_timeout, MIN_PROBE_INTERVAL),
            is_suspected: true,
        }
    }

    /// Returns whether a suspicion begins.
    fn record_probe(&mut self, arrival_count: Option<u64>) -> bool {
        let previous_count = std::mem::replace(&mut self.arrival_count, arrival_count);
        if arrival_count.is_none() || arrival_count == previous_count {
            self.silent_probe_count = self.silent_probe_count.saturating_add(1);
            let is_failed =
                arrival_count.is_none() || self.silent_probe_count >= self.timeout_probe_count;
            return is_failed && !std::mem::replace(&mut self.is_suspected, true);
        }
        let was_wrong = self.is_suspected
            && previous_count.is_some()
            && self.silent_probe_count < self.max_timeout_probe_count;
        self.stable_probe_count += 1;
        if was_wrong {
            self.timeout_probe_count =
                (2 * self.silent_probe_count).min(self.max_timeout_probe_count);
            self.stable_probe_count = 0;
        } else if self.stable_probe_count >= DECAY_PROBE_COUNT {
            self.timeout_probe_count = (self.timeout_probe_count / 2).max(MIN_TIMEOUT_PROBE_COUNT);
            self.stable_probe_count = 0;
        }
        (self.silent_probe_count, self.is_suspected) = (0, false);
        false
    }
}

/// The groups that have yet to learn of a failure, and the elections that are running.
#[derive(Default)]
struct ElectionQueue {
    waiting: BTreeSet<(ClusterId, NodeId)>,
    running: Vec<(Weak<()>, Instant)>,
}

impl ElectionQueue {
    fn start_election(&mut self, now: Instant) -> Option<(ClusterId, ElectionPermit)> {
        self.running.retain(|(token, deadline)| token.strong_count() > 0 && now < *deadline);
        if self.running.len() >= MAX_ELECTION_COUNT {
            return None;
        }
        let ((group_id, failed_node), token) = (self.waiting.pop_first()?, Arc::new(()));
        self.running.push((Arc::downgrade(&token), now + ELECTION_TIMEOUT));
        Some((group_id, ElectionPermit { failed_node, _token: token }))
    }
}

/// A task of the event loop whose connections carry the probes.
pub(super) struct FailureDetector {
    transport: Arc<NodeTransport>,
    groups: GroupList,
    peers: BTreeMap<NodeId, PeerMonitor>,
    max_timeout: Duration,
    elections: ElectionQueue,
    probe_time: Instant,
    crash_signal: Arc<CrashSignal>,
    /// An event loop must not log, so another task logs the nodes that this receives.
    failure_log: crossbeam_channel::Sender<NodeId>,
}

impl FailureDetector {
    /// `max_timeout` is the suspicion timeout of the groups.
    pub(super) fn new(
        transport: Arc<NodeTransport>,
        groups: GroupList,
        max_timeout: Duration,
        crash_signal: Arc<CrashSignal>,
        failure_log: crossbeam_channel::Sender<NodeId>,
    ) -> Self {
        Self {
            transport,
            groups,
            peers: BTreeMap::new(),
            max_timeout,
            elections: ElectionQueue::default(),
            probe_time: Instant::now(),
            crash_signal,
            failure_log,
        }
    }
}

impl LoopTask for FailureDetector {
    fn run_step(&mut self) {
        let (groups, now) =
            (self.groups.lock().unwrap_or_else(PoisonError::into_inner), Instant::now());
        if self.crash_signal.is_raised.swap(false, Ordering::SeqCst) || now >= self.probe_time {
            let connected_peers = self.transport.list_connected_peers();
            let interval = compute_probe_interval(connected_peers.len());
            self.probe_time = now + interval;
            for peer in connected_peers {
                self.peers.entry(peer).or_insert_with(|| PeerMonitor::new(self.max_timeout));
            }
            for (peer, monitor) in &mut self.peers {
                monitor.max_timeout_probe_count = count_probes(self.max_timeout, interval);
                if monitor.record_probe(self.transport.probe_peer(*peer)) {
                    self.elections.waiting.extend(groups.keys().map(|&group_id| (group_id, *peer)));
                    let _ = self.failure_log.try_send(*peer);
                } else if !monitor.is_suspected {
                    self.elections.waiting.retain(|(_, failed_node)| failed_node != peer);
                }
            }
        }
        while let Some((group_id, permit)) = self.elections.start_election(now) {
            if let Some(protocol) = groups.get(&group_id).and_then(Weak::upgrade) {
                protocol.send_event(Event::NodeFailed(permit));
            }
        }
    }

    fn finish_step(&mut self) -> Option<Instant> {
        Some(match self.elections.waiting.is_empty() {
            true => self.probe_time,
            false => Instant::now() + ELECTION_POLL_INTERVAL,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reports one arrival, and returns the number of silent probes after which the node is suspected.
    fn count_probes_to_suspicion(monitor: &mut PeerMonitor) -> usize {
        let arrival_count = Some(monitor.arrival_count.unwrap_or(0) + 1);
        (0..1_000).position(|_| monitor.record_probe(arrival_count)).unwrap()
    }

    #[test]
    fn wrong_suspicions_raise_the_timeout_to_its_limit_and_it_decays() {
        let monitor = &mut PeerMonitor::new(MIN_PROBE_INTERVAL * 20);
        assert!(!monitor.record_probe(None));
        assert_eq!([(); 5].map(|()| count_probes_to_suspicion(monitor)), [4, 8, 16, 20, 20]);

        for (probe_count, expected) in [(DECAY_PROBE_COUNT, 10), (3 * DECAY_PROBE_COUNT, 4)] {
            // An outage is no wrong suspicion.
            assert!((0..20).all(|_| !monitor.record_probe(monitor.arrival_count)));
            assert!(
                (0..probe_count)
                    .all(|_| !monitor.record_probe(monitor.arrival_count.map(|count| count + 1)))
            );
            assert_eq!(count_probes_to_suspicion(monitor), expected);
        }
    }

    #[test]
    fn closed_connection_is_a_failure_at_once_and_no_wrong_suspicion() {
        let monitor = &mut PeerMonitor::new(MIN_PROBE_INTERVAL * 20);
        assert_eq!(
            [Some(1), None, None].map(|count| monitor.record_probe(count)),
            [false, true, false]
        );
        assert_eq!(count_probes_to_suspicion(monitor), 4);
    }

    #[test]
    fn elections_start_in_the_order_of_the_ids_as_others_end_or_time_out() {
        let (mut queue, now) = (ElectionQueue::default(), Instant::now());
        queue.waiting.extend((0..=u8::MAX).rev().map(|byte| (ClusterId([byte; 16]), NodeId(0))));
        let mut start_elections =
            |now| Vec::from_iter(std::iter::from_fn(|| queue.start_election(now)));
        let mut elections = start_elections(now);
        assert!(elections.iter().map(|(id, _)| id.0[0]).eq(0..MAX_ELECTION_COUNT as u8));

        elections.truncate(MAX_ELECTION_COUNT - 3);
        assert_eq!(start_elections(now).len(), 3);
        assert_eq!(start_elections(now + ELECTION_TIMEOUT).len(), 256 - MAX_ELECTION_COUNT - 3);
    }
}
