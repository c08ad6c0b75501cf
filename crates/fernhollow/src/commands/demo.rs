//! `fernhollow demo`: a short built-in scenario in which the primary dies and returns under load.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use vsrlog_harness::report::{Coverage, FaultRow, Percentiles, Report};
use vsrlog_harness::runner::RunOptions;
use vsrlog_harness::scenario::Scenario;

use super::bench::{get_exit_code, run_on_ledger};

/// It has no `[expect]`: on an unknown machine, only the answers can be promised.
const SCENARIO: &str = r#"
warmup_s = 2
duration_s = 15

[load]
accounts = 500_000
clients = 12

[[faults]]
at_s = 5
kind = "kill"
target = "primary"
for_s = 3
"#;

/// Six replicas, the emulator and the clients share the cores, which caps the rate on a small machine.
/// Heartbeats, reads and status queries take most of the first core at any rate.
const TRANSFERS_PER_S_PER_FURTHER_CORE: f64 = 20_000.0;

/// Small packets cost more than the transfers, so on fewer cores the demo sends fewer: only the primary
/// answers small requests, and heartbeats and status queries are rarer (`journal/small-requests.md`).
const MIN_DEFAULT_TUNING_CORE_COUNT: usize = 6;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Create the cluster's temporary directory here.
    #[arg(long, value_name = "DIRECTORY")]
    directory: Option<PathBuf>,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut scenario = Scenario::parse(SCENARIO)?;
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let rate = &mut scenario.load.transfers_per_s;
    *rate = rate.min(TRANSFERS_PER_S_PER_FURTHER_CORE * (core_count as f64 - 1.0).max(0.25));
    let mut options =
        RunOptions { directory: arguments.directory, shared_cores: true, ..RunOptions::default() };
    if core_count < MIN_DEFAULT_TUNING_CORE_COUNT {
        options.status_interval = Some(Duration::from_millis(100));
        scenario.cluster.insert("heartbeat_interval_ms".into(), 10.into());
    }
    let report = run_on_ledger("demo", &scenario, &options)?;
    let details = match report.coverage {
        Some(coverage) => format_details(&scenario, &report, coverage),
        None => String::new(),
    };
    writeln!(
        std::io::stdout(),
        "\n{}{details}{}",
        report.format_failures(),
        report.format_result_line()
    )?;
    Ok(get_exit_code(&report))
}

fn format_details(scenario: &Scenario, report: &Report, coverage: Coverage) -> String {
    let Percentiles { p50_ms, p99_ms, max_ms, .. } = report.metrics.latency;
    let Coverage { head_op, reads, accounts, transfers, accepted_transfers, total_amount, .. } =
        coverage;
    let (rate, offered_rate) = (report.metrics.transfers_per_s, scenario.load.transfers_per_s);
    let mut rows = vec![
        ("Throughput", format!("{rate:.0} transfers/s, of a mean of {offered_rate} offered")),
        (
            "Latency",
            format!(
                "p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, max {max_ms:.1} ms, including the failover"
            ),
        ),
    ];
    for FaultRow { replicas, commit_gap_ms, catch_up_s, .. } in &report.faults {
        let primary = replicas[0];
        rows.push(("Failover", format!("no replies for {commit_gap_ms:.0} ms after SIGKILL of the primary, replica {primary}")));
        rows.extend(
            catch_up_s.map(|seconds| {
                ("Restart", format!("replica {primary} caught up in {seconds:.2} s"))
            }),
        );
    }
    rows.extend([
        ("Agreement", format!("all six replicas have the same log of {head_op} ops and the same balances")),
        ("Answers", format!("{transfers} transfers ({accepted_transfers} accepted) and {reads} reads match a reference ledger")),
        ("Money", format!("conserved: debits = credits = {total_amount} over {accounts} accounts")),
    ]);
    rows.iter().map(|(name, text)| format!("{name:<12}{text}\n")).collect()
}
