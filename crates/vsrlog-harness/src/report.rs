//! The result of a run: metrics, their comparison with `[expect]`, and the text summary.
//!
//! A figure that the run did not measure is `null`, and misses any bound.
//!
//! | Figure | Meaning |
//! |---|---|
//! | `p50_ms`, `p99_ms`, `p999_ms`, `max_ms` | The latency from the intended send time to the reply. Each is computed per request and per transfer, and the worse value counts. It excludes the time to encode a batch, which is `encoding_p50_ms`. |
//! | `commit_gap_ms` | The longest time without any reply while a write was waiting. For `kill_with_backlog`, it starts at the kill, and replies to the backlog do not end it. |
//! | `longest_wait_ms` of each fault | The longest latency of any write from the fault's start until it has ended and the next one starts. It shows a fault that delays only some clients, which `commit_gap_ms` does not. `median_longest_wait_ms` is the median over the faults. |
//! | `recovery_s` | The longest time from a fault's start, or a `load` fault's end, until latency has recovered. That is the start of five consecutive seconds with at most twice the p99 from before the faults. |
//! | `failed_requests` | Requests with an error, or without a reply in 120 s. Any of them fails the run. |

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use vsrlog::stages::StageReport;

use crate::emulator::Counters;
pub use crate::metrics::{Percentiles, TimelineRow};
pub use crate::processors::ProcessorUsage;
use crate::scenario::{Bounds, FaultKind, Groups, Scale};

/// The metrics that `[expect]` can bound. `None` means that the run did not measure the metric.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Metrics {
    /// Transfers acknowledged per second of the measured time.
    pub transfers_per_s: f64,
    /// Transfers acknowledged in the measured time, divided by those scheduled in it.
    pub throughput_ratio: Option<f64>,
    /// From the intended send time to the reply: the worse of per request and per transfer.
    #[serde(flatten)]
    pub latency: Percentiles,
    /// The median time to convert and encode a batch, weighted likewise. It is not part of the latency.
    pub encoding_p50_ms: f64,
    /// As `throughput_ratio`, for the worse of balance reads and statements.
    pub read_ratio: Option<f64>,
    /// As `p99_ms`, for the same.
    pub read_p99_ms: Option<f64>,
    /// The longest time without any reply while a request was waiting.
    pub commit_gap_ms: f64,
    /// The median over faults of each one's longest gap.
    pub median_commit_gap_ms: Option<f64>,
    /// The median over faults of each one's `longest_wait_ms`.
    pub median_longest_wait_ms: Option<f64>,
    /// The longest time until the latency had returned to its level from before the faults.
    pub recovery_s: Option<f64>,
    /// Views started during the measured time.
    pub view_changes: u64,
    /// The number of voters after the load.
    pub final_voters: Option<u64>,
    /// The longest time from undoing a fault until its replicas had caught up.
    pub catch_up_s: Option<f64>,
    /// The smallest backlog of a connected backup at a `kill_with_backlog`.
    pub uncommitted_ops_at_kill: Option<u64>,
    /// The fewest op numbers that committed while a killed replica was down.
    pub lag_ops_at_restart: Option<u64>,
    /// Entries that the connected backups held at a `kill_with_backlog` and the final log lacks.
    pub dropped_ops: Option<u64>,
    /// The fewest checkpoints completed by a replica that was never down.
    pub checkpoints: Option<u64>,
    /// The same, while another replica was fetching a checkpoint.
    pub checkpoints_during_transfer: Option<u64>,
    /// Checkpoint transfers begun.
    pub checkpoint_transfers: Option<u64>,
    /// Repeated transfer ids that a cluster restored from the backup recognized.
    pub repeated_ids_after_restore: Option<u64>,
    /// The longest time from the end of the load before a `restore` until the new cluster served.
    pub restore_s: Option<f64>,
    /// The rows of the whole export, which every replica returned as the clients were told.
    pub exported_transfers: Option<u64>,
    /// The rows that the `exporters` received per second of the measured time.
    pub export_transfers_per_s: Option<f64>,
    /// The size of the history at the end.
    pub history_gib: Option<f64>,
    /// The peak size of the history's files on any replica.
    pub local_history_gib: Option<f64>,
    /// The same, divided by `history_gib`.
    pub local_history_ratio: Option<f64>,
    /// The peak resident memory of any replica.
    pub rss_gib: Option<f64>,
    /// The peak size of any data directory.
    pub disk_gib: Option<f64>,
    /// Requests that ended with an error instead of a reply.
    pub failed_requests: u64,
}

