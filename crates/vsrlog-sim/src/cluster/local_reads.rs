//! Stale reads and requests for entries, from a client that exists only to have them checked.
//!
//! Its messages bypass the network, because a poll has no state that a lost message could affect.
//! The id of each poll is the op that it asks for.

use vsrlog_format::entry::Body;
use vsrlog_format::message::{CLIENT, Message, Payload, RecoveryState, RequestEntries, StaleRead};
use vsrlog_format::types::{ClientAddress, ConnectionId, OpNumber, ReplicaId};

use super::Cluster;
use super::host::Input;
use crate::network::Node;
use crate::state_machine::{CallId, decode_reply, encode_call};

/// The connections of real clients start above this one.
pub(super) const POLL_CONNECTION: ConnectionId = ConnectionId(0);
/// Stands for every stale read. It is not part of the history.
pub(crate) const POLL_CALL: CallId = CallId(usize::MAX);

impl Cluster {
    /// Asks `replica` for its state at `op` or later, and for the entries from `op` on.
    pub(crate) fn start_polls(&mut self, replica: ReplicaId, op: OpNumber) {
        let query = Body::new(encode_call(POLL_CALL, Default::default()));
        for payload in [
            Payload::StaleRead(StaleRead { read_id: op.0, min_op: op }, query),
            Payload::RequestEntries(RequestEntries { read_id: op.0, first_op: op }),
        ] {
            let (epoch, view) = Default::default();
            let message = Message { epoch, view, sender: CLIENT, receiver: replica, payload };
            let client = ClientAddress { connection: POLL_CONNECTION, identity: 0.into() };
            self.push_input(replica, Input::ClientMessage(client, message));
        }
    }

    pub(super) fn check_poll_reply(&mut self, replica: ReplicaId, message: Message) {
        let name = Node::from(replica);
        match message.payload {
            Payload::ReadReply(reply, body) => {
                assert!(
                    reply.op.0 >= reply.read_id,
                    "{name} reads before the requested op: {reply:?}"
                );
                self.history.check_restored_state(reply.op, decode_reply(body.get_bytes()).1);
                self.coverage.record_mark("poll: StaleRead");
            }
            Payload::Entries(reply, entries) => {
                let is_verified = self.get_status(replica).standing == RecoveryState::Verified;
                assert!(is_verified, "{name} sends entries to a subscriber before it is verified");
                let committed = self.get_committed_log().iter().skip(reply.read_id as usize - 1);
                assert!(
                    entries
                        .iter()
                        .map(|entry| entry.get_header())
                        .eq(committed.take(entries.len())),
                    "{name} sends {entries:?} to a subscriber, which are not the committed entries \
                     from op {} on",
                    reply.read_id
                );
                self.coverage.record_mark("poll: Entries");
            }
            Payload::LogTrimmed(trimmed) => {
                let trimmed_op = self.get_status(replica).trimmed_op;
                // A reset of the log may follow in the same step.
                assert!(
                    trimmed.read_id < trimmed.first_op.0 && trimmed.first_op <= trimmed_op + 1,
                    "{name} has trimmed up to op {trimmed_op}, but reports {trimmed:?}"
                );
                self.coverage.record_mark("poll: Trimmed");
            }
            _ => {}
        }
    }
}
