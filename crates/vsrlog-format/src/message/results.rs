//! The part of a heartbeat from which the primary derives `Digest` entries.

use super::{ReplyMark, define_wire_struct};
use crate::digest::ExecutableSet;
use crate::types::OpNumber;

define_wire_struct! {
    /// The sender's latest results, and the facts that decide their weight. It is zero in a plain log.
    #[derive(Default)]
    ResultReport {
        /// The reply checksum after the last request that the sender has applied since its restore.
        reply_mark: ReplyMark,
        /// The op of the checkpoint that the sender has written and not saved, or zero.
        written_op: OpNumber,
        /// The digest of that checkpoint.
        written_digest: u64,
        /// The last op at which the sender's result equalled a certified one.
        verified_op: OpNumber,
        /// The op at which the sender's result differed from a certified one, or zero.
        refuted_op: OpNumber,
        /// The op of the checkpoint from which the sender last restored its state, or zero.
        restored_op: OpNumber,
        /// The commit number at which the sender's process joined the cluster, or zero.
        joined_op: OpNumber,
        /// See [`ResultRecord::kept_op`](crate::digest::ResultRecord::kept_op).
        kept_op: OpNumber,
        /// The sender needs a `Checkpoint` entry at this op or a later one, unless it is zero.
        uncaptured_op: OpNumber,
        /// The sender's executable.
        executable: ExecutableSet,
        /// The executables that have answered from the requests in the sender's replay, unless that was only its own.
        required_executables: ExecutableSet,
        /// Whether the sender has not finished the check of its replay, and so answers no client.
        is_replaying: bool,
        /// Whether the sender computes no further result until it has received data from a peer.
        is_blocked: bool,
        /// Whether a peer has other results, and no quorum has decided between them.
        is_disputed: bool,
        /// Whether no quorum is known to have computed the sender's saved checkpoint.
        is_checkpoint_uncertified: bool,
        /// Whether the sender has begun an orderly shutdown.
        is_shutting_down: bool,
        /// Zero.
        reserved: [u8; 3],
    }
}
