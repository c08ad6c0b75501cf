//! The executor's part of a checkpoint, in both formats.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointError, CheckpointWriter, Section};
use vsrlog_format::access::RevokedKeys;
use vsrlog_format::entry::LogHead;
use vsrlog_format::format::{CURRENT_FORMAT, FIRST_FORMAT, SIXTH_FORMAT};
use vsrlog_format::membership_encoding::FirstFormatMembership;
use vsrlog_format::message::ReplyMark;
use vsrlog_format::op_gaps::OpGaps;
use vsrlog_format::quorum::Membership;
use vsrlog_format::session::{FirstFormatTable, SessionTable};
use vsrlog_format::timeline::{TimelineId, Timelines};
use vsrlog_format::types::{Checksum, OpNumber};
use vsrlog_value::encode_value;

use super::{ExecutorEvent, ExecutorOutput};
use crate::age::TimeSteps;

/// A function of the applied log and the replies to it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct ExecutorState {
    pub(super) applied: LogHead,
    pub(super) view_start_op: OpNumber,
    /// That of the last `Reconfigure` entry.
    pub(super) membership: Option<Membership>,
    /// The highest activated version, or zero. A cluster that release 0.2.0 restored has a lower
    /// one in its first memberships.
    pub(super) version: u32,
    pub(super) sessions: SessionTable,
    /// Chains every reply since the last `ViewStart` entry that reset it.
    pub(super) reply_checksum: u64,
    /// Only formats before the seventh update it. It remains because it is part of their checkpoints.
    pub(super) periodic_mark: ReplyMark,
    /// That of the last `ViewStart` entry.
    pub(super) format: u32,
    pub(super) op_gaps: OpGaps,
    #[serde(skip_serializing_if = "Timelines::is_empty")]
    pub(super) timelines: Timelines,
    /// Whether the checkpoint stands for the state machine's initial state, and has none of its data.
    /// Only the restore of a backup without a checkpoint writes such a one.
    pub(super) is_initial: bool,
    /// That of the last `ViewStart` entry.
    pub(super) history_budget_bytes: Option<u64>,
    pub(super) time_steps: TimeSteps,
    /// The [running time](crate::timer) of the entries from [`SIXTH_FORMAT`] on.
    #[serde(skip_serializing_if = "is_zero")]
    pub(super) running_ns: u64,
    /// Whether a reply has entered `reply_checksum` as a digest, so that `sessions` may differ in their bytes.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(super) has_typed_replies: bool,
    #[serde(skip_serializing_if = "RevokedKeys::is_empty")]
    pub(super) revoked_keys: Arc<RevokedKeys>,
}

fn is_zero(value: &u64) -> bool {
    *value == 0
}

/// The state in [`FIRST_FORMAT`]. Its encoding has no names, so no type in it may change its fields.
#[derive(Serialize, Deserialize)]
struct FirstFormatState {
    applied: LogHead,
    view_start_op: OpNumber,
    membership: Option<FirstFormatMembership>,
    version: u32,
    sessions: FirstFormatTable,
    reply_checksum: u64,
    periodic_mark: ReplyMark,
}

impl ExecutorState {
    pub(super) fn get_latest_mark(&self) -> ReplyMark {
        ReplyMark { op: self.applied.op, checksum: self.reply_checksum }
    }

    pub(super) fn extend_reply_checksum(&mut self, reply: &[u8], digest: Option<u64>) {
        let digest = digest.filter(|_| self.format >= SIXTH_FORMAT);
        self.has_typed_replies |= digest.is_some();
        let checksum = match digest {
            Some(digest) => Checksum::compute(
                [self.reply_checksum, digest].map(u64::to_le_bytes).as_flattened(),
            ),
            None => Checksum::compute_salted(self.reply_checksum, reply),
        };
        self.reply_checksum = checksum.to_u64();
    }

    /// Returns a hash that covers the replies only through `reply_checksum`.
    fn compute_digest(&self) -> Result<u64, CheckpointError> {
        let state = Self { sessions: self.sessions.clone_without_replies(), ..self.clone() };
        let bytes = encode_value(&state, Vec::new()).map_err(CheckpointError::from_cause)?;
        Ok(Checksum::compute(&bytes).to_u64())
    }

    /// Returns the timeline of the entry at `stored_op`.
    pub(super) fn get_timeline(&self, stored_op: OpNumber) -> TimelineId {
        self.timelines.get_timeline(self.op_gaps.to_original_op(stored_op))
    }

    /// Reports that the applied entry with `head` is of the last applied view.
    pub(super) fn report_view(&self, head: LogHead) -> ExecutorOutput {
        ExecutorOutput::Event(ExecutorEvent::ViewApplied(head, self.get_timeline(head.op)))
    }

