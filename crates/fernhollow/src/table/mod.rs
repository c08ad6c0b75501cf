//! In-memory tables that grow without a pause. They contain no ledger rules.

mod column;
mod hash_index;
mod intrinsics;
mod page_pool;
mod prefault;
mod row_map;

pub(crate) use column::{Column, OwnedRow, RowPool};
pub(crate) use hash_index::{HashIndex, IdHash, IdHasher, IndexPool, compute_id_hash};
pub(crate) use intrinsics::{CACHE_LINE_BYTES, prefetch};
pub(crate) use prefault::Prefaulter;
pub(crate) use row_map::{KeyedRow, RowLoader, RowMap};
