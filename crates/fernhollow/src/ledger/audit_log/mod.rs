//! Records the caller of each op with transfers, and an event for each other change.
//!
//! Transfers take one row for each change of their caller, and nothing for each transfer. Both lists move to the history with
//! each checkpoint, and are archived and deleted with the transfers. `journal/grants-and-revocation.md` has their sizes.

mod reads;
mod rows;

use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use vsrlog::identity::{CallerName, OperatorAction, Revocation, format_caller};
use vsrlog::{ApplyContext, CheckpointError, CheckpointWriter, ClientIdentity};

pub(super) use self::rows::{CallerNumber, LEDGER_CALLER_NUMBER, StoredAction};
use self::rows::{
    CallerRun, FIRST_CALLER_NUMBER, StoredEvent, UNKNOWN_CALLER_NUMBER, write_chunks,
};
use crate::audit::{AuditAction, LEDGER_CALLER};
use crate::formats::SEVENTH_FORMAT;
use crate::wire::Write;
use crate::wire::history::HistoryWrite;
use crate::wire::jobs::JobWrite;

/// Rows in ascending order of their ops.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct AuditRows {
    runs: Vec<CallerRun>,
    events: Vec<StoredEvent>,
}

impl AuditRows {
    pub(super) fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.events.is_empty()
    }

    /// Appends `new_rows`, and moves most rows to the history.
    pub(super) fn write_chunks(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        new_rows: &Self,
        last_transfer_op: u64,
    ) -> Result<(), CheckpointError> {
        self.runs.extend_from_slice(&new_rows.runs);
        self.events.extend_from_slice(&new_rows.events);
        write_chunks(writer, &mut self.runs, last_transfer_op)?;
        write_chunks(writer, &mut self.events, last_transfer_op)
    }
}

/// Every identity that has written, in the order of its first write.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct CallerTable(Vec<(ClientIdentity, CallerName)>);

impl CallerTable {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn find_text(&self, number: CallerNumber) -> Option<String> {
        match number.checked_sub(FIRST_CALLER_NUMBER) {
            Some(index) => {
                self.0.get(index as usize).map(|&(identity, name)| format_caller(identity, name))
            }
            None => (number == LEDGER_CALLER_NUMBER).then(|| LEDGER_CALLER.to_owned()),
        }
    }
}

#[derive(Default)]
pub(super) struct AuditLog {
    callers: Arc<CallerTable>,
    caller_numbers: HashMap<ClientIdentity, CallerNumber>,
    /// Those of the captured checkpoint, until it is finished.
    captured_rows: Arc<AuditRows>,
    /// Those since the latest capture.
    rows: AuditRows,
    /// An operator's action is no write of the ledger, so this can be later than the latest one.
    last_event_op: u64,
}

impl AuditLog {
    pub(super) fn new(callers: Arc<CallerTable>, last_event_op: u64) -> Self {
        let caller_numbers =
            callers.0.iter().map(|&(identity, _)| identity).zip(FIRST_CALLER_NUMBER..).collect();
        Self { callers, caller_numbers, last_event_op, ..Self::default() }
    }

    /// Returns the number of the caller of `context`, which it gets with its first write. Earlier formats have no audit log.
    pub(super) fn register_caller(&mut self, context: &ApplyContext) -> CallerNumber {
        if context.format < SEVENTH_FORMAT {
            return UNKNOWN_CALLER_NUMBER;
        }
        if self.callers.is_empty() {
            self.rows.runs.push(CallerRun(context.op.0.saturating_sub(1), UNKNOWN_CALLER_NUMBER));
        }
        let number = *self.caller_numbers.entry(context.caller).or_insert_with(|| {
            let callers = &mut Arc::make_mut(&mut self.callers).0;
            callers.push((context.caller, context.caller_name));
            callers.len() as CallerNumber - 1 + FIRST_CALLER_NUMBER
        });
        // A session of an earlier release has no name.
        let index = (number - FIRST_CALLER_NUMBER) as usize;
        if self.callers.0[index].1.is_empty() && !context.caller_name.is_empty() {
            Arc::make_mut(&mut self.callers).0[index].1 = context.caller_name;
        }
        number
    }

    /// Records who has submitted the transfers of the op of `context`.
    #[inline]
    pub(super) fn record_transfers(&mut self, context: &ApplyContext, caller: CallerNumber) {
        if context.format < SEVENTH_FORMAT {
            return;
        }
        // The expiry of a hold can precede every request of this format.
        if self.callers.is_empty() {
            self.register_caller(context);
        }
        match self.rows.runs.last_mut() {
            Some(CallerRun(last_op, last_caller)) if *last_caller == caller => {
                *last_op = context.op.0
            }
            _ => self.rows.runs.push(CallerRun(context.op.0, caller)),
        }
    }

    pub(in crate::ledger) fn record_event(
        &mut self,
        context: &ApplyContext,
        action: impl Into<StoredAction>,
    ) {
        if context.format >= SEVENTH_FORMAT {
            let (caller, action) = (self.register_caller(context), action.into());
            let (op, timestamp_ns) = (context.op.0, context.timestamp.0);
            self.rows.events.push(StoredEvent { op, timestamp_ns, caller, action });
            self.last_event_op = op;
        }
    }

    pub(super) fn record_operator_action(
        &mut self,
        context: &ApplyContext,
        action: OperatorAction<'_>,
    ) {
        let action = match action {
            OperatorAction::RevokeKey(&Revocation { fingerprint, owner, owner_name }) => {
                AuditAction::RevokeKey { owner: format_caller(owner, owner_name), fingerprint }
            }
            OperatorAction::RunCommand(description) => {
                AuditAction::RunCommand { description: description.to_owned() }
            }
            _ => return,
        };
        self.record_event(context, action);
    }

    pub(super) fn get_last_event_op(&self) -> u64 {
        self.last_event_op
    }

    /// Records `write`, which is admitted, unless its events depend on its results.
    pub(super) fn record_write(&mut self, context: &ApplyContext, write: &Write<'_>) {
        let action = match write {
            Write::ChangeGrant(change) => AuditAction::ChangeGrant(change.clone()),
            Write::SetTableLimits(limits) | Write::ReplaceTableLimits([_, limits]) => {
                AuditAction::SetLimits(*limits)
            }
            Write::StoreIndexEntries(_) => AuditAction::IndexHistory,
            Write::History(HistoryWrite::Import(import)) => AuditAction::ImportLog {
                first_op: import.ops.first_op,
                last_op: import.ops.last_op,
            },
            Write::Job(JobWrite::Commit(commit)) => AuditAction::StartImport {
                job_id: commit.name_id,
                row_count: commit.row_count.into(),
            },
            Write::CreateAccounts(_)
            | Write::CreateTransfers(_)
            | Write::PrefetchTransfers
            | Write::UpdateAccounts(_)
            | Write::History(_)
            | Write::Job(JobWrite::Stage(..) | JobWrite::Cancel(_)) => return,
        };
        self.record_event(context, action);
    }

    /// Returns the callers, and the rows since the previous capture.
    pub(super) fn capture_changes(&mut self) -> (Arc<CallerTable>, Arc<AuditRows>) {
        self.captured_rows = Arc::new(std::mem::take(&mut self.rows));
        (Arc::clone(&self.callers), Arc::clone(&self.captured_rows))
    }

    pub(super) fn finish_checkpoint(&mut self) {
        self.captured_rows = Arc::default();
    }
}
