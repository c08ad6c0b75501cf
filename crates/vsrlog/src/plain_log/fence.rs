//! Decides whether a writer's batches may be appended.

use serde::{Deserialize, Serialize};

use super::format::{Response, WriterToken, take_batch};

/// The writer that has acquired the log.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Fence {
    pub(super) token: WriterToken,
    /// The number of its appended batches, which is the number of the next one.
    pub(super) batch_count: u64,
}

/// Returns the records of the `batches` of the writer with `token`, and the fence after their append.
pub(super) fn admit_batches(
    fence: Option<Fence>,
    token: WriterToken,
    mut batches: &[u8],
) -> Result<(Vec<u8>, Fence), Response> {
    let mut fence = fence.filter(|fence| fence.token == token).ok_or(Response::Fenced)?;
    let mut records = Vec::with_capacity(batches.len());
    while !batches.is_empty() {
        let (number, batch) = take_batch(&mut batches).ok_or(Response::Malformed)?;
        if number != fence.batch_count {
            return Err(Response::MissingBatch);
        }
        fence.batch_count += 1;
        records.extend_from_slice(batch);
    }
    Ok((records, fence))
}
