//! A cluster that someone else runs, perhaps on other machines. The runner only has its
//! configuration file, so it injects no fault and reads no log. It learns of crashes from the
//! replicas' boot ids.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use vsrlog::{Config, ReplicaId};

use crate::driver::Driver;
use crate::faults::FaultRecord;
use crate::metrics::StatusSample;
use crate::scenario::{Fault, FaultKind, Scenario};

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
    let config = Config::load(path)?;
    match (&scenario.groups, config.check_deployment()) {
        (Some(_), result) => result.context("a scenario with `[groups]` cannot use --config")?,
        (None, result) => ensure!(
            result.is_err(),
            "--config is of a deployment, which needs a scenario with `[groups]`"
        ),
    }
    Ok(config)
}

/// The verifier replays from an empty ledger. This also keeps the load off a ledger that is in use.
pub(super) async fn check_ledger_is_empty(
    driver: &impl Driver,
    replica: ReplicaId,
) -> anyhow::Result<()> {
    let summary = driver.get_summary(replica).await.context("cannot read the ledger")?;
    let (account_count, transfer_count) = (summary.account_count, summary.transfer_count);
    ensure!(
        (account_count, transfer_count) == (0, 0),
        "the ledger has {account_count} accounts and {transfer_count} transfers, expected a new \
         cluster; nothing was written"
    );
    Ok(())
}

/// Returns a replica's processor time in `window`, divided by its length. An overloaded replica may not
/// answer for seconds, so the time between two samples is spread evenly over their interval.
pub(super) fn compute_cores(samples: &[StatusSample], window: &Range<Duration>) -> f64 {
    let compute_seconds = |[before, after]: &[StatusSample; 2]| {
        let overlap =
            after.answered.min(window.end).checked_sub(before.answered.max(window.start))?;
        let is_same_boot = before.checkpoints.boot_id == after.checkpoints.boot_id;
        let previous_time = if is_same_boot { before.processor_time } else { Duration::ZERO };
        let cores = (after.processor_time.saturating_sub(previous_time))
            .div_duration_f64(after.answered - before.answered);
        (!overlap.is_zero()).then_some(cores * overlap.as_secs_f64())
    };
    let seconds: f64 = samples.array_windows().filter_map(compute_seconds).sum();
    seconds / (window.end - window.start).as_secs_f64()
}

/// Returns the `load` faults of `scenario`, and the restarts in `samples`, in order of time.
pub(super) fn list_faults(scenario: &Scenario, samples: &[Vec<StatusSample>]) -> Vec<FaultRecord> {
    let load_end = scenario.get_load_duration();
    let create_record = |(fault, at_s): (&Fault, f64)| FaultRecord {
        end: fault.for_s.map_or(load_end, |for_s| scenario.get_offset(at_s + for_s).min(load_end)),
        ..FaultRecord::new(fault.kind, Vec::new(), scenario.get_offset(at_s))
    };
    let load_faults = scenario.iter_occurrences(scenario.list_phases()[0]).map(create_record);
    let mut faults = list_restarts(samples);
    faults.extend(load_faults.filter(|fault| fault.start < load_end));
    faults.sort_by_key(|fault| fault.start);
    faults
}

/// Returns a `kill` for each restart in `samples`, from the last query that one boot answered to the
/// first answer of the next. Overlapping restarts of different replicas are one fault.
fn list_restarts(samples: &[Vec<StatusSample>]) -> Vec<FaultRecord> {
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
    use vsrlog_format::types::BootId;

    use super::*;
    use crate::metrics::CheckpointCounters;

    /// Each item has the time of a sample and its boot. The processor time is twice that time.
    fn create_samples(samples: &[(u64, u8)]) -> Vec<StatusSample> {
        let create_sample = |&(time_s, boot): &(u64, u8)| StatusSample {
            queried: Duration::from_secs(time_s),
            answered: Duration::from_secs(time_s),
            started_view: None,
            is_verified: true,
            applied_op: 0,
            processor_time: Duration::from_secs(2 * time_s),
            checkpoints: CheckpointCounters { boot_id: BootId(boot.into()), ..Default::default() },
        };
        samples.iter().map(create_sample).collect()
    }

    #[test]
    fn processor_time_is_counted_across_missing_samples_and_restarts() {
        let window = Duration::from_secs(2)..Duration::from_secs(6);
        assert_eq!(compute_cores(&create_samples(&[(0, 1), (0, 1), (9, 1)]), &window), 2.0);
        let mut samples = create_samples(&[(1, 1), (4, 1), (6, 2), (9, 2)]);
        samples[2].processor_time = Duration::from_secs(1);
        assert_eq!(compute_cores(&samples, &window), 1.25);
    }

    #[test]
    fn overlapping_restarts_are_one_fault() {
        let faults = list_restarts(&[
            create_samples(&[(2, 1), (6, 2), (7, 2), (9, 3)]),
            create_samples(&[(1, 1), (4, 2), (9, 2)]),
            create_samples(&[(1, 1), (9, 1)]),
        ]);
        let rows = faults.iter().map(|f| (f.start.as_secs(), f.end.as_secs(), &f.replicas[..]));
        assert_eq!(rows.collect::<Vec<_>>(), [(1, 6, &[0, 1][..]), (7, 9, &[0])]);
    }
}
