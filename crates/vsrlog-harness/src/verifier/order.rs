//! Checks that op order respects real time and submission order. The log already gives the order
//! of linearization, so there is nothing to search: walking along it, no operation may have been
//! answered before an earlier one was sent.

use foldhash::HashMap;

use super::matching::ExecutedWrite;
use super::{Operation, VerificationError};
use crate::records::{Read, RequestId};

#[derive(Default)]
pub(super) struct OrderChecker {
    /// The latest send time among the operations so far, and the operation that has it.
    latest_send: Option<(u64, Operation)>,
    /// The op number and request of each client's latest acknowledged write.
    last_write_by_client: HashMap<u32, (u64, RequestId)>,
    /// The same for each session, including writes with unknown outcomes. Such a write is ordered
    /// only within its session: its client may have given up on the session and opened another.
    last_write_by_session: HashMap<u64, (u64, RequestId)>,
}

impl OrderChecker {
    /// Checks the next write in op order.
    pub(super) fn check_write(&mut self, write: &ExecutedWrite) -> Result<(), VerificationError> {
        let ExecutedWrite { op, request, .. } = *write;
        let check_predecessor = |predecessor| match predecessor {
            Some((previous_op, previous @ RequestId { client, index }))
                if client == request.client && index > request.index =>
            {
                Err(VerificationError::SubmissionOrder { op, request, previous_op, previous })
            }
            _ => Ok(()),
        };
        if let Some(session) = write.session.filter(|_| !write.is_ambiguous) {
            check_predecessor(self.last_write_by_session.insert(session, (op, request)))?;
        }
        if let Some((acknowledgement, _)) = write.reply {
            check_predecessor(self.last_write_by_client.insert(request.client, (op, request)))?;
            self.check_reply_time(Operation::Write(request, op), acknowledgement.replied_at_ns)?;
        }
        self.record_send_time(Operation::Write(request, op), write.sent_at_ns);
        Ok(())
    }

    /// Checks all reads between two consecutive writes. They see the same state, so any order
    /// among them is valid.
    pub(super) fn check_reads(&mut self, reads: &[(u32, &Read)]) -> Result<(), VerificationError> {
        for &(client, read) in reads {
            self.check_reply_time(Operation::Read(client, read.op), read.replied_at_ns)?;
        }
        for &(client, read) in reads {
            self.record_send_time(Operation::Read(client, read.op), read.sent_at_ns);
        }
        Ok(())
    }

    fn check_reply_time(
        &self,
        later: Operation,
        replied_at_ns: u64,
    ) -> Result<(), VerificationError> {
        match self.latest_send {
            Some((sent_at_ns, earlier)) if replied_at_ns < sent_at_ns => {
                Err(VerificationError::RealTimeOrder { earlier, sent_at_ns, later, replied_at_ns })
            }
            _ => Ok(()),
        }
    }

    fn record_send_time(&mut self, operation: Operation, sent_at_ns: u64) {
        if self.latest_send.is_none_or(|(latest_ns, _)| latest_ns < sent_at_ns) {
            self.latest_send = Some((sent_at_ns, operation));
        }
    }
}
