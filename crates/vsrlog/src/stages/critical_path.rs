//! Divides the latency of one request among the steps that its reply waited for.

use std::time::Instant;

use serde::Serialize;
use vsrlog_format::stage_records::{CommitCause, Stage};

use super::clock::convert_instant;
use crate::{OpNumber, ReplicaId};

/// A step of a request's critical path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Segment {
    /// From the intended to the actual send time.
    Submission,
    /// Until the event loop of the first replica has the request.
    ToCluster,
    /// Until the primary has the last message that it needs for the request.
    ToPrimary,
    /// Until the primary has assigned the op.
    Admission,
    /// Until the replica that completes the quorum has the entry.
    ToQuorum,
    /// Until the writer of that replica begins.
    WriteQueue,
    /// Until the entry is durable there.
    Write,
    /// Until the replica that replies knows of the commit.
    Acknowledgement,
    /// Until its apply thread begins.
    ApplyQueue,
    /// Until it has the reply.
    Apply,
    /// Until the client has the reply.
    ToClient,
}

/// What a request is doing during a [`Segment`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Activity {
    /// The state machine runs.
    Computing,
    /// A message is in a socket, on a link, or being encrypted or decrypted.
    Sending,
    /// The log is being written.
    OnDisk,
    /// The request is in a queue.
    Waiting,
}

impl Activity {
    pub(super) const ALL: [Self; 4] = [Self::Computing, Self::Sending, Self::OnDisk, Self::Waiting];
}

impl Segment {
    /// All segments, in the order of the path.
    pub const ALL: [Self; 11] = [
        Self::Submission,
        Self::ToCluster,
        Self::ToPrimary,
        Self::Admission,
        Self::ToQuorum,
        Self::WriteQueue,
        Self::Write,
        Self::Acknowledgement,
        Self::ApplyQueue,
        Self::Apply,
        Self::ToClient,
    ];

    /// Returns what a request is doing during the segment.
    pub fn get_activity(self) -> Activity {
        use Segment::*;
        match self {
            Apply => Activity::Computing,
            ToCluster | ToPrimary | ToQuorum | Acknowledgement | ToClient => Activity::Sending,
            Write => Activity::OnDisk,
            Submission | Admission | WriteQueue | ApplyQueue => Activity::Waiting,
        }
    }

    pub(super) fn needs_client_times(self) -> bool {
        matches!(self, Self::Submission | Self::ToCluster | Self::ToClient)
    }
}

/// What the client of a request has measured.
#[derive(Clone, Copy, Debug)]
pub struct ClientTimes {
    /// When the request was due.
    pub intended: Instant,
    /// When it was submitted.
    pub sent: Instant,
    /// When its reply arrived.
    pub completed: Instant,
}

/// A timestamp on the sampler's clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct Event {
    pub(super) time_ns: i64,
    pub(super) replica: ReplicaId,
    pub(super) stage: Stage,
}

/// The events of one request, in order of time.
#[derive(Clone, Copy)]
pub(super) struct Trace<'a>(pub(super) &'a [Event]);

impl Trace<'_> {
    pub(super) fn find_event(self, is_match: impl Fn(&Event) -> bool) -> Option<Event> {
        self.0.iter().copied().find(is_match)
    }

    pub(super) fn find_time(self, replica: ReplicaId, stage: Stage) -> Option<i64> {
        Some(self.find_event(|event| event.replica == replica && event.stage == stage)?.time_ns)
    }

    pub(super) fn find_commit(self, replica: ReplicaId) -> Option<(i64, Option<CommitCause>)> {
        self.0.iter().find_map(|event| match event.stage {
            Stage::Committed(cause) if event.replica == replica => Some((event.time_ns, cause)),
            _ => None,
        })
    }

    /// Returns the time at which `replica` passed the entry to its writer.
    pub(super) fn find_log_time(self, replica: ReplicaId) -> Option<i64> {
        let is_logged = |stage| matches!(stage, Stage::Logged | Stage::Ordered { .. });
        Some(self.find_event(|event| event.replica == replica && is_logged(event.stage))?.time_ns)
    }

    /// Returns the replica whose write completed the quorum from which `replica` learned of the commit. Other
    /// messages than those that are recorded can have a commit number too, which originates at `primary`.
    fn find_quorum_replica(self, replica: ReplicaId, primary: ReplicaId) -> Option<ReplicaId> {
        let mut informed_replica = replica;
        for _ in 0..self.0.len() {
            match self
                .find_commit(informed_replica)?
                .1
                .unwrap_or(CommitCause::Notification(primary))
            {
                CommitCause::Acknowledgement(sender) => return Some(sender),
                CommitCause::Notification(sender) => informed_replica = sender,
            }
        }
        None
    }
}