/// One `[expect]` entry, and what the run measured.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Expectation {
    /// The name of the metric.
    pub key: String,
    /// The allowed range.
    #[serde(flatten)]
    pub bounds: Bounds,
    /// The metric, if it was measured.
    pub value: Option<f64>,
    /// Whether the metric was measured and is within the bounds.
    pub is_met: bool,
}

/// One occurrence of a fault. Times are in seconds after the warm-up.
#[derive(Clone, Debug, Serialize)]
pub struct FaultRow {
    /// What the fault did.
    pub kind: FaultKind,
    /// The replicas that the target resolved to.
    pub replicas: Vec<usize>,
    /// When it took effect.
    pub start_s: f64,
    /// When it was undone.
    pub end_s: f64,
    /// The longest gap until it had ended and the next fault started.
    pub commit_gap_ms: f64,
    /// The longest latency of any request in the same interval.
    pub longest_wait_ms: f64,
    /// The time until its replicas had caught up, if it was undone under load.
    pub catch_up_s: Option<f64>,
}

/// What a successful verification covered. With `[groups]`, each field is the sum over the groups.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Coverage {
    /// The op number at which all replicas end.
    pub head_op: u64,
    /// The op number up to which the acknowledgements stood for the trimmed log.
    pub trimmed_op: u64,
    /// Acknowledged requests, including those that loaded accounts.
    pub requests: usize,
    /// Linearizable reads.
    pub reads: usize,
    /// Accounts.
    pub accounts: u64,
    /// Transfers, with any result.
    pub transfers: u64,
    /// Transfers that moved money.
    pub accepted_transfers: u64,
    /// The sum of all debits, which equals the sum of all credits.
    pub total_amount: u128,
}

/// One ledger of a scenario with `[groups]`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupRow {
    /// Its name.
    pub name: String,
    /// From the actual send time to the reply, per request, including the warm-up.
    pub latency: Percentiles,
}

impl std::ops::AddAssign for Coverage {
    fn add_assign(&mut self, other: Self) {
        self.head_op += other.head_op;
        self.trimmed_op += other.trimmed_op;
        self.requests += other.requests;
        self.reads += other.reads;
        self.accounts += other.accounts;
        self.transfers += other.transfers;
        self.accepted_transfers += other.accepted_transfers;
        self.total_amount += other.total_amount;
    }
}

/// The result of a run.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// The name of the scenario.
    pub scenario: String,
    /// The ledgers of a scenario with `[groups]`, in descending order of their p99.
    pub groups: Vec<GroupRow>,
    /// Whether the run is verified, has no `failures`, and meets `[expect]` unless `answers_only`.
    pub passed: bool,
    /// Whether every answer and the final state of every replica are correct.
    pub verified: bool,
    /// The limits that reduced the scenario, if any did.
    pub scaled: Option<Scale>,
    /// Whether the cluster was an existing one, without the emulator and without access to its log.
    pub existing_cluster: bool,
    /// Whether the links inside each zone bypassed the emulator, and so had the MTU of loopback.
    pub direct_links: bool,
    /// The number of cores that each replica had to itself. `None` if the processes shared them.
    pub cores_per_replica: Option<usize>,
    /// Whether `[expect]` was ignored.
    pub answers_only: bool,
    /// What went wrong, apart from `[expect]`.
    pub failures: Vec<String>,
    /// The measured metrics.
    #[serde(flatten)]
    pub metrics: Metrics,
    /// The comparison with `[expect]`.
    pub expectations: Vec<Expectation>,
    /// What was verified.
    pub coverage: Option<Coverage>,
    /// The faults, in order of time.
    pub faults: Vec<FaultRow>,
    /// From the intended to the actual send time. It is part of the latency.
    pub generator_lateness: Percentiles,
    /// The emulator's activity and lateness during the measured time.
    pub emulator: Counters,
    /// The steal time and the use of processors during the measured time.
    pub processors: ProcessorUsage,
    /// The same for each process that sent a share of the load with `--join`.
    pub worker_processors: Vec<ProcessorUsage>,
    /// Where the time of the requests went, if the run had `--stages`.
    pub stages: Option<StageReport>,
    /// The latency of a synced write of 4 KiB beside the local replicas, if the run had `--stages`. A commit needs two.
    pub disk_probe: Option<Percentiles>,
    /// One row per second.
    pub timeline: Vec<TimelineRow>,
    /// The last lines of each replica's output, if the run has `failures`.
    pub replica_logs: Vec<String>,
}

