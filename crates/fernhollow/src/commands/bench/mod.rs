//! `fernhollow bench`: runs a scenario file with `vsrlog-harness` (`docs/scenarios.md`).

mod children;
mod conversion;
mod driver;

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use vsrlog_harness::report::Report;
use vsrlog_harness::runner::{RunOptions, run_scenario};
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
    #[command(flatten)]
    options: RunOptions,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { scenario: path, json, options } = arguments;
    let scenario =
        Scenario::load(&path).with_context(|| format!("invalid scenario {}", path.display()))?;
    // A path that cannot be written must fail before the run, and an earlier report must not pass
    // for the result of this one.
    let create_file = |path| File::create(path).with_context(|| format!("cannot create {path:?}"));
    let json_file = json.as_ref().map(create_file).transpose()?;
    let name = path.file_stem().unwrap_or_default().to_string_lossy();
    let report = run_on_ledger(&name, &scenario, &options)?;
    if let Some(mut file) = json_file {
        let text = serde_json::to_string_pretty(&report)?;
        writeln!(file, "{text}").context("cannot write the report")?;
    }
    writeln!(std::io::stdout(), "{report}")?;
    Ok(get_exit_code(&report))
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
