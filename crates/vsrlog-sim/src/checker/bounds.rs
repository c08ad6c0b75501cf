//! The queues between a replica and its environment stay within their configured sizes.
//!
//! Each limit may be exceeded by the one item that reaches it.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use vsrlog_core::MAX_PREPARED_COUNT;
use vsrlog_core::{Action, ProtocolConfig};
use vsrlog_executor::ExecutorCommand;
use vsrlog_format::entry::{ENTRY_HEADER_SIZE, EntryKind, EntryRange};
use vsrlog_format::message::{HEADER_SIZE, Payload};
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::session::Registration;
use vsrlog_format::storage::{WriteCommand, WriteOperation};
use vsrlog_format::types::OpNumber;

/// Four reads for the replica itself, and three for each peer.
const MAX_READ_COUNT: usize = 4 + 3 * (MAX_REPLICA_COUNT - 1);

/// What one boot has issued and its environment has not finished.
#[derive(Clone, Default)]
pub(crate) struct QueueSizes {
    append_bytes: usize,
    read_count: usize,
    /// The queued entries after the last `Restore`, and those before each queued one.
    apply_bytes: usize,
    superseded_apply_bytes: VecDeque<usize>,
    /// The previews since the last `Apply` or `Restore`.
    preview_count: usize,
    query_bytes: usize,
    lookup_count: usize,
    /// The ops of a `RouteReplies` whose `Apply` has not been issued.
    routed_ops: Option<RangeInclusive<OpNumber>>,
}

impl QueueSizes {
    pub(crate) fn add_action(&mut self, action: &Action, config: &ProtocolConfig) {
        let max_body_bytes = config.max_request_bytes.max(size_of::<Registration>());
        let max_range_bytes = config.max_range_bytes.max(ENTRY_HEADER_SIZE + max_body_bytes);
        // A single control entry may be larger than the smallest request limit.
        let get_range_limit = |entries: &EntryRange| match &entries[..] {
            [entry] if is_exempt_from_limits(entry.get_header().kind) => {
                max_range_bytes.max(entry.get_encoded_size())
            }
            _ => max_range_bytes,
        };
        if let Action::Execute(command) = action {
            self.check_routes(command);
        }
        match action {
            Action::SendToReplica(_, message) => {
                if let Payload::Prepare(_, entries) = &message.payload {
                    check_bound(
                        "a Prepare",
                        entries.compute_encoded_size(),
                        get_range_limit(entries),
                    );
                }
            }
            Action::Write(command) => {
                // A new primary may have a backup's backlog and then its own pipeline.
                let limit = 2 * (config.max_pipeline_bytes + max_range_bytes);
                self.append_bytes += count_limited_bytes(command);
                check_bound("the write queue", self.append_bytes, limit);
            }
            Action::Read(_) => {
                self.read_count += 1;
                check_bound("the disk read queue", self.read_count, MAX_READ_COUNT);
            }
            Action::Execute(ExecutorCommand::Apply(entries)) => {
                self.preview_count = 0;
                self.apply_bytes += entries.compute_encoded_size();
                check_bound(
                    "the apply queue",
                    self.apply_bytes,
                    config.max_queue_bytes + get_range_limit(entries),
                );
            }
            Action::Execute(ExecutorCommand::Prepare(_)) => {
                self.preview_count += 1;
                check_bound("a series of previews", self.preview_count, MAX_PREPARED_COUNT);
            }
            Action::Execute(ExecutorCommand::Restore(_)) => {
                self.preview_count = 0;
                self.superseded_apply_bytes.push_back(std::mem::take(&mut self.apply_bytes));
            }
            Action::Execute(ExecutorCommand::Read { query, .. }) => {
                self.query_bytes += HEADER_SIZE + query.len();
                let limit = config.max_queue_bytes + HEADER_SIZE + max_body_bytes;
                check_bound("the query queue", self.query_bytes, limit);
            }
            Action::Execute(ExecutorCommand::RepeatReplies(retries)) => {
                self.lookup_count += retries.len();
                check_bound("the queue of retries", self.lookup_count, config.max_pipeline_ops);
            }
            _ => {}
        }
    }

    /// The apply queue bounds the routes: each is for an op of the next command, an `Apply`, and an op has at
    /// most one per client identity.
    fn check_routes(&mut self, command: &ExecutorCommand) {
        if let Some(ops) = self.routed_ops.take() {
            assert!(
                matches!(command, ExecutorCommand::Apply(entries)
                    if entries[0].get_header().op <= *ops.start() && *ops.end() <= entries.get_last_op()),
                "the command after the routes of ops {ops:?} is not their Apply"
            );
        }
        if let ExecutorCommand::RouteReplies(routes) = command {
            assert!(
                routes.is_sorted_by(|a, b| (a.0, a.1.identity) < (b.0, b.1.identity)),
                "routes are repeated or out of order: {routes:?}"
            );
            let (first, last) = routes.first().zip(routes.last()).expect("routes are not empty");
            self.routed_ops = Some(first.0..=last.0);
        }
    }

    /// Records the progress of the writer: `unwritten` are the commands that remain.
    pub(crate) fn set_writes<'a>(&mut self, unwritten: impl Iterator<Item = &'a WriteCommand>) {
        self.append_bytes = unwritten.map(count_limited_bytes).sum();
    }

    pub(crate) fn remove_read(&mut self) {
        self.read_count -= 1;
    }

    pub(crate) fn remove_command(&mut self, command: &ExecutorCommand) {
        match command {
            ExecutorCommand::Apply(entries) => {
                *self.superseded_apply_bytes.front_mut().unwrap_or(&mut self.apply_bytes) -=
                    entries.compute_encoded_size();
            }
            ExecutorCommand::Restore(_) => drop(self.superseded_apply_bytes.pop_front()),
            ExecutorCommand::Read { query, .. } => self.query_bytes -= HEADER_SIZE + query.len(),
            ExecutorCommand::RepeatReplies(retries) => self.lookup_count -= retries.len(),
            _ => {}
        }
    }
}

pub(crate) fn is_exempt_from_limits(kind: EntryKind) -> bool {
    matches!(
        kind,
        EntryKind::ViewStart
            | EntryKind::Checkpoint
            | EntryKind::Reconfigure
            | EntryKind::EpochStart
            | EntryKind::TimeStep
            | EntryKind::Digest
    )
}

fn count_limited_bytes(command: &WriteCommand) -> usize {
    let count_bytes = |entries: &EntryRange| {
        let limited =
            entries.iter().filter(|entry| !is_exempt_from_limits(entry.get_header().kind));
        limited.map(|entry| entry.get_encoded_size()).sum()
    };
    match &command.operation {
        WriteOperation::Append { entries, .. } => count_bytes(entries),
        _ => 0,
    }
}

pub(crate) fn check_bound(name: &str, size: usize, limit: usize) {
    assert!(size <= limit, "{name} has a size of {size}, above its bound of {limit}");
}
