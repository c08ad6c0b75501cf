//! The user data of accounts by row, in pages that end with their last value other than zero.

use std::sync::Arc;

use vsrlog::{Bytes, Checkpoint, CheckpointError, CheckpointWriter};

use super::accounts::AccountRow;
use super::checkpoint::TableGroup;

const PAGE_ROWS: usize = 1 << 16;

/// A checkpoint shares the memory of a page.
#[derive(Clone, Default)]
struct Page(Arc<Vec<u8>>);

impl AsRef<[u8]> for Page {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// A clone is a snapshot.
#[derive(Clone, Default)]
pub(super) struct UserDataTable {
    earlier_pages: Vec<Bytes>,
    last_page: Page,
    size_bytes: usize,
}

fn compose_page_key(index: usize) -> u128 {
    TableGroup::UserData.get_group(0).compose_key(0, index as u128)
}

/// Returns the index of the page of `row`, and its offset there.
fn locate_row(row: AccountRow) -> (usize, usize) {
    (row as usize / PAGE_ROWS, row as usize % PAGE_ROWS * size_of::<u64>())
}

impl UserDataTable {
    pub(super) fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    #[inline]
    pub(super) fn get_value(&self, row: AccountRow) -> u64 {
        let (index, offset) = locate_row(row);
        let page = match index == self.earlier_pages.len() {
            true => Some(self.last_page.as_ref()),
            false => self.earlier_pages.get(index).map(Bytes::as_ref),
        };
        page.and_then(|page| page.get(offset..)?.first_chunk())
            .map_or(0, |&word_bytes| u64::from_le_bytes(word_bytes))
    }

    /// Makes the page at `index` the last one.
    fn open_page(&mut self, index: usize) {
        while self.earlier_pages.len() < index {
            self.earlier_pages.push(Bytes::from_owner(std::mem::take(&mut self.last_page)));
        }
    }

    /// Sets the value of a `row` that is above all earlier ones.
    #[inline]
    pub(super) fn append_value(&mut self, row: AccountRow, value: u64) {
        if value != 0 {
            let (index, offset) = locate_row(row);
            self.open_page(index);
            let page = Arc::make_mut(&mut self.last_page.0);
            self.size_bytes += offset + size_of::<u64>() - page.len();
            page.resize(offset, 0);
            page.extend(value.to_le_bytes());
        }
    }

    /// Writes the pages that may have changed since a checkpoint of `stored_count` accounts.
    pub(super) fn write_chunks(
        &self,
        writer: &mut CheckpointWriter<'_>,
        stored_count: usize,
    ) -> Result<(), CheckpointError> {
        let pages =
            self.earlier_pages.iter().cloned().chain([Bytes::from_owner(self.last_page.clone())]);
        (pages.enumerate().skip(stored_count / PAGE_ROWS))
            .filter(|(_, page)| !page.is_empty())
            .try_for_each(|(index, page)| writer.write_pinned_chunk(compose_page_key(index), page))
    }

    pub(super) fn read_from(checkpoint: &Checkpoint) -> Result<Self, CheckpointError> {
        let mut pages = Vec::new();
        for (key, _) in checkpoint.iter_chunks(TableGroup::UserData.get_group(0).get_run_keys(0, 0))
        {
            pages.resize((key - compose_page_key(0)) as usize, Bytes::new());
            pages.push(checkpoint.read_pinned_chunk(key)?);
        }
        let size_bytes = pages.iter().map(Bytes::len).sum();
        let last_page = Page(Arc::new(pages.pop().unwrap_or_default().into()));
        Ok(Self { earlier_pages: pages, last_page, size_bytes })
    }
}