impl Metrics {
    /// Returns each metric by its key.
    pub fn to_map(&self) -> BTreeMap<String, Option<f64>> {
        let value = serde_json::to_value(self).expect("figures are numbers");
        serde_json::from_value(value).expect("figures are numbers")
    }
}

impl Report {
    /// Compares the metrics with `expect`, and sets `expectations` and `passed`.
    pub fn evaluate_expectations(&mut self, expect: &BTreeMap<String, Bounds>) {
        let metrics = self.metrics.to_map();
        let evaluate = |(key, &bounds): (&String, &Bounds)| {
            let value = metrics.get(key).copied().flatten();
            let is_met = value.is_some_and(|value| bounds.contains(value));
            Expectation { key: key.clone(), bounds, value, is_met }
        };
        self.expectations = expect.iter().map(evaluate).collect();
        self.passed =
            self.verified && self.failures.is_empty() && self.list_missed_keys().is_empty();
    }

    fn list_missed_keys(&self) -> Vec<&str> {
        let missed = self.expectations.iter().filter(|item| !item.is_met && !self.answers_only);
        missed.map(|expectation| expectation.key.as_str()).collect()
    }

    /// Returns the result in one line.
    pub fn format_result_line(&self) -> String {
        let metrics = &self.metrics;
        let mut line = format!(
            "{} {}: {}, {:.0} transfers/s, p99 {:.2} ms, longest gap {:.1} ms",
            if self.passed { "PASS" } else { "FAIL" },
            self.scenario,
            if self.verified { "verified" } else { "NOT verified" },
            metrics.transfers_per_s,
            metrics.latency.p99_ms,
            metrics.commit_gap_ms,
        );
        let missed_keys = self.list_missed_keys();
        for (is_present, note) in [
            (!self.failures.is_empty(), format!("failures: {}", self.failures.len())),
            (!missed_keys.is_empty(), format!("missed: {}", missed_keys.join(", "))),
            (self.existing_cluster, "existing cluster".to_owned()),
            (self.scaled.is_some(), "scaled down".to_owned()),
            (self.answers_only, "answers only".to_owned()),
        ] {
            if is_present {
                line += &format!("; {note}");
            }
        }
        line
    }

    /// Returns the replicas' logs and the failures, or an empty string if there are none.
    pub fn format_failures(&self) -> String {
        let logs = self.replica_logs.iter().enumerate().filter(|(_, log)| !log.is_empty());
        let logs = logs.map(|(replica, log)| format!("--- log of replica {replica} ---\n{log}\n"));
        logs.chain(self.failures.iter().map(|failure| format!("failure: {failure}\n"))).collect()
    }
}

