//! Backpressure on received messages.
//!
//! A delivered [`MessageBatch`] is charged to a [`Budget`] until it is dropped. While a budget is
//! exhausted its streams are not read, and QUIC's flow control stops the sender.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fmt, vec};

use vsrlog_format::message::{Message, Payload};
use vsrlog_format::types::ClusterId;

use crate::mailbox::{Command, Mailbox};

/// A status query takes the protocol about as long as this many requests.
const QUERY_WEIGHT: usize = 16;

pub(crate) struct Budget {
    used_bytes: AtomicUsize,
    limit_bytes: usize,
    /// The budget of the whole driver, which is charged too.
    parent: Option<Arc<Budget>>,
    mailbox: Arc<Mailbox>,
}

impl Budget {
    pub(crate) fn new(limit_bytes: usize, mailbox: Arc<Mailbox>) -> Arc<Self> {
        Arc::new(Self { used_bytes: AtomicUsize::new(0), limit_bytes, parent: None, mailbox })
    }

    pub(super) fn create_child(self: &Arc<Self>, limit_bytes: usize) -> Arc<Self> {
        let (parent, mailbox) = (Some(self.clone()), self.mailbox.clone());
        Arc::new(Self { used_bytes: AtomicUsize::new(0), limit_bytes, parent, mailbox })
    }

    /// Returns a budget of the same driver that is not part of this one.
    pub(super) fn create_sibling(&self, limit: usize) -> Arc<Self> {
        Self::new(limit, self.mailbox.clone())
    }

    /// If this returns false, the driver receives [`Command::ResumeReading`] when that changes.
    pub(super) fn has_capacity(&self) -> bool {
        self.iterate_ancestry()
            .all(|budget| budget.used_bytes.load(Ordering::Acquire) < budget.limit_bytes)
    }

    fn iterate_ancestry(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |budget| budget.parent.as_deref())
    }
}

/// Bytes that count against a budget until this is dropped.
pub(super) struct Charge {
    budget: Arc<Budget>,
    size: usize,
}

impl Charge {
    pub(super) fn new(budget: Arc<Budget>, size: usize) -> Self {
        for budget in budget.iterate_ancestry() {
            budget.used_bytes.fetch_add(size, Ordering::AcqRel);
        }
        Self { budget, size }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        for budget in self.budget.iterate_ancestry() {
            let used_bytes = budget.used_bytes.fetch_sub(self.size, Ordering::AcqRel);
            if used_bytes >= budget.limit_bytes && used_bytes - self.size < budget.limit_bytes {
                budget.mailbox.push_command(Command::ResumeReading);
            }
        }
    }
}

/// Consecutive received messages of one group.
pub(super) struct MessageRun {
    pub(super) cluster_id: ClusterId,
    pub(super) messages: Vec<Message>,
    pub(super) encoded_size: usize,
}

/// Verified messages of one group and traffic class from one peer, in the order in which they were sent.
///
/// The batch counts against the transport's inbound limits until it is dropped, so it may pass
/// through an unbounded channel. It is an iterator over its messages.
pub struct MessageBatch {
    cluster_id: ClusterId,
    messages: vec::IntoIter<Message>,
    _charge: Charge,
    _count_charge: Option<Charge>,
}

impl MessageBatch {
    /// `count_budget` is charged one for each request, and [`QUERY_WEIGHT`] for each other message.
    pub(super) fn new(
        MessageRun { cluster_id, messages, encoded_size }: MessageRun,
        budget: Arc<Budget>,
        count_budget: Option<Arc<Budget>>,
    ) -> Self {
        let size = encoded_size + messages.capacity() * size_of::<Message>();
        let get_weight = |message: &Message| match message.payload {
            Payload::Request(..) | Payload::RequestCopy(..) => 1,
            _ => QUERY_WEIGHT,
        };
        let _count_charge =
            count_budget.map(|budget| Charge::new(budget, messages.iter().map(get_weight).sum()));
        Self {
            cluster_id,
            messages: messages.into_iter(),
            _charge: Charge::new(budget, size),
            _count_charge,
        }
    }

    /// Returns the group to which all messages belong.
    pub(crate) fn get_cluster_id(&self) -> ClusterId {
        self.cluster_id
    }
}

impl Iterator for MessageBatch {
    type Item = Message;

    fn next(&mut self) -> Option<Message> {
        self.messages.next()
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.messages.size_hint()
    }
}

impl ExactSizeIterator for MessageBatch {}

impl fmt::Debug for MessageBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.messages.as_slice().fmt(formatter)
    }
}
