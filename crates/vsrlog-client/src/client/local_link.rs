//! Connects a client to a replica in the same process, without the network.

use vsrlog_format::message::Message;
use vsrlog_format::types::ReplicaId;

/// The sending half of a client's end.
pub struct LocalLink {
    pub(super) replica: ReplicaId,
    sender: Box<dyn Fn(Message) + Send + Sync>,
}

impl LocalLink {
    /// Creates a link that passes each message for `replica` to `sender`.
    pub fn new(replica: ReplicaId, sender: impl Fn(Message) + Send + Sync + 'static) -> Self {
        Self { replica, sender: Box::new(sender) }
    }

    pub(super) fn send_message(&self, message: Message) {
        (self.sender)(message);
    }
}
