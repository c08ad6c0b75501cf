//! Finds the entry points that have stopped without a crash notice, long before the suspicion timeout.
//!
//! A replica sends a heartbeat within a tick of receiving an entry. So the primary *awaits* one as soon as an op has committed that
//! the replica has not reported. It then applies the short timeout of an active peer, with a margin for that replica's earlier gaps.
//!
//! The clients of a silent replica resend through their spares. That is the only traffic that a late request causes, and clients need no
//! timer for it. A false suspicion ends with the next heartbeat. Nothing here affects safety. See `journal/hedged-requests.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use vsrlog_format::types::{Instant, ReplicaId, ReplicaSet};

use crate::replica::context::StepContext;
use crate::replica::liveness::active_timeout::ActiveTimeout;

#[derive(Clone, Debug)]
struct Record {
    timeout: ActiveTimeout,
    /// Since when a heartbeat is awaited, and the part of the silence that counted at the last tick.
    wait: Option<(Instant, Duration)>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct SilenceDetector {
    records: BTreeMap<ReplicaId, Record>,
}

impl SilenceDetector {
    /// Returns the linked replicas whose awaited heartbeat is too late. The primary calls it at every tick.
    pub(super) fn poll_silent_replicas(&mut self, context: &StepContext) -> ReplicaSet {
        let now = context.get_now();
        let interval = Duration::from_millis(context.config.heartbeat_interval_ms);
        let mut silent = ReplicaSet::default();
        for replica in context.peers.get_linked().iter() {
            let Some((heartbeat, heard_at)) = context.peers.find_last_heartbeat(replica) else {
                continue;
            };
            let create_record =
                || Record { timeout: ActiveTimeout::new(context.config), wait: None };
            let Record { timeout, wait } =
                self.records.entry(replica).or_insert_with(create_record);
            if let Some((_, gap)) = wait.take_if(|(started_at, _)| heard_at > *started_at) {
                timeout.record_gap(now, gap.max(interval));
            }
            if heartbeat.head_op < context.consensus.get_commit() {
                let (started_at, gap) = wait.get_or_insert((now, Duration::ZERO));
                *gap = (now - heard_at).min(now - *started_at + interval);
                let round_trip = context.peers.get_round_trip(replica);
                if *gap >= context.peers.get_timeout_covering(round_trip) - timeout.get_reduction()
                {
                    silent.insert(replica);
                }
            }
        }
        silent
    }
}
