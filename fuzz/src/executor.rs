//! The executor, on a log of arbitrary entries with valid checksums.

use std::sync::Arc;

use vsrlog_checkpoint::checkpoint::{Checkpointer, MemoryChunkStore};
use vsrlog_executor::executor::Retry;
use vsrlog_executor::{Executor, ExecutorCommand, ExecutorEvent, ExecutorOutput};
use vsrlog_format::entry::{Body, Entry, EntryContent, EntryKind, EntryRange, LogHead};
use vsrlog_format::format::{CURRENT_FORMAT, FIRST_FORMAT, ViewParameters};
use vsrlog_format::types::{
    ClientAddress, ConnectionId, ReplicaId, RequestNumber, SessionId, Timestamp, View,
};
use zerocopy::TryFromBytes;

use crate::host::{ByteCounter, create_membership};
use crate::input::Input;

const MAX_ENTRY_COUNT: usize = 32;

/// Applies entries until the executor refuses one, with an error that names its op or an unsupported
/// version, and that leaves the applied op unchanged. Returns whether all were applied.
pub fn check_executor(input: &[u8]) -> bool {
    let mut input = Input(input);
    let store = Arc::new(MemoryChunkStore::default());
    let mut executor = Executor::new(ReplicaId(0), ByteCounter::default(), store);
    let mut log = LogBuilder::default();
    while !input.is_empty() && log.head.op.0 < MAX_ENTRY_COUNT as u64 {
        let (parent, entry) = (log.head, log.append_entry(&mut input));
        let (session, number) = (log.session, RequestNumber(input.take_byte().into()));
        let client = ClientAddress { connection: ConnectionId(1), identity: Default::default() };
        let mut commands = vec![
            ExecutorCommand::RouteReplies(vec![(entry.get_header().op, client)]),
            ExecutorCommand::Apply(EntryRange::new(vec![entry.clone()]).unwrap()),
            ExecutorCommand::RepeatReplies(vec![Retry { client, session, number }]),
            ExecutorCommand::LoadSessions { view: View(1) },
        ];
        if entry.get_header().kind == EntryKind::Checkpoint {
            commands.push(ExecutorCommand::Capture { job_id: 1 });
        }
        let mut error = None;
        for command in commands {
            executor.handle_command(command, &mut |output| match output {
                ExecutorOutput::Event(ExecutorEvent::Inconsistent(message)) => {
                    error = Some(message)
                }
                ExecutorOutput::Event(ExecutorEvent::Blocked(cause)) => {
                    error = Some(cause.to_string())
                }
                ExecutorOutput::WriteCheckpoint(job) => {
                    drop(Checkpointer::default().handle_job(job))
                }
                _ => {}
            });
        }
        if let Some(message) = error {
            let names_cause =
                message.contains(&format!("op {}", log.head.op)) || message.contains("version");
            assert!(names_cause, "{entry:?} gives {message}");
            assert_eq!(executor.get_applied_head(), parent);
            return false;
        }
        assert_eq!(executor.get_applied_head(), log.head);
    }
    true
}

/// Builds entries that are valid unless the input changes them, so that it reaches later ops.
#[derive(Default)]
struct LogBuilder {
    head: LogHead,
    /// The last registered session, and its last request.
    session: SessionId,
    request_number: RequestNumber,
}

impl LogBuilder {
    fn append_entry(&mut self, input: &mut Input<'_>) -> Entry {
        let kind = match self.head.op.0 {
            0 => EntryKind::ViewStart,
            1 => EntryKind::Register,
            _ => EntryKind::try_read_from_bytes(&[input.take_byte()]).unwrap_or(EntryKind::Request),
        };
        let mut body = create_body(kind, input);
        let mut content = EntryContent::new(kind, Body::new(Vec::new()));
        match kind {
            EntryKind::Register => {
                (self.session, self.request_number) =
                    (SessionId(self.head.op.0 + 1), RequestNumber(0));
            }
            EntryKind::Request | EntryKind::RefusedRequest => {
                self.request_number = self.request_number + 1;
                (content.session, content.request_number) = (self.session, self.request_number);
                content.unacknowledged_count = input.take_byte().into();
            }
            EntryKind::Expire => content.session = self.session,
            _ => {}
        }
        let (mut parent, mut timestamp) = (self.head, self.head.timestamp);
        match input.take_byte() {
            2 => input.patch_bytes(&mut body),
            3 => body = input.take_slice().to_vec(),
            4 => content.session = SessionId(input.take_byte().into()),
            5 => content.request_number = RequestNumber(input.take_byte().into()),
            6 => input.patch_bytes(&mut parent.checksum.0),
            7 => timestamp = Timestamp(u64::MAX >> input.take_index(64)),
            _ => {}
        }
        content.body = Body::new(body);
        let entry = Entry::new(&parent, parent.epoch, View(1), timestamp, content);
        self.head = entry.get_header().to_head();
        entry
    }
}

fn create_body(kind: EntryKind, input: &mut Input<'_>) -> Vec<u8> {
    match kind {
        EntryKind::ViewStart => {
            let format = [CURRENT_FORMAT, FIRST_FORMAT][usize::from(input.take_index(4) == 1)];
            let max_retained_reply_bytes = u64::from(input.take_byte()) * 4;
            ViewParameters { format, max_retained_reply_bytes, ..Default::default() }.encode()
        }
        EntryKind::Register => vec![input.take_byte(); 32],
        EntryKind::Request => vec![0; input.take_byte().into()],
        EntryKind::RefusedRequest => vec![0; 16],
        EntryKind::Reconfigure => create_membership().encode().to_vec(),
        EntryKind::SessionTick => vec![input.take_byte()],
        _ => Vec::new(),
    }
}
