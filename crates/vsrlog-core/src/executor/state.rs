//! The executor's part of a checkpoint, in both formats.

use serde::{Deserialize, Serialize};

use super::{ExecutorEvent, ExecutorOutput};
use crate::age::TimeSteps;
use crate::checkpoint::{Checkpoint, CheckpointError, CheckpointWriter, Section};
use crate::entry::LogHead;
use crate::format::{CURRENT_FORMAT, FIRST_FORMAT, SIXTH_FORMAT};
use crate::membership_encoding::FirstFormatMembership;
use crate::message::ReplyMark;
use crate::op_gaps::OpGaps;
use crate::quorum::Membership;
use crate::session::{FirstFormatTable, SessionTable};
use crate::types::{Checksum, OpNumber};
use crate::value::encode_value;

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
    pub(super) periodic_mark: ReplyMark,
    /// That of the last `ViewStart` entry.
    pub(super) format: u32,
    pub(super) op_gaps: OpGaps,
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

    pub(super) fn report_applied(&self) -> ExecutorOutput {
        ExecutorOutput::Event(ExecutorEvent::Applied {
            latest: self.get_latest_mark(),
            periodic: self.periodic_mark,
        })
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

/// Returns the format that the log had selected at the op of `checkpoint`.
pub(crate) fn read_checkpoint_format(checkpoint: &Checkpoint) -> Result<u32, CheckpointError> {
    ExecutorState::read_from(checkpoint).map(|state| state.format)
}
