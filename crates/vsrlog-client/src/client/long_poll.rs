//! A read that waits for an op as a subscription does.

use std::fmt;
use std::future::poll_fn;

use bytes::Bytes;
use vsrlog_client_core::Reply;
use vsrlog_format::types::{OpNumber, ReplicaId};

use super::poller::{PollTarget, Poller, TimeLimit};
use super::{Client, ClientError, StreamCursor};

/// A read that [`Client::start_long_poll`] has started.
#[must_use = "dropping a long poll cancels it"]
pub struct LongPoll {
    pub(super) poller: Poller,
    pub(super) poll_target: PollTarget,
}

impl LongPoll {
    /// Waits for the reply, without a limit while the log is idle. After a timeout or a cancellation, the
    /// next call continues the same read.
    pub async fn receive_reply(&mut self) -> Result<Reply, ClientError> {
        poll_fn(|context| self.poller.poll_reply(context, &self.poll_target)).await
    }

    /// Like [`LongPoll::receive_reply`], for a read from the fetch position of `cursor`. Returns `None` if the stream
    /// must start a new read.
    #[doc(hidden)]
    pub async fn receive_checked_reply(
        &mut self,
        cursor: &mut StreamCursor,
    ) -> Result<Option<Reply>, ClientError> {
        poll_fn(|context| cursor.poll_reply(context, &mut self.poller, &self.poll_target)).await
    }
}

impl Client {
    /// Like [`Client::read_at`], with the timeout of a [`Subscription`](super::Subscription).
    pub fn start_long_poll(
        &self,
        replica: Option<ReplicaId>,
        min_op: OpNumber,
        query: impl Into<Bytes>,
    ) -> LongPoll {
        let poll_target = PollTarget::StaleRead { min_op, query: query.into() };
        let mut poller = Poller::new(self.clone(), replica, TimeLimit::Silence);
        poller.start_poll(&poll_target);
        LongPoll { poller, poll_target }
    }
}

impl fmt::Debug for LongPoll {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("LongPoll").finish_non_exhaustive()
    }
}