fn format_metric(value: Option<f64>) -> String {
    match value {
        None => "not measured".to_owned(),
        Some(value) if value.fract() == 0.0 || value >= 10_000.0 => format!("{value:.0}"),
        Some(value) => format!("{value:.3}"),
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.format_failures())?;
        self.stages.iter().try_for_each(|stages| writeln!(formatter, "{stages}"))?;
        for (key, value) in self.metrics.to_map() {
            if !self.groups.is_empty() && !Groups::METRIC_KEYS.contains(&key.as_str()) {
                continue;
            }
            let row = format!("{key:<28}{:>14}", format_metric(value));
            match self.expectations.iter().find(|item| item.key == key && !self.answers_only) {
                Some(item) if item.is_met => writeln!(formatter, "{row}  ok ({})", item.bounds)?,
                Some(item) => writeln!(formatter, "{row}  MISSED ({})", item.bounds)?,
                None if value.is_some() => writeln!(formatter, "{row}")?,
                None => {}
            }
        }
        for GroupRow { name, latency } in self.groups.iter().take(3) {
            writeln!(formatter, "among the slowest groups: {name}, p99 {:.1} ms", latency.p99_ms)?;
        }
        for fault in &self.faults {
            let FaultRow { kind, replicas, start_s, end_s, commit_gap_ms, longest_wait_ms, .. } =
                fault;
            let catch_up = fault.catch_up_s.map(|seconds| format!(", caught up in {seconds:.2} s"));
            writeln!(
                formatter,
                "{kind} {replicas:?} from {start_s:.2} to {end_s:.2} s: gap {commit_gap_ms:.1} ms, \
                 longest wait {longest_wait_ms:.1} ms{}",
                catch_up.unwrap_or_default()
            )?;
        }
        self.stages.iter().try_for_each(|stages| formatter.write_str(&stages.format_summary()))?;
        if let Some(Percentiles { p50_ms, p99_ms, p999_ms, .. }) = self.disk_probe {
            writeln!(
                formatter,
                "a synced write of 4 KiB beside the replicas: p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, p99.9 {p999_ms:.2} ms"
            )?;
        }
        let generator_ms = self.generator_lateness.p99_ms;
        write!(formatter, "harness lateness at p99: generator {generator_ms:.3} ms")?;
        if !self.existing_cluster {
            write!(
                formatter,
                ", emulator {:.3} ms ({} unintended drops)",
                self.emulator.lateness_p99_us as f64 / 1e3,
                self.emulator.packets.count_unintended_drops(),
            )?;
        }
        if let Some(count) = self.cores_per_replica {
            write!(formatter, "\neach replica had {count} cores to itself")?;
        }
        if self.direct_links {
            write!(
                formatter,
                "\nlinks inside a zone bypassed the emulator, with the MTU of loopback"
            )?;
        }
        writeln!(formatter, "\n{}", self.processors)?;
        for (index, usage) in (1..).zip(&self.worker_processors) {
            writeln!(formatter, "process {index}: {usage}")?;
        }
        if let Some(Coverage { requests, reads, transfers, accepted_transfers, .. }) = self.coverage
        {
            writeln!(
                formatter,
                "verified {requests} requests, {reads} reads and {transfers} transfers \
                 ({accepted_transfers} accepted)"
            )?;
        }
        formatter.write_str(&self.format_result_line())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    fn evaluate_report(expect: &str, change_report: impl FnOnce(&mut Report)) -> Report {
        let mut report = Report { verified: true, ..Report::default() };
        report.metrics.latency.p99_ms = 10.0;
        change_report(&mut report);
        report.evaluate_expectations(
            &Scenario::parse(&format!("[expect]\n{expect}")).unwrap().expect,
        );
        report
    }

    #[test]
    fn bounds_are_inclusive() {
        let report = evaluate_report("p99_ms = { min = 10, max = 10 }", |_| {});
        assert!(report.passed);
        assert!(report.to_string().lines().last().unwrap().starts_with("PASS"));
    }

    #[test]
    fn missed_or_unmeasured_expectation_fails() {
        for (expect, key) in [
            ("p99_ms = { max = 9.99 }", "p99_ms"),
            ("view_changes = { min = 1 }", "view_changes"),
            ("catch_up_s = { max = 30 }", "catch_up_s"),
        ] {
            let line = evaluate_report(expect, |_| {}).format_result_line();
            assert!(line.starts_with("FAIL") && line.contains(&format!("missed: {key}")), "{line}");
        }
    }

    #[test]
    fn answers_only_ignores_expectations_and_nothing_else() {
        let is_passed = |verified, failures: &[String]| {
            let change_report = |report: &mut Report| {
                (report.answers_only, report.verified) = (true, verified);
                report.failures = failures.to_vec();
            };
            evaluate_report("p99_ms = { max = 1 }", change_report).passed
        };
        assert!(is_passed(true, &[]));
        assert!(!is_passed(false, &[]));
        assert!(!is_passed(true, &["a request failed".to_owned()]));
    }

    #[test]
    fn json_has_every_documented_key() {
        let json = serde_json::to_value(Report::default()).unwrap();
        let keys = "verified transfers_per_s throughput_ratio p50_ms p99_ms p999_ms max_ms \
            commit_gap_ms median_commit_gap_ms recovery_s view_changes catch_up_s uncommitted_ops_at_kill \
            lag_ops_at_restart dropped_ops checkpoints checkpoints_during_transfer \
            checkpoint_transfers final_voters repeated_ids_after_restore rss_gib disk_gib";
        for key in keys.split_whitespace() {
            assert!(json.get(key).is_some(), "{key}");
        }
    }
}
