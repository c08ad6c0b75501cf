//! Computes the pages of the next checkpoint. The result does not depend on the number of threads.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::{CheckpointError, ChunkStore, MAX_CHUNK_SIZE};

use super::StoreSnapshot;
use super::block::BlockIndex;
use super::changes::Changes;
use super::page::{
    Change, MergedEntries, Page, compute_chunk_ids, decode_entries, encode_entry, iter_page_entries,
};
use super::shared::{MARKER_KEY, convert_error};
use super::version::{Version, get_end_key};

/// A checkpoint reads and hashes each page with a change, and a page costs about 300 bytes of memory. A page is split
/// at twice this size, and joins the next one below a quarter of it. All replicas must use the same value.
const PAGE_BYTES: usize = 64 << 10;

/// The number of threads can change after this many pages.
const PAGES_PER_TASK: usize = 256;

type Result<T> = std::result::Result<T, CheckpointError>;

/// The first key and the encoding of entries that are too small for a page.
type Remainder = (Bytes, Vec<u8>);

enum PageUpdate {
    Replaced(Vec<Page>),
    JoinsNext(Remainder),
}

/// Applies `changes` to the pages of `version`, whose state `snapshot` holds.
pub(super) struct PageUpdater<'a> {
    pub(super) version: &'a Version,
    pub(super) snapshot: &'a dyn StoreSnapshot,
    pub(super) changes: &'a Changes,
    pub(super) chunks: &'a dyn ChunkStore,
}

impl PageUpdater<'_> {
    pub(super) fn update_pages(&self) -> Result<Vec<Page>> {
        let changed_indexes = self.list_changed_pages().map_err(convert_error)?;
        let tasks = changed_indexes.chunks(PAGES_PER_TASK);
        let mut updates = tasks.flat_map(|indexes| self.precompute_updates(indexes)).peekable();
        let (mut pages, mut remainder) = (Vec::with_capacity(self.version.pages.len()), None);
        for (index, page) in self.version.pages.iter().enumerate() {
            let update = updates.next_if(|(changed_index, _)| *changed_index == index);
            let update = match (update.map(|(_, slot)| slot.into_inner()), remainder.take()) {
                (None, None) => {
                    pages.push(page.clone());
                    continue;
                }
                (Some(Some(update)), None) => update?,
                (_, remainder) => self.update_page(index, remainder)?,
            };
            match update {
                PageUpdate::Replaced(new_pages) => pages.extend(new_pages),
                PageUpdate::JoinsNext(entries) => remainder = Some(entries),
            }
        }
        Ok(pages)
    }

    fn list_changed_pages(&self) -> io::Result<Vec<usize>> {
        let (pages, end) = (&self.version.pages, Bytes::from_static(MARKER_KEY));
        let (mut start, mut indexes) = (Bytes::new(), Vec::new());
        while let Some((key, _)) = self.changes.iter_range(&start, &end)?.take_entry()? {
            let index = pages[1..].partition_point(|page| page.first_key <= key);
            indexes.push(index);
            start = get_end_key(pages, index);
        }
        Ok(indexes)
    }

    /// Lets the task runner update the pages of `indexes`, as if no earlier page joined them.
    fn precompute_updates(&self, indexes: &[usize]) -> Vec<(usize, OnceLock<Result<PageUpdate>>)> {
        let slots = Vec::from_iter(indexes.iter().map(|&index| (index, OnceLock::new())));
        let claimed_count = AtomicUsize::new(0);
        let fill_slots = || {
            while let Some((index, slot)) = slots.get(claimed_count.fetch_add(1, Ordering::Relaxed))
            {
                if slot.get_or_init(|| self.update_page(*index, None)).is_err() {
                    break;
                }
            }
        };
        if let Some(store) = self.chunks.find_external_store()
            && let Some(run_task) = &store.run_task
        {
            run_task(&fill_slots);
        }
        slots
    }

    fn update_page(&self, index: usize, remainder: Option<Remainder>) -> Result<PageUpdate> {
        let Self { version, snapshot, changes, chunks } = *self;
        let (page, end_key) = (&version.pages[index], get_end_key(&version.pages, index));
        chunks.check_active()?;
        // The verification keeps damage out of the checkpoint.
        let bytes = version.read_page(snapshot, &[], index).map_err(convert_error)?;
        let (first_key, bytes) = match remainder {
            Some((first_key, earlier)) => (first_key, [&earlier, &bytes[..]].concat().into()),
            None => (page.first_key.clone(), bytes),
        };
        // The entries may exceed memory, so they are read once for their size, and then again.
        let iter_entries = || {
            let sources = changes.iter_sources(&page.first_key, &end_key);
            MergedEntries::from_sources(sources.chain([decode_entries(bytes.clone())]))
                .map(|entries| entries.filter(|entry| !matches!(entry, Ok((_, None)))))
                .map_err(convert_error)
        };
        let sizes = iter_entries()?.map(|entry| entry.map(|entry| compute_entry_size(&entry)));
        let size = sizes.sum::<io::Result<usize>>().map_err(convert_error)?;

        if size < PAGE_BYTES / 4 && index + 1 < version.pages.len() {
            let bytes = encode_next_page(&mut iter_entries()?, size)?;
            return Ok(PageUpdate::JoinsNext((first_key, bytes)));
        }
        let mut pages = Vec::new();
        // The first page stays even if the state is empty.
        if size > 0 || first_key == version.pages[0].first_key {
            split_entries(first_key, iter_entries()?, size, changes, chunks, &mut pages)?;
        }
        Ok(PageUpdate::Replaced(pages))
    }
}

/// Encodes the next of `entries` until the result has `min_size` bytes.
fn encode_next_page(
    entries: &mut impl Iterator<Item = io::Result<Change>>,
    min_size: usize,
) -> Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(min_size);
    while bytes.len() < min_size
        && let Some((key, value)) = entries.next().transpose().map_err(convert_error)?
    {
        encode_entry(&key, value.as_deref(), &mut bytes);
    }
    Ok(bytes)
}

fn compute_entry_size((key, value): &Change) -> usize {
    2 * size_of::<u32>() + key.len() + value.as_ref().map_or(0, Bytes::len)
}

/// Adds `entries`, which have `size` bytes, to `pages`. Without external chunks, `chunks` gets their content.
fn split_entries(
    first_key: Bytes,
    mut entries: impl Iterator<Item = io::Result<Change>>,
    size: usize,
    changes: &Changes,
    chunks: &dyn ChunkStore,
    pages: &mut Vec<Page>,
) -> Result<()> {
    let page_size = size.div_ceil((size / PAGE_BYTES).max(1));
    let mut first_key = Some(first_key);
    loop {
        chunks.check_active()?;
        let bytes = encode_next_page(&mut entries, page_size)?;
        let copy_first_key = || Some(Bytes::copy_from_slice(iter_page_entries(&bytes).next()?.0));
        let Some(first_key) = first_key.take().or_else(copy_first_key) else { return Ok(()) };
        let ids = compute_chunk_ids(&bytes);
        if chunks.find_external_store().is_none() {
            (ids.iter().zip(bytes.chunks(MAX_CHUNK_SIZE)))
                .try_for_each(|(&id, part)| chunks.write_chunk(id, part))?;
        }
        let block_index = Arc::new(BlockIndex::new(&bytes, changes).map_err(convert_error)?.into());
        pages.push(Page { first_key, chunks: ids, block_index });
    }
}
