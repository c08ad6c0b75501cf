//! What a run needs of the machine, so that it is refused at once and does not fail after minutes.

use vsrlog::StorageConfig;
use vsrlog::tuning::ProtocolConfig;

use crate::scenario::{DiskChange, FaultKind, Phase, Scenario};

const MIB: f64 = (1 << 20) as f64;
const MAX_RESIDENT_ID_COUNT: f64 = 14e6;
const MAX_WRITES_PER_S: f64 = 4000.0;
const HISTORY_BYTES_PER_TRANSFER: f64 = 32.0;

/// Returns the approximate bytes of memory and of disk space that all processes of a run need.
pub(super) fn estimate_resources(
    scenario: &Scenario,
    protocol: &ProtocolConfig,
    storage: &StorageConfig,
) -> (u64, u64) {
    let (accounts, replicas) = (scenario.load.accounts as f64, scenario.replicas as f64);
    let transfers = scenario.estimate_transfer_count();
    let requests =
        (transfers - scenario.load.id_history as f64) / scenario.load.get_mean_batch_size();
    let writes = requests.min(MAX_WRITES_PER_S * scenario.get_load_duration().as_secs_f64());

    let replica_memory = 100e6 + 80.0 * accounts + 66.0 * transfers.min(MAX_RESIDENT_ID_COUNT);
    // The reference ledger is built after the replicas have stopped. It stores the repeated ids.
    let repeated_ids = transfers * scenario.load.duplicate_fraction;
    let reference_memory = 85.0 * accounts + 45.0 * repeated_ids + 24.0 * requests;
    let history_memory = 2.0 * transfers + 130.0 * requests;
    let memory = history_memory + reference_memory.max(replicas * replica_memory);

    // Each write is padded to a block. The log is longest just before a checkpoint is saved.
    let whole_log_size = 32.0 * accounts + 64.0 * transfers + 96.0 * requests + 3000.0 * writes;
    let interval_size = (storage.checkpoint_interval_mib)
        .map_or(protocol.checkpoint_interval_bytes as f64, |mib| mib as f64 * MIB);
    let retained_log_size = storage.log_retention_mib as f64 * MIB + 2.0 * interval_size;
    let spare_size =
        (storage.spare_segment_count as f64 + 1.0) * storage.segment_size_mib as f64 * MIB;
    let live_size = whole_log_size.min(retained_log_size) + spare_size + 27.0 * accounts;
    let get_history_size = |at_s: f64| {
        let later_transfers = (scenario.duration_s - at_s) * scenario.load.transfers_per_s;
        HISTORY_BYTES_PER_TRANSFER * (transfers - later_transfers).max(0.0)
    };
    let budget = scenario.archive.as_ref().map(|archive| archive.local_budget_mib as f64 * MIB);
    let get_directory_size =
        |at_s: f64| live_size + get_history_size(at_s).min(budget.unwrap_or(f64::MAX));

    // A restore deletes everything, so the disk is fullest at the end of a phase.
    let get_phase_size = |phase: Phase| {
        let end_s = phase.end.as_secs_f64() - scenario.warmup_s;
        let faults = || scenario.iter_occurrences(phase);
        // A directory that a fault replaces is kept, with the size that it had then.
        let replacements = faults()
            .filter(|(fault, _)| {
                matches!(fault.disk, Some(DiskChange::Erase | DiskChange::OldCopy))
            })
            .map(|(_, at_s)| get_directory_size(at_s));
        // The backup of the last phase is restored beside the cluster.
        let has_backup = faults().any(|(fault, _)| fault.kind == FaultKind::Backup);
        let backup_count = if phase.is_last { 2 * u8::from(has_backup) } else { 1 };
        replicas * get_directory_size(end_s)
            + replacements.sum::<f64>()
            + f64::from(backup_count) * (live_size + get_history_size(end_s))
            + budget.map_or(0.0, |_| get_history_size(end_s))
    };
    let disk = scenario.list_phases().into_iter().map(get_phase_size).fold(0.0, f64::max);
    (memory as u64, disk as u64)
}
