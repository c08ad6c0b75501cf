//! A resumed replica must have booted from a disk that holds all of its promises.
//!
//! The promises are taken from its messages, on whichever machine it sent them, and not from its record.

use vsrlog_core::entry::{EntryRange, LogHead};
use vsrlog_core::message::{Payload, Role, Standing};
use vsrlog_core::quorum::MAX_REPLICA_COUNT;
use vsrlog_core::storage::{StoredState, WriteOperation};
use vsrlog_core::types::{Epoch, OpNumber, ReplicaId, View};
use vsrlog_core::{Action, ReplicaStatus};

use super::log::LogChecker;
use crate::network::Node;

#[derive(Clone, Copy, Debug, Default)]
struct Position {
    epoch: Epoch,
    view: View,
    head: (View, OpNumber),
}

impl Position {
    /// Ends the promise for the entries that `entries` of a later view's log replace.
    fn drop_replaced_entries(&mut self, entries: &EntryRange, log: &LogChecker) {
        let (view, head_op) = self.head;
        let mut headers =
            entries.iter().map(|entry| entry.get_header()).filter(|it| it.op <= head_op);
        let find_view = |op| log.find_header(view, op).map(|header| header.view);
        if let Some(header) = headers.find(|it| find_view(it.op) != Some(it.view)) {
            self.head = (find_view(header.op - 1).unwrap_or_default(), header.op - 1);
        }
    }

    /// Lowers the promise to `head`, a committed entry, if the promised log does not contain it.
    fn drop_replaced_log(&mut self, head: LogHead, log: &LogChecker) {
        if log.find_header(self.head.0, head.op).map(|header| header.view) != Some(head.view) {
            self.head = self.head.min(head.get_viewstamp());
        }
    }
}

#[derive(Clone, Copy, Default)]
struct ReplicaRecord {
    promised: Position,
    /// What the current boot found, until it is resumed or verified.
    stored: Option<Position>,
}

#[derive(Default)]
pub(crate) struct PromiseChecker {
    replicas: [ReplicaRecord; MAX_REPLICA_COUNT],
}

impl PromiseChecker {
    pub(crate) fn record_boot(&mut self, replica: ReplicaId, stored: &StoredState, epoch: Epoch) {
        let (view, head) = (stored.durable_state.view, stored.head.get_viewstamp());
        self.replicas[replica.to_index()].stored = Some(Position { epoch, view, head });
    }

    pub(super) fn check_step(
        &mut self,
        status: &ReplicaStatus,
        actions: &[Action],
        log: &LogChecker,
    ) {
        let ReplicaRecord { promised, stored } = &mut self.replicas[status.id.to_index()];
        for action in actions {
            if let Action::Write(command) = action
                && status.view > promised.head.0
            {
                match &command.operation {
                    WriteOperation::Append { entries, .. } => {
                        promised.drop_replaced_entries(entries, log)
                    }
                    WriteOperation::ResetLog(checkpoint) => {
                        promised.drop_replaced_log(checkpoint.head, log)
                    }
                    _ => {}
                }
            }
        }
        if !matches!(status.standing, Standing::Verified | Standing::Resumed) {
            return;
        }
        match (stored.take(), status.standing) {
            (Some(stored), Standing::Resumed) => assert!(
                stored.epoch >= promised.epoch
                    && stored.view >= promised.view
                    && stored.head >= promised.head,
                "{} is resumed with {stored:?}, although it has promised {promised:?}",
                Node::from(status.id)
            ),
            // A vote that was never confirmed may be forgotten.
            (Some(_), _) => {
                promised.epoch = promised.epoch.min(status.head.epoch);
                promised.view = promised.view.min(status.head.view);
            }
            (None, _) => {}
        }
        let record_acknowledgement = |promised: &mut Position, view: View, op: OpNumber| {
            if log.find_header(view, op).is_some_and(|header| header.view == view) {
                promised.head = promised.head.max((view, op));
            }
        };
        if status.role == Role::Primary && status.standing == Standing::Verified {
            record_acknowledgement(promised, status.view, status.synced_op);
        }
        for action in actions {
            let Action::SendToReplica(_, message) = action else { continue };
            match &message.payload {
                _ if message.sender != status.id => {}
                Payload::PrepareOk(it) => record_acknowledgement(promised, message.view, it.op),
                Payload::DoViewChange(..) | Payload::ConfirmEpochOk(_) => {
                    (promised.epoch, promised.view) = (message.epoch, message.view);
                }
                _ => {}
            }
        }
    }
}
