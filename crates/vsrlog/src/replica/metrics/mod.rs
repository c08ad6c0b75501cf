//! A replica's Prometheus metrics. All but the latencies and the clients' traffic are computed from its status at each scrape.

mod clients;
mod latency;
mod status;

use std::fmt;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::registry::Registry;
use vsrlog_core::{ReplicaStatus, WaitReason};
use vsrlog_transport::Counters;

pub(super) use self::clients::{ClientMeter, ClientMetrics};
pub(super) use self::latency::{CommitTimer, Latencies};
use super::Replica;
use super::lifecycle::Lifecycle;
use super::shared_status::{SharedStatus, mark_unready};

/// What a replica's threads publish for its owner.
pub(super) struct Observables {
    pub(super) lifecycle: Arc<Lifecycle>,
    pub(super) status: Arc<SharedStatus>,
    pub(super) transport_counters: Arc<Counters>,
}

impl Observables {
    pub(super) fn get_status(&self) -> ReplicaStatus {
        let mut status = self.status.get_status();
        if self.lifecycle.is_stopping() {
            mark_unready(&mut status, WaitReason::Stopped);
        }
        status
    }
}

impl Replica {
    /// Adds the replica's metrics to `registry`, with the prefix `vsrlog`. `docs/operations.md` lists them.
    ///
    /// They disappear when the replica is dropped, so its successor can use the same registry. Give replicas that run
    /// at the same time different labels, with [`Registry::sub_registry_with_label`].
    pub fn register_metrics(&self, registry: &mut Registry) {
        let collector = ReplicaCollector(Arc::downgrade(&self.observables));
        registry.sub_registry_with_prefix("vsrlog").register_collector(Box::new(collector));
    }
}

#[derive(Debug)]
struct ReplicaCollector(Weak<Observables>);

impl Collector for ReplicaCollector {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let Some(replica) = self.0.upgrade() else { return Ok(()) };
        let outvoted_peer_count = replica.status.outvoted_peer_count.load(Ordering::Relaxed);
        status::encode_status(&mut encoder, &replica.get_status(), outvoted_peer_count)?;
        status::encode_transport(&mut encoder, &replica.transport_counters.get_statistics())?;
        status::encode_link_losses(&mut encoder, &replica.transport_counters.list_link_losses())?;
        replica.lifecycle.client_metrics.encode_metrics(&mut encoder)?;
        replica.lifecycle.latencies.encode_metrics(&mut encoder)
    }
}