    pub(super) fn write_to(
        &self,
        writer: &mut CheckpointWriter<'_>,
    ) -> Result<(), CheckpointError> {
        // Release 0.1.0 never wrote a checkpoint of a cluster with gaps, whatever its entries are.
        if self.format != FIRST_FORMAT || self.op_gaps.find_last().is_some() {
            writer.set_format(CURRENT_FORMAT);
            writer.write_section(Section::Executor, self)?;
            if self.has_typed_replies {
                writer.set_section_digest(Section::Executor, self.compute_digest()?);
            }
            return Ok(());
        }
        let state = FirstFormatState {
            applied: self.applied,
            view_start_op: self.view_start_op,
            membership: self.membership.clone().map(Into::into),
            version: self.version,
            sessions: (&self.sessions).into(),
            reply_checksum: self.reply_checksum,
            periodic_mark: self.periodic_mark,
        };
        writer.write_section(Section::Executor, &state)
    }

    pub(super) fn read_from(checkpoint: &Checkpoint) -> Result<Self, CheckpointError> {
        if !checkpoint.has_first_format(Section::Executor) {
            return checkpoint.read_section(Section::Executor);
        }
        let state: FirstFormatState = checkpoint.read_section(Section::Executor)?;
        Ok(Self {
            applied: state.applied,
            view_start_op: state.view_start_op,
            membership: (state.membership.map(Membership::try_from).transpose())
                .map_err(CheckpointError::from_cause)?,
            version: state.version,
            sessions: state.sessions.into(),
            reply_checksum: state.reply_checksum,
            periodic_mark: state.periodic_mark,
            format: FIRST_FORMAT,
            history_budget_bytes: None,
            ..Self::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use vsrlog_checkpoint::checkpoint::{Manifest, MemoryChunkStore};
    use vsrlog_format::entry::{Body, Entry, EntryContent, EntryKind};
    use vsrlog_format::format::ViewParameters;
    use vsrlog_format::session::{Registration, RequestState};
    use vsrlog_format::types::{RequestNumber, SessionId};

    use super::*;

    const SESSION: SessionId = SessionId(1);

    /// Returns a state in which an oversized reply follows the unacknowledged `reply`.
    fn create_state(reply: &Bytes) -> ExecutorState {
        let mut state = ExecutorState { format: CURRENT_FORMAT, ..ExecutorState::default() };
        let parameters =
            ViewParameters { max_retained_reply_bytes: 32 << 20, ..Default::default() };
        state.sessions.set_parameters(parameters);
        let registration = Registration { nonce: 1.into(), owner: Default::default() };
        state.sessions.register_session(SESSION, registration, Default::default()).unwrap();
        for (number, reply) in (1_u16..).zip([Some(reply.clone()), None]) {
            let content = EntryContent {
                session: SESSION,
                request_number: RequestNumber(number.into()),
                unacknowledged_count: number,
                ..EntryContent::new(EntryKind::Request, Body::new(Vec::new()))
            };
            let (epoch, view, timestamp) = Default::default();
            let entry = Entry::new(&LogHead::default(), epoch, view, timestamp, content);
            state.sessions.record_reply(entry.get_header(), Some(0), reply);
        }
        state
    }

    /// Writes the checkpoint after `previous`, and loads it from the store.
    fn write_checkpoint(
        previous: &Checkpoint,
        state: &ExecutorState,
        has_value: bool,
    ) -> Checkpoint {
        let mut writer = CheckpointWriter::new(previous);
        if has_value {
            writer.write_value(&7_u8).unwrap();
        }
        state.write_to(&mut writer).unwrap();
        let (mut checkpoint, root) = writer.finish_checkpoint().unwrap();
        let manifest = Manifest::load_from(&*checkpoint.store, root).unwrap();
        assert_eq!(manifest, *checkpoint.manifest);
        checkpoint.manifest = Arc::new(manifest);
        checkpoint
    }

    fn find_first_reply(checkpoint: &Checkpoint) -> Option<Bytes> {
        let state = ExecutorState::read_from(checkpoint).unwrap();
        match state.sessions.find_request(SESSION, RequestNumber(1)) {
            RequestState::Executed(reply) => Some(reply.2.clone()),
            _ => None,
        }
    }

    #[test]
    fn checkpoint_keeps_the_reply_before_an_oversized_one() {
        let initial = Checkpoint::new(Arc::new(MemoryChunkStore::default()));
        for (size, has_value) in [(0, true), (10, false), (3 << 20, true), (3 << 20, false)] {
            let reply = Bytes::from(vec![7; size]);
            let checkpoint = write_checkpoint(&initial, &create_state(&reply), has_value);
            assert!(find_first_reply(&checkpoint) == Some(reply), "size={size}");
        }
    }
}
