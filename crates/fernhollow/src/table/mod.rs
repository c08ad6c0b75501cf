//! In-memory tables that grow without a pause. They contain no ledger rules.

mod burst;
mod column;
mod hash_index;
mod intrinsics;
mod mapping;
mod page_pool;
mod parallel;
mod prefault;
mod row_map;
mod row_pool;
mod shard;

pub(crate) use burst::{prefetch_buckets, prefetch_values};
pub(crate) use column::Column;
pub(crate) use hash_index::{HashIndex, IdHash, IdHasher, IndexPool};
pub(crate) use intrinsics::{CACHE_LINE_BYTES, prefetch, prefetch_slice};
pub(crate) use parallel::{map_in_parallel, run_in_parallel, run_pipeline, start_or_defer};
pub(crate) use row_map::{KeyedRow, LoadBuffer, RowLoader, RowMap};
pub(crate) use row_pool::{OwnedRow, RowPool};
pub(crate) use shard::grow_shard_early;
