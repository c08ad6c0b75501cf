//! Reads one request from the write-ahead log.

use std::future::poll_fn;
use std::task::Poll;

use bytes::Bytes;
use vsrlog_format::entry::{EntryKind, EntryRange};
use vsrlog_format::types::OpNumber;

use super::Client;
use super::poller::{PollTarget, Poller, TimeLimit};

impl Client {
    /// Returns the body of the request at `op`, if that entry is readable within the client's timeout.
    #[doc(hidden)]
    pub async fn find_request(&self, op: OpNumber) -> Option<Bytes> {
        let mut poller = Poller::new(self.clone(), None, TimeLimit::Reply);
        let reply = poll_fn(|context| {
            let result = poller.poll_reply(context, &PollTarget::Entries { first_op: op });
            // A replica that is down would delay `Trimmed` for the whole timeout.
            if poller.find_status().is_some_and(|status| status.first_retained_op.is_some()) {
                return Poll::Ready(None);
            }
            result.map(Result::ok)
        })
        .await;
        poller.cancel_poll();
        let entries = EntryRange::decode(reply?.body).ok()?;
        let header = entries[0].get_header();
        ((header.op, header.kind) == (op, EntryKind::Request))
            .then(|| entries[0].get_body().clone())
    }
}
