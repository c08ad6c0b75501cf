//! The load and the capacity of a ledger, for Prometheus. The apply thread stores them, so a scrape never waits for it.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use vsrlog::prometheus_client::collector::Collector;
use vsrlog::prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use vsrlog::prometheus_client::metrics::MetricType;
use vsrlog::prometheus_client::metrics::counter::ConstCounter;
use vsrlog::prometheus_client::registry::Registry;
use zerocopy::IntoBytes;

use super::Ledger;
use super::history::WINDOW_MS;
use crate::results::TransferResult;

/// The results that are compared with `ok` at once.
const GROUP_SIZE: usize = 16;

/// In the order of [`Ledger::publish_gauges`].
const GAUGES: [(&str, &str); 9] = [
    ("accounts", "The accounts"),
    ("accounts_limit", "The most accounts"),
    ("holds", "The open holds"),
    ("holds_limit", "The most open holds"),
    ("references", "The remembered unique references"),
    ("references_limit", "The most unique references"),
    ("window_ids", "The transfer ids in the id window"),
    ("window_ids_limit", "The number of ids at which the window shortens"),
    (
        "id_window_seconds",
        "The greatest age of an id that the latest batch could have, which is at most 86400",
    ),
];

#[derive(Debug)]
pub(super) struct LedgerMetrics {
    /// By the code of the result.
    result_counts: [AtomicU64; 1 << u8::BITS],
    gauges: [AtomicU64; GAUGES.len()],
}

impl LedgerMetrics {
    /// Only one thread writes, so it needs no atomic addition.
    fn add_results(&self, code: u8, count: u64) {
        let counter = &self.result_counts[usize::from(code)];
        counter.store(counter.load(Ordering::Relaxed) + count, Ordering::Relaxed);
    }

    pub(super) fn count_results(&self, results: &[TransferResult]) {
        let (groups, remainder) = results.as_bytes().as_chunks::<GROUP_SIZE>();
        let mut ok_count = results.len() as u64;
        let failed_groups = groups.iter().filter(|&&group| u128::from_ne_bytes(group) != 0);
        for &code in failed_groups.flatten().chain(remainder).filter(|&&code| code != 0) {
            self.add_results(code, 1);
            ok_count -= 1;
        }
        self.add_results(TransferResult::Ok as u8, ok_count);
    }
}

impl Collector for LedgerMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        for (&(name, help), value) in GAUGES.iter().zip(&self.gauges) {
            let value = value.load(Ordering::Relaxed) as f64;
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        let help = "The submitted transfers that this process has applied, by result";
        let mut family = encoder.encode_descriptor("transfers", help, None, MetricType::Counter)?;
        for result in (0..=u8::MAX).filter_map(TransferResult::from_code) {
            let count = self.result_counts[result as usize].load(Ordering::Relaxed);
            ConstCounter::new(count)
                .encode(family.encode_family(&[("result", result.get_name())])?)?;
        }
        Ok(())
    }
}

impl Ledger {
    /// Adds the ledger's metrics to `registry`, with the prefix `fernhollow`.
    pub fn register_metrics(&mut self, registry: &mut Registry) {
        let metrics = Arc::new(LedgerMetrics {
            result_counts: std::array::from_fn(|_| AtomicU64::default()),
            gauges: Default::default(),
        });
        registry
            .sub_registry_with_prefix("fernhollow")
            .register_collector(Box::new(Arc::clone(&metrics)));
        self.metrics = Some(metrics);
        self.publish_gauges();
    }

    pub(super) fn publish_gauges(&self) {
        let Some(metrics) = &self.metrics else { return };
        let (usage, window) = (self.tables.get_usage(), self.history.get_window());
        let window_ms = match self.counters.transfer_count {
            0 => WINDOW_MS,
            _ => (self.counters.timestamp_ns / 1_000_000).saturating_sub(window.start_ms),
        };
        let values = [
            self.accounts.count_accounts() as u64,
            self.limits.max_account_count.into(),
            usage.hold_count,
            usage.limits.max_hold_count,
            usage.reference_count,
            usage.limits.max_reference_count,
            window.record_count,
            self.limits.id_budget,
            window_ms.min(WINDOW_MS) / 1_000,
        ];
        for (gauge, value) in metrics.gauges.iter().zip(values) {
            gauge.store(value, Ordering::Relaxed);
        }
    }
}
