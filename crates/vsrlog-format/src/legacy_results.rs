//! Decodes what disk formats 1 to 4, whose logs have no `Digest` entries, stored about a replica's results.

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, transmute};

use crate::chunk::CheckpointDescriptor;
use crate::digest::ResultRecord;
use crate::types::OpNumber;

/// A checksum of the replies up to an op, which a replay of the log must reach again.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout,
)]
#[repr(C)]
#[derive(Serialize, Deserialize)]
pub struct StoredReplyMark {
    /// The last op that it covers, or zero.
    pub op: OpNumber,
    /// The sum of the running checksum and of those that were reset since the checkpoint.
    pub checksum: u64,
    /// The start of the manifest's hash in the saved checkpoint. The mark is valid only with that checkpoint.
    pub manifest_hash: u64,
}

impl StoredReplyMark {
    /// Returns whether a replay from `checkpoint` must reach this checksum.
    pub fn continues_checkpoint(&self, checkpoint: &CheckpointDescriptor) -> bool {
        self.manifest_hash == checkpoint.manifest.get_hash_prefix() && self.op > checkpoint.head.op
    }
}

const NO_VERDICT: u16 = 0;
const DISPUTED: u16 = 1;

/// The record of the executable, and the verdict on the state.
#[derive(FromBytes)]
#[repr(C)]
struct VerdictRecord {
    executable_id: u64,
    kept_op: OpNumber,
    /// Without a verdict, one more than the op of the last confirmed checkpoint, or zero if none was recorded.
    confirmation: u64,
    /// With a verdict, the op at which the results differed.
    differing_op: OpNumber,
    unused: [u32; 3],
    kind: u16,
    unused_flag: u16,
    executable_start_op: OpNumber,
    /// Nonzero in a restored directory that has not finished its replay.
    restored_op: OpNumber,
}

/// Converts the `words` of a superblock with `checkpoint`, at the offset of the encoded [`ResultRecord`].
pub fn decode_result_record(words: [u64; 8], checkpoint: &CheckpointDescriptor) -> ResultRecord {
    let (record, op): (VerdictRecord, _) = (transmute!(words), checkpoint.head.op);
    let is_certified = record.kind == NO_VERDICT
        && match record.confirmation.checked_sub(1) {
            Some(confirmed_op) => confirmed_op >= op.0,
            // Release 0.2.0 records an executable, but no confirmation. The plain log and earlier releases record neither.
            None => record.executable_id == 0 || record.restored_op > OpNumber(0),
        };
    ResultRecord {
        opponent: None,
        kept_op: record.kept_op,
        certified_manifests: if is_certified { [0; 2] } else { ResultRecord::NO_MANIFESTS },
        is_outvoted: ![NO_VERDICT, DISPUTED].contains(&record.kind) && op >= record.differing_op,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verdicts_and_confirmations_are_converted() {
        let mut checkpoint = CheckpointDescriptor::default();
        checkpoint.head.op = OpNumber(10);
        let [disputed, outvoted] = [1 << 32, 2 << 32];
        for (words, expected) in [
            ([0; 8], (true, false)),
            ([7, 0, 0, 0, 0, 0, 0, 0], (false, false)),
            ([7, 0, 0, 0, 0, 0, 0, 12], (true, false)),
            ([7, 0, 11, 0, 0, 0, 0, 0], (true, false)),
            ([7, 0, 10, 0, 0, 0, 0, 0], (false, false)),
            ([7, 0, 11, 10, 0, disputed, 0, 0], (false, false)),
            ([7, 0, 11, 10, 0, outvoted, 0, 0], (false, true)),
            ([7, 0, 11, 11, 0, outvoted, 0, 0], (false, false)),
        ] {
            let record = decode_result_record(words, &checkpoint);
            let actual = (record.certifies_checkpoint(&checkpoint), record.is_outvoted);
            assert_eq!(actual, expected, "{words:?}");
        }
        assert_eq!(decode_result_record([7, 5, 0, 0, 0, 0, 0, 0], &checkpoint).kept_op.0, 5);
    }
}
