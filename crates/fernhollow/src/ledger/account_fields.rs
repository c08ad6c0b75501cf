//! The immutable fields of the accounts in creation order, by which a record's rows become account ids.
//!
//! A full chunk has the same packed bytes in memory as in a checkpoint. A clone of the table is a
//! snapshot, so deferred reads take no lock that `apply` could wait for.

use std::sync::Arc;

use vsrlog::{Bytes, Checkpoint, CheckpointError, CheckpointWriter, MAX_CHUNK_SIZE};

use super::accounts::{AccountFields, AccountRow};
use super::checkpoint::{ChunkKind, Group, Layout, build_format_error};
use crate::table::prefetch_values;

pub(super) const CHUNK_ACCOUNTS: usize = 40_000;

type FieldLayout = Layout<5>;

const _: () = assert!(
    size_of::<FieldLayout>() + CHUNK_ACCOUNTS * size_of::<AccountFields>() <= MAX_CHUNK_SIZE
);

/// The fields of 1 to [`CHUNK_ACCOUNTS`] consecutive accounts.
#[derive(Clone)]
pub(super) struct FieldChunk {
    layout: FieldLayout,
    /// The layout, and then the rows.
    bytes: Bytes,
}

fn compose_chunk_key(index: usize) -> u128 {
    Group::new(ChunkKind::Fields, 0).compose_key(0, index as u128)
}

impl FieldChunk {
    fn pack_fields(fields: &[AccountFields]) -> Self {
        let rows = fields.iter().map(|&AccountFields { id, ledger, code, flags }| {
            [id as u64, (id >> 64) as u64, ledger.into(), code.into(), flags.into()]
        });
        let mut bytes = Vec::new();
        let layout = FieldLayout::pack_rows(rows, &mut bytes);
        bytes.shrink_to_fit();
        Self { layout, bytes: bytes.into() }
    }

    /// Reads the chunk at `index` of a checkpoint of `account_count` accounts.
    pub(super) fn read_from(
        checkpoint: &Checkpoint,
        account_count: usize,
        index: usize,
    ) -> Result<Self, CheckpointError> {
        let key = compose_chunk_key(index);
        let bytes = checkpoint.read_pinned_chunk(key)?;
        let row_count = CHUNK_ACCOUNTS.min(account_count - index * CHUNK_ACCOUNTS);
        let (layout, _) = FieldLayout::split_chunk(&bytes)
            .filter(|(layout, rows)| {
                layout.count_rows() == row_count
                    && layout.locate_rows(0..row_count).end == rows.len()
            })
            .ok_or_else(|| build_format_error(key))?;
        Ok(Self { layout, bytes })
    }

    #[inline(always)]
    pub(super) fn iter_fields(&self) -> impl Iterator<Item = AccountFields> {
        (0..self.layout.count_rows()).map(|index| self.get_fields(index))
    }

    #[inline(always)]
    fn get_rows(&self) -> &[u8] {
        &self.bytes[size_of::<FieldLayout>()..]
    }

    #[inline(always)]
    fn get_fields(&self, index: usize) -> AccountFields {
        let [low, high, ledger, code, flags] = self.layout.decode_row(self.get_rows(), index);
        let id = u128::from(high) << 64 | u128::from(low);
        AccountFields { id, ledger: ledger as u32, code: code as u16, flags: flags as u16 }
    }
}

#[inline(always)]
fn get_fields(
    chunks: &[FieldChunk],
    last_fields: &[AccountFields],
    row: AccountRow,
) -> AccountFields {
    let index = row as usize % CHUNK_ACCOUNTS;
    match chunks.get(row as usize / CHUNK_ACCOUNTS) {
        Some(chunk) => chunk.get_fields(index),
        None => last_fields[index],
    }
}

#[derive(Clone, Default)]
pub(super) struct FieldTable {
    full_chunks: Arc<Vec<FieldChunk>>,
    /// Fewer than a chunk.
    last_fields: Arc<Vec<AccountFields>>,
}

impl FieldTable {
    pub(super) fn count_chunks(account_count: usize) -> usize {
        account_count.div_ceil(CHUNK_ACCOUNTS)
    }

    pub(super) fn from_chunks(mut chunks: Vec<FieldChunk>) -> Self {
        let last_chunk = chunks.pop_if(|chunk| chunk.layout.count_rows() < CHUNK_ACCOUNTS);
        let last_fields = last_chunk.iter().flat_map(FieldChunk::iter_fields);
        Self { last_fields: Arc::new(last_fields.collect()), full_chunks: Arc::new(chunks) }
    }

    pub(super) fn count_accounts(&self) -> usize {
        self.full_chunks.len() * CHUNK_ACCOUNTS + self.last_fields.len()
    }

    /// Copies the last fields if a clone shares them.
    pub(super) fn begin_appends(&mut self) -> FieldAppender<'_> {
        FieldAppender {
            full_chunks: &mut self.full_chunks,
            last_fields: Arc::make_mut(&mut self.last_fields),
        }
    }

    /// Starts loading the fields of `rows`.
    #[inline(always)]
    pub(super) fn prefetch_rows(&self, rows: impl Iterator<Item = AccountRow>) {
        prefetch_values(rows.filter_map(|row| {
            let (chunk, index) = (
                self.full_chunks.get(row as usize / CHUNK_ACCOUNTS)?,
                row as usize % CHUNK_ACCOUNTS,
            );
            let offset = chunk.layout.locate_rows(index..index + 1).start;
            Some(chunk.get_rows().as_ptr().wrapping_add(offset).cast::<AccountFields>())
        }));
    }

    /// Returns the fields of an account that exists.
    #[inline(always)]
    pub(super) fn get_fields(&self, row: AccountRow) -> AccountFields {
        get_fields(&self.full_chunks, &self.last_fields, row)
    }

    /// Writes the chunks that have changed since a checkpoint of `stored_count` accounts.
    pub(super) fn write_chunks(
        &self,
        writer: &mut CheckpointWriter<'_>,
        stored_count: usize,
    ) -> Result<(), CheckpointError> {
        if self.count_accounts() == stored_count {
            return Ok(());
        }
        let last_chunk =
            (!self.last_fields.is_empty()).then(|| FieldChunk::pack_fields(&self.last_fields));
        let chunks = self.full_chunks.iter().chain(&last_chunk).enumerate();
        (chunks.skip(stored_count / CHUNK_ACCOUNTS)).try_for_each(|(index, chunk)| {
            writer.write_pinned_chunk(compose_chunk_key(index), chunk.bytes.clone())
        })
    }
}

pub(super) struct FieldAppender<'a> {
    full_chunks: &'a mut Arc<Vec<FieldChunk>>,
    last_fields: &'a mut Vec<AccountFields>,
}

impl FieldAppender<'_> {
    pub(super) fn count_accounts(&self) -> usize {
        self.full_chunks.len() * CHUNK_ACCOUNTS + self.last_fields.len()
    }

    /// Returns the fields of an account that exists.
    pub(super) fn get_fields(&self, row: AccountRow) -> AccountFields {
        get_fields(self.full_chunks, self.last_fields, row)
    }

    #[inline]
    pub(super) fn append_fields(&mut self, fields: AccountFields) {
        self.last_fields.push(fields);
        if self.last_fields.len() == CHUNK_ACCOUNTS {
            Arc::make_mut(self.full_chunks).push(FieldChunk::pack_fields(self.last_fields));
            self.last_fields.clear();
        }
    }
}
