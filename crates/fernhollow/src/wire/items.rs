//! The fixed-size items of replies. A reply omits their optional bytes if those are zero in every item, so
//! accounts without holds or controls, and plain transfers, do not pay for them.

use std::ops::Range;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::history::{
    DeletedRange, DeletionPlan, DeletionResult, ImportStatus, LastDeletedTransfer, LaterTotals,
    TransferSums,
};
use crate::decisions::TransferStateBytes;
use crate::records::{AccountState, Hold, Summary, TableUsage};

/// An item of a reply.
pub trait ReplyItem: FromBytes + IntoBytes + Immutable + Copy {
    /// The bytes that a reply may omit.
    const OPTIONAL_BYTES: Range<usize> = 0..0;
}

macro_rules! implement_reply_item {
    ($($type:ty $(: $optional_bytes:expr)?,)*) => {$(
        impl ReplyItem for $type {
            $(const OPTIONAL_BYTES: Range<usize> = $optional_bytes;)?
        }
    )*};
}

implement_reply_item! {
    u8, u64, u128, [u64; 2], Summary, Hold, TableUsage, DeletedRange, DeletionPlan, DeletionResult, ImportStatus,
    LastDeletedTransfer,
    AccountState: 64..size_of::<AccountState>(),
    LaterTotals: AccountState::OPTIONAL_BYTES,
    TransferSums: 32..size_of::<TransferSums>(),
    TransferStateBytes: 96..size_of::<TransferStateBytes>(),
}

pub(super) fn append_items<T: ReplyItem>(items: &[T], reply: &mut Vec<u8>) {
    let is_short =
        |item: &T| item.as_bytes()[T::OPTIONAL_BYTES].iter().fold(0, |bits, byte| bits | byte) == 0;
    if !items.iter().all(is_short) {
        return reply.extend_from_slice(items.as_bytes());
    }
    for item in items {
        reply.extend_from_slice(&item.as_bytes()[..T::OPTIONAL_BYTES.start]);
        reply.extend_from_slice(&item.as_bytes()[T::OPTIONAL_BYTES.end..]);
    }
}

/// Returns `None` unless `bytes` is exactly `item_count` items.
pub(super) fn read_items<T: ReplyItem>(
    bytes: &[u8],
    item_count: usize,
) -> Option<impl Iterator<Item = T>> {
    read_item_range(bytes, item_count, 0..item_count)
}

/// Like [`read_items`], for only the items at `indexes`.
pub(super) fn read_item_range<T: ReplyItem>(
    bytes: &[u8],
    item_count: usize,
    indexes: Range<usize>,
) -> Option<impl Iterator<Item = T>> {
    let Range { start, end } = T::OPTIONAL_BYTES;
    let sizes = [size_of::<T>(), size_of::<T>() - (end - start)];
    let size = sizes.into_iter().find(|size| size * item_count == bytes.len())?;
    Some(bytes[indexes.start * size..indexes.end * size].chunks_exact(size).map(move |bytes| {
        T::read_from_bytes(bytes).unwrap_or_else(|_| {
            let mut item = T::new_zeroed();
            item.as_mut_bytes()[..start].copy_from_slice(&bytes[..start]);
            item.as_mut_bytes()[end..].copy_from_slice(&bytes[start..]);
            item
        })
    }))
}
