//! The traffic of the clients whose entry point this replica is, by the name in their certificates.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use vsrlog_core::AnsweredRequest;
use vsrlog_format::access::CallerName;
use vsrlog_format::message::{Payload, RejectionReason};
use vsrlog_format::types::ConnectionId;

use super::latency::Histogram;

/// The most names with their own label. A new name replaces one without a connection, or else counts as [`OTHER_LABEL`].
const MAX_NAME_COUNT: usize = 100;
/// No certificate has this name.
const OTHER_LABEL: &str = "(other)";

#[derive(Default)]
struct Usage {
    request_latency: Histogram,
    request_bytes: AtomicU64,
    query_count: AtomicU64,
    refusal_count: AtomicU64,
}

/// The part that a scrape reads. Only a new connection shares its lock.
#[derive(Default)]
pub(in crate::replica) struct ClientMetrics(Mutex<BTreeMap<CallerName, Arc<Usage>>>);

impl ClientMetrics {
    fn assign_usage(&self, name: CallerName) -> Arc<Usage> {
        let mut usages = self.lock_usages();
        let has_label = |usages: &BTreeMap<_, _>| {
            let other_count = usize::from(usages.contains_key(&CallerName::UNKNOWN));
            usages.contains_key(&name) || usages.len() - other_count < MAX_NAME_COUNT
        };
        if !has_label(&usages) {
            let is_unused = |name: &CallerName, usage: &mut Arc<Usage>| {
                !name.is_empty() && Arc::strong_count(usage) == 1
            };
            usages.extract_if(.., is_unused).next();
        }
        let name = if has_label(&usages) { name } else { CallerName::UNKNOWN };
        Arc::clone(usages.entry(name).or_default())
    }

    fn lock_usages(&self) -> MutexGuard<'_, BTreeMap<CallerName, Arc<Usage>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn encode_metrics(&self, encoder: &mut DescriptorEncoder<'_>) -> fmt::Result {
        let usages = self.lock_usages().clone();
        let create_labels = |name: &CallerName| {
            [("client", if name.is_empty() { OTHER_LABEL } else { name.as_str() }.to_owned())]
        };
        let mut encode_counters = |name, help, select: fn(&Usage) -> &AtomicU64| {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            usages.iter().try_for_each(|(name, usage)| {
                let value = select(usage).load(Ordering::Relaxed);
                (family.encode_family(&create_labels(name))?)
                    .encode_counter::<NoLabelSet, _, u64>(&value, None)
            })
        };
        let help = "The size of a client's answered requests";
        encode_counters("client_request_bytes", help, |usage| &usage.request_bytes)?;
        let help = "A client's reads, polls and status queries";
        encode_counters("client_queries", help, |usage| &usage.query_count)?;
        let help = "The times that it refused a client's request, or its credit, for an overload";
        encode_counters("client_refusals", help, |usage| &usage.refusal_count)?;
        let name = "client_request_duration_seconds";
        let help = "The time from the arrival of a client's request to its answer";
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
        usages.iter().try_for_each(|(name, usage)| {
            usage.request_latency.encode_buckets(family.encode_family(&create_labels(name))?)
        })
    }
}

/// The part that the protocol task owns.
#[derive(Default)]
pub(in crate::replica) struct ClientMeter(HashMap<ConnectionId, Arc<Usage>>);

impl ClientMeter {
    pub(in crate::replica) fn add_connection(
        &mut self,
        metrics: &ClientMetrics,
        connection: ConnectionId,
        name: CallerName,
    ) {
        self.0.insert(connection, metrics.assign_usage(name));
    }

    pub(in crate::replica) fn remove_connection(&mut self, connection: ConnectionId) {
        self.0.remove(&connection);
    }

    pub(in crate::replica) fn record_requests(&self, requests: &[AnsweredRequest]) {
        for request in requests {
            if let Some(usage) = self.0.get(&request.connection) {
                usage.request_latency.record_duration(request.latency);
                usage.request_bytes.fetch_add(request.body_size.into(), Ordering::Relaxed);
            }
        }
    }

    pub(in crate::replica) fn record_query(&self, connection: ConnectionId) {
        if let Some(usage) = self.0.get(&connection) {
            usage.query_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Counts `payload`, which the protocol sends to `connection`, if it is a refusal.
    pub(in crate::replica) fn record_response(&self, connection: ConnectionId, payload: &Payload) {
        let is_refusal = match payload {
            Payload::Credit(credit) => credit.is_refusal(),
            Payload::Rejection(rejection) => rejection.reason == RejectionReason::Overloaded,
            _ => false,
        };
        if is_refusal && let Some(usage) = self.0.get(&connection) {
            usage.refusal_count.fetch_add(1, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_format::message::Credit;

    use super::*;

    #[test]
    fn names_beyond_the_limit_share_a_label_until_another_name_has_no_connection() {
        let (metrics, mut meter) = (ClientMetrics::default(), ClientMeter::default());
        let create_name =
            |index: u64| CallerName::from_bytes(index.to_string().as_bytes()).unwrap();
        let refusal = Payload::Credit(Credit { id: 1, granted_bytes: 0, ..Credit::DEFAULT });
        for index in 0..104 {
            if index == 103 {
                meter.remove_connection(ConnectionId(7));
            }
            meter.add_connection(&metrics, ConnectionId(index), create_name(index));
            meter.record_response(ConnectionId(index), &refusal);
            meter.record_response(ConnectionId(index), &Payload::Credit(Credit::DEFAULT));
        }

        let usages = metrics.lock_usages();
        let counts = [create_name(0), create_name(7), create_name(103), CallerName::UNKNOWN]
            .map(|name| usages.get(&name).map(|usage| usage.refusal_count.load(Ordering::Relaxed)));
        assert_eq!(counts, [Some(1), None, Some(1), Some(3)]);
        assert_eq!(usages.len(), MAX_NAME_COUNT + 1);
    }
}
