//! The commands that need an operator's certificate. A client may repeat one, so each is idempotent.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::types::{ReplicaId, View};

/// A command for one replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperatorCommand {
    /// Asks the primary to hand over. The new primary does not yield to one that is merely nearer
    /// to a quorum.
    Handover {
        /// The view to end, so that a repetition does not end the next one.
        view: View,
        /// The new primary, or `None` for the best backup.
        successor: Option<ReplicaId>,
    },
}

/// The result of an accepted [`OperatorCommand`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperatorReply {
    /// The primary has offered its role.
    Handover {
        /// The replica that received the offer.
        successor: ReplicaId,
    },
}

/// Why a replica refuses an [`OperatorCommand`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "the error messages describe the variants")]
pub enum OperatorError {
    #[error("the command needs an operator certificate, and the connection has a client's")]
    NotPermitted,
    #[error("cannot decode the command or its result; the client and replica versions may differ")]
    InvalidEncoding,
    #[error("replica {replica} is not the current primary of view {view}")]
    NotPrimary { replica: ReplicaId, view: View },
    #[error("no backup is verified, up to date and linked to the voters that a view change needs")]
    NoSuccessor,
    #[error(
        "replica {replica} is not a backup that is verified, up to date and linked to the voters \
         that a view change needs"
    )]
    UnsuitableSuccessor { replica: ReplicaId },
}

/// The answer to an [`OperatorCommand`].
pub type OperatorResult = Result<OperatorReply, OperatorError>;

fn encode_value(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("a vector has no size limit").into()
}

/// Returns the body of the call that carries `command`.
pub fn encode_command(command: &OperatorCommand) -> Bytes {
    encode_value(command)
}

pub(crate) fn decode_command(body: &[u8]) -> Result<OperatorCommand, OperatorError> {
    postcard::from_bytes(body).map_err(|_| OperatorError::InvalidEncoding)
}

pub(crate) fn encode_result(result: &OperatorResult) -> Bytes {
    encode_value(result)
}

/// Decodes the body of the reply to a command.
pub fn decode_result(body: &[u8]) -> OperatorResult {
    postcard::from_bytes(body).map_err(|_| OperatorError::InvalidEncoding)?
}
