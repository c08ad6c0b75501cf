//! Checks that the log is one hash chain up to the head on which all replicas agree. The log of
//! one replica therefore stands for the logs of all.

use std::fmt::Display;

use vsrlog_format::entry::Entry;
use vsrlog_format::types::Checksum;

use super::VerificationError;
use crate::records::ReplicaState;

/// Returns the first replica, after checking that all end with the same entry.
pub(super) fn check_heads(replicas: &[ReplicaState]) -> Result<&ReplicaState, VerificationError> {
    let first = replicas.first().ok_or(VerificationError::NoReplicas)?;
    for (replica, state) in replicas.iter().enumerate() {
        if (state.head_op, state.head_checksum) != (first.head_op, first.head_checksum) {
            return Err(VerificationError::HeadMismatch {
                replica,
                expected_op: first.head_op,
                expected_checksum: first.head_checksum,
                actual_op: state.head_op,
                actual_checksum: state.head_checksum,
            });
        }
    }
    Ok(first)
}

/// Yields the entries after `trimmed_op` up to the head of `replica`. Later entries were appended
/// after the replicas reported their state, and need not be committed.
pub(super) fn read_chain<E: Display>(
    mut log: impl Iterator<Item = Result<Entry, E>>,
    trimmed_op: u64,
    replica: &ReplicaState,
) -> impl Iterator<Item = Result<Entry, VerificationError>> {
    let mut parent_checksum = (trimmed_op == 0).then(Checksum::default);
    (trimmed_op + 1..=replica.head_op).map(move |op| {
        let entry = (log.next())
            .ok_or(VerificationError::LogTooShort { last_op: op - 1, head_op: replica.head_op })?
            .map_err(|cause| VerificationError::UnreadableLog { op, cause: cause.to_string() })?;
        let header = entry.get_header();
        if header.op.0 != op {
            return Err(VerificationError::LogGap { expected_op: op, actual_op: header.op.0 });
        }
        if let Some(actual) = parent_checksum.filter(|&actual| actual != header.parent_checksum) {
            let expected = header.parent_checksum;
            return Err(VerificationError::ChecksumMismatch { op: op - 1, expected, actual });
        }
        if op == replica.head_op && header.checksum != replica.head_checksum {
            let (expected, actual) = (replica.head_checksum, header.checksum);
            return Err(VerificationError::ChecksumMismatch { op, expected, actual });
        }
        parent_checksum = Some(header.checksum);
        Ok(entry)
    })
}
