//! Scales a scenario down, for CI and quick experiments. A scaled run keeps the scenario's faults
//! and their order, but its metrics say nothing about the full-size scenario.

use serde::Serialize;

use super::{Scenario, ScenarioError, check_optional_range};

/// Upper limits on the size of a scenario. The default value changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, clap::Args)]
#[command(next_help_heading = "Scaling down")]
pub struct Scale {
    /// Use at most this many accounts, and reduce `id_history` in proportion
    #[arg(long, value_name = "COUNT")]
    pub max_accounts: Option<u64>,
    /// Offer at most this many transfers per second, before `load` faults, and reduce the reads in proportion
    #[arg(long, value_name = "RATE")]
    pub max_transfers_per_s: Option<f64>,
    /// Measure for at most this long, and shorten the warm-up and the fault times in proportion
    #[arg(long, value_name = "SECONDS")]
    pub max_duration_s: Option<f64>,
    /// Use at most this many clients
    #[arg(long, value_name = "COUNT")]
    pub max_clients: Option<usize>,
    /// Use at most this many groups, and reduce the clients in proportion
    #[arg(long, value_name = "COUNT")]
    pub max_groups: Option<usize>,
    /// Use at most this many replicas: 3 or 6
    #[arg(long, value_name = "COUNT")]
    pub max_replicas: Option<usize>,
    /// Limit `uncommitted_ops` and `until_lag_ops` to this many op numbers
    #[arg(long, value_name = "COUNT")]
    pub max_backlog_ops: Option<u64>,
    /// Set a key of the `[cluster]` table, such as checkpoint_interval_mib=1; may be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    pub cluster: Vec<String>,
}

impl Scale {
    /// Returns `scenario`, reduced to these limits.
    pub fn apply_to(&self, scenario: &Scenario) -> Result<Scenario, ScenarioError> {
        check_optional_range("--max-accounts", self.max_accounts, 2..=u64::MAX)?;
        check_optional_range("--max-transfers-per-s", self.max_transfers_per_s, 1.0..=1e9)?;
        check_optional_range("--max-duration-s", self.max_duration_s, 0.1..=1e9)?;
        check_optional_range("--max-clients", self.max_clients, 1..=usize::MAX)?;
        check_optional_range("--max-groups", self.max_groups, 1..=usize::MAX)?;
        check_optional_range("--max-backlog-ops", self.max_backlog_ops, 1..=u64::MAX)?;

        let mut scaled = scenario.clone();
        for assignment in &self.cluster {
            scaled.cluster.extend(
                vsrlog::parse_toml::<toml::Table>(assignment.as_bytes())
                    .map_err(ScenarioError::Syntax)?,
            );
        }
        scaled.replicas = scenario.replicas.min(self.max_replicas.unwrap_or(usize::MAX));
        scaled.validate_replica_count()?;
        let load = &mut scaled.load;
        load.accounts = load.accounts.min(self.max_accounts.unwrap_or(u64::MAX));
        load.id_history = (u128::from(load.id_history) * u128::from(load.accounts)
            / u128::from(scenario.load.accounts)) as u64;
        load.id_history = load.id_history.max(scenario.load.id_history.min(1));
        load.transfers_per_s = load.transfers_per_s.min(self.max_transfers_per_s.unwrap_or(1e9));
        let rate_factor = load.transfers_per_s / scenario.load.transfers_per_s;
        load.balance_reads_per_s *= rate_factor;
        load.statements_per_s *= rate_factor;
        if let Some(groups) = &mut scaled.groups {
            groups.count = groups.count.min(self.max_groups.unwrap_or(usize::MAX));
            load.clients = load.clients / scenario.count_groups() * groups.count;
        }
        load.clients = load.clients.min(self.max_clients.unwrap_or(usize::MAX));
        scaled.validate_groups()?;

        scaled.duration_s = scenario.duration_s.min(self.max_duration_s.unwrap_or(f64::MAX));
        let time_factor = scaled.duration_s / scenario.duration_s;
        scaled.warmup_s *= time_factor;
        for fault in &mut scaled.faults {
            fault.at_s *= time_factor;
            let times = [&mut fault.for_s, &mut fault.every_s, &mut fault.copy_at_s];
            for time_s in times.into_iter().flatten() {
                *time_s *= time_factor;
            }
            for ops in [&mut fault.uncommitted_ops, &mut fault.until_lag_ops].into_iter().flatten()
            {
                *ops = (*ops).min(self.max_backlog_ops.unwrap_or(u64::MAX));
            }
        }
        let transfer_factor = scaled.estimate_transfer_count() / scenario.estimate_transfer_count();
        if let Some(archive) = &mut scaled.archive {
            archive.local_budget_mib =
                (archive.local_budget_mib as f64 * transfer_factor).ceil() as u64;
        }
        Ok(scaled)
    }
}
