//! The `[groups]` table, which divides a scenario's load among the ledgers of a deployment.

use serde::Deserialize;

use super::{Scenario, ScenarioError, check_range, reject_key};

/// The `[groups]` table. Each group has `load.accounts` accounts, and client `i` uses the group `i % count`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Groups {
    /// The number of ledgers.
    pub count: usize,
    /// The skew of their popularity, which falls with the index; 0 is uniform.
    pub zipf_exponent: f64,
    /// Each name is this text and the group's index.
    pub name_prefix: String,
}

impl Default for Groups {
    fn default() -> Self {
        Self { count: 1, zipf_exponent: 1.0, name_prefix: "bench/".to_owned() }
    }
}

impl Groups {
    /// The metrics that a run on groups measures. The others need the replicas' processes or their statuses.
    pub(crate) const METRIC_KEYS: [&str; 8] = [
        "transfers_per_s",
        "throughput_ratio",
        "p50_ms",
        "p99_ms",
        "p999_ms",
        "max_ms",
        "encoding_p50_ms",
        "failed_requests",
    ];

    pub(crate) fn format_name(&self, index: usize) -> String {
        format!("{}{index}", self.name_prefix)
    }
}

impl Scenario {
    /// Returns the number of ledgers.
    pub(crate) fn count_groups(&self) -> usize {
        self.groups.as_ref().map_or(1, |groups| groups.count)
    }

    pub(super) fn validate_groups(&self) -> Result<(), ScenarioError> {
        let (Some(groups), load) = (&self.groups, &self.load) else { return Ok(()) };
        check_range("groups.count", groups.count, 1..=100_000)?;
        check_range("groups.zipf_exponent", groups.zipf_exponent, 0.0..=10.0)?;
        let name = groups.format_name(groups.count - 1);
        if let Err(error) = vsrlog_format::route::check_group_name(&name) {
            return reject_key("groups.name_prefix", format!("gives an invalid name: {error}"));
        }
        if !load.clients.is_multiple_of(groups.count) {
            let (client_count, group_count) = (load.clients, groups.count);
            let problem =
                format!("is {client_count}, but must be a multiple of the {group_count} groups");
            return reject_key("load.clients", problem);
        }
        let features = [
            ("verify_history", self.verify_history),
            ("load.exporters", load.exporters > 0),
            ("load.hold_fraction", load.hold_fraction > 0.0),
            ("load.balance_reads_per_s", load.balance_reads_per_s > 0.0),
            ("load.statements_per_s", load.statements_per_s > 0.0),
        ];
        let features = features.into_iter().filter(|&(_, is_used)| is_used);
        let bounds = self.expect.keys().filter(|key| !Groups::METRIC_KEYS.contains(&key.as_str()));
        let mut keys = (features.map(|(key, _)| key.to_owned()))
            .chain(bounds.map(|key| format!("expect.{key}")));
        keys.next().map_or(Ok(()), |key| reject_key(&key, "cannot be combined with `[groups]`"))
    }
}
