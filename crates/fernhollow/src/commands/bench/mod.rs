//! `fernhollow bench`: runs a scenario file with `vsrlog-harness` (`docs/scenarios.md`).

mod children;
mod conversion;
mod driver;

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use vsrlog_harness::plot::{draw_latency_curve, draw_timeline};
use vsrlog_harness::report::Report;
use vsrlog_harness::runner::{RunOptions, run_scenario, run_worker};
use vsrlog_harness::scenario::Scenario;

use self::children::ChildCommands;
pub(crate) use self::children::{Child, run_child};
use self::driver::LedgerDriver;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The scenario file, such as scenarios/mission.toml.
    scenario: PathBuf,
    /// Write the report to this file as JSON.
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Plot the timeline with its faults, or for --sweep latency against throughput, as SVG.
    #[arg(long, value_name = "FILE")]
    svg: Option<PathBuf>,
    /// Run once at each of these transfers/s, until a run fails. Implies --answers-only.
    #[arg(
        long,
        value_name = "RATE,RATE",
        value_delimiter = ',',
        value_parser = clap::value_parser!(u32).range(1..=1_000_000_000),
        conflicts_with_all = ["config", "max_transfers_per_s"]
    )]
    sweep: Vec<u32>,
    /// Send a share of the load for the process that has --listen at this address, and has the report.
    #[arg(
        long,
        value_name = "HOST:PORT",
        requires = "config",
        conflicts_with_all = ["listen", "json", "svg"]
    )]
    join: Option<String>,
    #[command(flatten)]
    options: RunOptions,
}

pub(crate) fn run_command(mut arguments: Arguments) -> anyhow::Result<ExitCode> {
    let path = &arguments.scenario;
    let scenario =
        Scenario::load(path).with_context(|| format!("invalid scenario {}", path.display()))?;
    if let Some(address) = &arguments.join {
        vsrlog_cli::install_logger("off");
        run_worker(address, &scenario, &arguments.options, LedgerDriver::new)?;
        return Ok(ExitCode::SUCCESS);
    }
    let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
    // A path that cannot be written must fail before the run, and an earlier report must not pass
    // for the result of this one.
    arguments.write_files("", "")?;
    if !arguments.sweep.is_empty() {
        arguments.options.answers_only = true;
        return run_sweep(&name, scenario, &arguments);
    }
    let report = run_on_ledger(&name, &scenario, &arguments.options)?;
    arguments.write_files(&serde_json::to_string_pretty(&report)?, &draw_timeline(&report)?)?;
    writeln!(std::io::stdout(), "{report}")?;
    Ok(get_exit_code(&report))
}

/// Writes the files after each run, so that they keep the completed runs if a later one fails.
fn run_sweep(
    name: &str,
    mut scenario: Scenario,
    arguments: &Arguments,
) -> anyhow::Result<ExitCode> {
    let mut reports = Vec::new();
    for &rate in &arguments.sweep {
        scenario.load.transfers_per_s = rate.into();
        let report = run_on_ledger(name, &scenario, &arguments.options)?;
        writeln!(std::io::stdout(), "{report}\n")?;
        if !report.passed {
            return Ok(ExitCode::FAILURE);
        }
        let note = if report.scaled.is_some() { ", scaled down" } else { "" };
        reports.push(report);
        let title = format!("{name}: latency against throughput{note}");
        let curve = draw_latency_curve(&title, &reports)?;
        arguments.write_files(&serde_json::to_string_pretty(&reports)?, &curve)?;
    }
    Ok(ExitCode::SUCCESS)
}

impl Arguments {
    fn write_files(&self, json: &str, svg: &str) -> anyhow::Result<()> {
        for (path, text) in [(&self.json, json), (&self.svg, svg)] {
            if let Some(path) = path {
                std::fs::write(path, text).with_context(|| format!("cannot write {path:?}"))?;
            }
        }
        Ok(())
    }
}

/// Runs `scenario` on ledger replicas.
pub(super) fn run_on_ledger(
    name: &str,
    scenario: &Scenario,
    options: &RunOptions,
) -> anyhow::Result<Report> {
    vsrlog_cli::install_logger("off");
    let executable = std::env::current_exe().context("cannot find the path of this program")?;
    run_scenario(name, scenario, options, &ChildCommands { executable }, LedgerDriver::new)
}

pub(super) fn get_exit_code(report: &Report) -> ExitCode {
    if report.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
