//! Finds the executable that executed the requests which a new cluster replays.
//!
//! No running replica and no checkpoint can confirm the state after that replay, so another executable needs the
//! operator's consent. `journal/replay-check.md` has the alternatives.

use serde::{Deserialize, Serialize};
use vsrlog_format::quorum::Membership;
use vsrlog_format::storage::ExecutableRecord;
use vsrlog_format::types::{OpNumber, StateMachineName};
use vsrlog_storage::DirectoryMetadata;

use crate::{PlainLog, StateMachine};

/// Returns the executable that the `directories` of most voters of `membership` record.
pub(super) fn find_majority_id<'a>(
    membership: &Membership,
    directories: impl Iterator<Item = &'a DirectoryMetadata>,
) -> Option<u64> {
    let voters = membership.get_voters();
    let ids: Vec<_> = directories
        .filter(|metadata| metadata.identity.as_ref().is_some_and(|i| voters.contains(i.replica)))
        .map(|metadata| metadata.executable.id)
        .collect();
    let count_id = |id| ids.iter().filter(|&&other| other == id).count();
    ids.iter().copied().find(|&id| id != 0 && 2 * count_id(id) > voters.count_replicas())
}

/// Returns the record of `metadata`. Its id is unknown if it is that of a minority, whose state the others would have
/// outvoted at the next checkpoint, or if the directory was erased and has not finished a replay. `majority_id`
/// is a result of [`find_majority_id`].
pub(super) fn get_majority_record(
    metadata: &DirectoryMetadata,
    majority_id: Option<u64>,
) -> BoundedRecord {
    let mut record = metadata.executable;
    let is_minority =
        majority_id.map_or(metadata.verdict.has_minority_executable(), |id| id != record.id);
    if record.is_erased() {
        record = ExecutableRecord { id: ExecutableRecord::UNKNOWN_ID, ..ExecutableRecord::ERASED };
    } else if is_minority && record.id != 0 {
        record.id = ExecutableRecord::UNKNOWN_ID;
    }
    let max_op = Some(metadata.verdict.get_majority_op()).filter(|&op| op > OpNumber(0));
    BoundedRecord { record, max_op }
}

/// The record of a directory. Until its replay has finished, a restarted replica keeps that record, and fetches entries
/// that another executable may have executed. They follow `max_op`.
pub(super) struct BoundedRecord {
    record: ExecutableRecord,
    max_op: Option<OpNumber>,
}

/// The executable `id` has executed the ops after `start_op` and up to `last_op`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ExecutedRange {
    id: u64,
    start_op: OpNumber,
    last_op: OpNumber,
}

/// What the data directories of a cluster have recorded, in the order in which they were read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Executables(Vec<ExecutedRange>);

impl Executables {
    /// Adds the `record` of a directory whose log ends at `last_op`.
    pub(super) fn add_record(&mut self, record: BoundedRecord, last_op: OpNumber) {
        let last_op = record.max_op.map_or(last_op, |max_op| max_op.min(last_op));
        let ExecutableRecord { id, start_op, .. } = record.record;
        // Another executable may have run between two ranges that do not overlap.
        let overlapping = (self.0.iter_mut()).rfind(|range| {
            range.id == id && start_op <= range.last_op && range.start_op <= last_op
        });
        match overlapping {
            _ if id == 0 => {}
            Some(range) => {
                range.start_op = range.start_op.min(start_op);
                range.last_op = range.last_op.max(last_op);
            }
            None => self.0.push(ExecutedRange { id, start_op, last_op }),
        }
    }

    /// Returns the record for a new cluster that replays the ops after `checkpoint_op`, of which `last_executed_op`
    /// is the last that calls `state_machine`. The checkpoint has the op `start_op` in that cluster.
    pub(super) fn create_restored_record(
        &self,
        state_machine: StateMachineName,
        checkpoint_op: OpNumber,
        last_executed_op: OpNumber,
        start_op: OpNumber,
    ) -> ExecutableRecord {
        // The format of the log selects the logic of the plain log.
        if last_executed_op <= checkpoint_op
            || state_machine == StateMachineName::new(PlainLog::get_name())
        {
            return ExecutableRecord::default();
        }
        if self.0.is_empty() {
            tracing::warn!(
                "the new cluster replays requests whose binary is not recorded, as in data of an earlier release; \
                 start it with a binary that has the same logic, because a change may cause no error"
            );
            return ExecutableRecord::default();
        }
        let id = self.find_id(checkpoint_op, last_executed_op);
        if id == ExecutableRecord::UNKNOWN_ID {
            tracing::warn!(
                "no single binary is recorded to have executed the requests that the new cluster replays; unless its \
                 state machine has verified logic, as the ledger does, its replicas will ask for \
                 protocol.accepted_executable_op"
            );
        }
        ExecutableRecord {
            id,
            start_op,
            restored_op: start_op + last_executed_op.count_since(checkpoint_op),
        }
    }

    /// Returns the executable that has executed all ops after `checkpoint_op` and up to `last_op`. Of several known
    /// ones, it is the one that started last, and of those the one that was recorded first.
    fn find_id(&self, checkpoint_op: OpNumber, last_op: OpNumber) -> u64 {
        (self.0.iter().rev())
            .filter(|range| range.id != ExecutableRecord::UNKNOWN_ID)
            .filter(|range| range.start_op <= checkpoint_op && last_op <= range.last_op)
            .max_by_key(|range| range.start_op)
            .map_or(ExecutableRecord::UNKNOWN_ID, |range| range.id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn executable_must_have_executed_all_replayed_ops() {
        let mut executables = Executables::default();
        for (id, start_op, last_op) in [
            (0, 0, 5),
            (1, 10, 20),
            (1, 20, 30),
            (2, 28, 60),
            (3, 70, 80),
            (4, 70, 90),
            (4, 95, 99),
        ] {
            let record =
                ExecutableRecord { id, start_op: OpNumber(start_op), ..Default::default() };
            executables.add_record(BoundedRecord { record, max_op: None }, OpNumber(last_op));
        }
        for (checkpoint_op, last_op, expected_id) in [
            (0, 5, ExecutableRecord::UNKNOWN_ID),
            (10, 30, 1),
            (10, 31, ExecutableRecord::UNKNOWN_ID),
            (28, 30, 2),
            (28, 65, ExecutableRecord::UNKNOWN_ID),
            (70, 80, 3),
            (70, 81, 4),
            (90, 93, ExecutableRecord::UNKNOWN_ID),
            (95, 99, 4),
        ] {
            let id = executables.find_id(OpNumber(checkpoint_op), OpNumber(last_op));
            assert_eq!(id, expected_id, "ops {checkpoint_op} to {last_op}");
        }
    }
}
