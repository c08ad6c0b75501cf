//! In-memory tables that grow without a pause. They contain no ledger rules.

mod column;
mod hash_index;
mod intrinsics;
mod page_pool;
mod prefault;
mod prefetch_queue;

pub(crate) use column::{AppendOnlyColumn, Column, OwnedRow, RowPool, SharedRows};
pub(crate) use hash_index::{HashIndex, IdHash, IdHasher, IndexPool};
pub(crate) use intrinsics::prefetch;
pub(crate) use prefault::Prefaulter;
pub(crate) use prefetch_queue::PrefetchQueue;