/// The segments of one request.
#[derive(Clone, Debug)]
pub(super) struct CriticalPath {
    pub(super) op: OpNumber,
    pub(super) body_bytes: u32,
    pub(super) start_ns: i64,
    pub(super) latency_ns: i64,
    /// In the order of [`Segment::ALL`]. They add up to `latency_ns`.
    pub(super) durations_ns: [i64; Segment::ALL.len()],
    first_replica: ReplicaId,
    pub(super) primary: ReplicaId,
    pub(super) quorum_replica: ReplicaId,
    pub(super) replying_replica: ReplicaId,
}

/// Returns the client's times for an op, or `None` to leave its request out.
pub(super) type ClientLookup<'a> = &'a dyn Fn(OpNumber) -> Option<ClientTimes>;

impl CriticalPath {
    /// Returns the primary's event, the op and the size. After a view change, the last primary counts.
    pub(super) fn find_ordering(trace: Trace) -> Option<(Event, OpNumber, u32)> {
        trace.0.iter().rev().find_map(|&event| match event.stage {
            Stage::Ordered { op, body_bytes } => Some((event, op, body_bytes)),
            _ => None,
        })
    }

    /// Returns `None` if a timestamp is missing. Without `client`, the path lies between the replicas.
    pub(super) fn find(trace: Trace, client: Option<ClientTimes>) -> Option<Self> {
        let (ordering, op, body_bytes) = Self::find_ordering(trace)?;
        let receipt = trace.find_event(|event| event.stage == Stage::Received)?;
        let reply = trace.find_event(|event| event.stage == Stage::Replied)?;
        let (primary, quorum_replica) =
            (ordering.replica, trace.find_quorum_replica(reply.replica, ordering.replica)?);
        let arrival = trace.0.iter().rfind(|event| {
            matches!(event.stage, Stage::Received | Stage::Forwarded)
                && event.replica == primary
                && event.time_ns <= ordering.time_ns
        })?;
        let [start_ns, sent_ns, end_ns] = client
            .map_or([receipt.time_ns, receipt.time_ns, reply.time_ns], |client| {
                [client.intended, client.sent, client.completed].map(convert_instant)
            });
        let end_times_ns = [
            sent_ns,
            receipt.time_ns,
            arrival.time_ns,
            ordering.time_ns,
            trace.find_log_time(quorum_replica)?,
            trace.find_time(quorum_replica, Stage::WriteStarted)?,
            trace.find_time(quorum_replica, Stage::Synced)?,
            trace.find_commit(reply.replica)?.0,
            trace.find_time(reply.replica, Stage::ApplyStarted)?,
            reply.time_ns,
            end_ns,
        ];
        // Two clocks can disagree by more than a segment lasts.
        let (end_ns, mut previous_ns) = (end_ns.max(start_ns), start_ns);
        let durations_ns = end_times_ns.map(|time_ns| {
            let time_ns = time_ns.clamp(previous_ns, end_ns);
            time_ns - std::mem::replace(&mut previous_ns, time_ns)
        });
        Some(Self {
            op,
            body_bytes,
            start_ns,
            latency_ns: end_ns - start_ns,
            durations_ns,
            first_replica: receipt.replica,
            primary,
            quorum_replica,
            replying_replica: reply.replica,
        })
    }

    /// Returns the replica at which `segment` ends, or for a message that returns, the one that sent it.
    pub(super) fn find_replica(&self, segment: Segment) -> Option<ReplicaId> {
        use Segment::*;
        match segment {
            Submission => None,
            ToCluster => Some(self.first_replica),
            ToPrimary | Admission => Some(self.primary),
            ToQuorum | WriteQueue | Write | Acknowledgement => Some(self.quorum_replica),
            ApplyQueue | Apply | ToClient => Some(self.replying_replica),
        }
    }
}
