//! A cluster that someone else runs, perhaps on other machines. The runner only has its
//! configuration file, so it injects no fault and reads no log. It learns of crashes from the
//! replicas' boot ids.

use std::path::Path;

use anyhow::{Context, ensure};
use vsrlog::{Config, ReplicaId};

use crate::driver::Driver;
use crate::faults::FaultRecord;
use crate::metrics::StatusSample;
use crate::scenario::{FaultKind, Scenario};

/// Returns the configuration at `path`, if `scenario` can run on that cluster.
pub(super) fn load_config(path: &Path, scenario: &Scenario) -> anyhow::Result<Config> {
    for (index, fault) in scenario.faults.iter().enumerate() {
        ensure!(
            fault.kind == FaultKind::Load,
            "`faults[{index}]` is a {} fault, which cannot be injected into the cluster of --config",
            fault.kind
        );
    }
    ensure!(
        scenario.cluster.is_empty(),
        "`cluster` cannot change the settings of the cluster of --config"
    );
    ensure!(scenario.archive.is_none(), "`archive` cannot change the cluster of --config");
    Ok(Config::load(path)?)
}

/// The verifier replays from an empty ledger. This also keeps the load off a ledger that is in use.
pub(super) async fn check_ledger_is_empty(driver: &impl Driver) -> anyhow::Result<()> {
    let summary = driver.get_summary(ReplicaId(0)).await.context("cannot read the ledger")?;
    let (account_count, transfer_count) = (summary.account_count, summary.transfer_count);
    ensure!(
        (account_count, transfer_count) == (0, 0),
        "the ledger has {account_count} accounts and {transfer_count} transfers, expected a new \
         cluster; nothing was written"
    );
    Ok(())
}

/// Returns a `kill` for each restart in `samples`, from the last query that one boot answered to the
/// first answer of the next. Overlapping restarts of different replicas are one fault.
pub(super) fn list_restarts(samples: &[Vec<StatusSample>]) -> Vec<FaultRecord> {
    let mut restarts = Vec::new();
    for (replica, samples) in samples.iter().enumerate() {
        let pairs = samples.array_windows();
        let pairs = pairs.filter(|[a, b]| a.checkpoints.boot_id != b.checkpoints.boot_id);
        restarts.extend(pairs.map(|[before, after]| (before.queried, after.answered, replica)));
    }
    restarts.sort();
    let mut faults: Vec<FaultRecord> = Vec::new();
    for (start, end, replica) in restarts {
        let is_overlapping =
            |fault: &FaultRecord| start <= fault.end && !fault.replicas.contains(&replica);
        if !faults.last().is_some_and(is_overlapping) {
            faults.push(FaultRecord::new(FaultKind::Kill, Vec::new(), start));
        }
        let fault = faults.last_mut().expect("a fault was found or added");
        fault.end = fault.end.max(end);
        fault.replicas.push(replica);
        fault.replicas.sort();
        fault.catch_up_starts.push((replica, end));
    }
    faults
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use vsrlog_core::types::BootId;

    use super::*;
    use crate::metrics::CheckpointCounters;

    #[test]
    fn overlapping_restarts_are_one_fault() {
        let create_samples = |samples: &[(u64, u8)]| -> Vec<_> {
            let create_sample = |&(time_s, boot): &(u64, u8)| StatusSample {
                queried: Duration::from_secs(time_s),
                answered: Duration::from_secs(time_s),
                started_view: None,
                is_verified: true,
                applied_op: 0,
                checkpoints: CheckpointCounters {
                    boot_id: BootId(boot.into()),
                    ..Default::default()
                },
            };
            samples.iter().map(create_sample).collect()
        };
        let faults = list_restarts(&[
            create_samples(&[(2, 1), (6, 2), (7, 2), (9, 3)]),
            create_samples(&[(1, 1), (4, 2), (9, 2)]),
            create_samples(&[(1, 1), (9, 1)]),
        ]);
        let rows = faults.iter().map(|f| (f.start.as_secs(), f.end.as_secs(), &f.replicas[..]));
        assert_eq!(rows.collect::<Vec<_>>(), [(1, 6, &[0, 1][..]), (7, 9, &[0])]);
    }
}
