//! The accepted commands of operators that the primary has yet to record in the log.

use std::collections::VecDeque;

use vsrlog_format::access::CommandRecord;
use vsrlog_format::entry::{Body, EntryContent, EntryKind};

/// Only a full log delays a record. The earliest ones are then dropped.
const MAX_RECORD_COUNT: usize = 16;

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct CommandRecords(VecDeque<CommandRecord>);

impl CommandRecords {
    pub(in crate::replica) fn push_record(&mut self, record: CommandRecord) {
        // A client may repeat its command.
        if !self.0.contains(&record) {
            self.0.drain(..self.0.len().saturating_sub(MAX_RECORD_COUNT - 1));
            self.0.push_back(record);
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn pop_entry(&mut self) -> Option<EntryContent> {
        let body = Body::new(self.0.pop_front()?.encode_body());
        Some(EntryContent::new(EntryKind::OperatorCommand, body))
    }
}
