//! Makes the store match a checkpoint.
//!
//! After a restart its marker matches, and no page is read. After a state transfer, a restore of a backup or damage, each
//! page is compared with its hash, and only those that differ are replaced. If the store's own structure is
//! damaged, so that it does not return what was written, it is rebuilt.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointError, ChunkStore};
use zerocopy::FromBytes;

use super::changes::{Changes, SpillPolicy};
use super::page::{Change, Page, decode_entries, find_entry_sizes, iter_page_entries, take_entry};
use super::shared::{Digest, MARKER_KEY, SharedStore, StoreWriter, convert_error};
use super::version::{CHANGES_KEY, HEADER_KEY, Header, INDEX_KEY, Version, get_end_key};

/// Bounds the memory of an import, and what a crash makes it repeat.
const IMPORT_BATCH_BYTES: usize = 16 << 20;

pub(super) fn restore_version(
    store: &SharedStore,
    checkpoint: &Checkpoint,
    spill_policy: &SpillPolicy,
) -> Result<Arc<Version>, CheckpointError> {
    let store = store.supersede_writers(checkpoint.get_store());
    let header = Header::read_from_bytes(&checkpoint.read_chunk(HEADER_KEY)?).ok();
    let (header, pages) = header.zip(read_pages(checkpoint)?).ok_or_else(|| {
        CheckpointError::from_cause("the checkpoint is not that of a StoredStateMachine")
    })?;
    let writer = store.open_writer(checkpoint.get_store())?;
    let mut changes = Changes::default();
    if !writer.has_marker(&header.digest)? {
        visit_entries(checkpoint, CHANGES_KEY, |change| {
            changes.insert_change(change);
            changes.spill_excess(spill_policy);
        })?;
        if !writer.has_marker(&header.previous_digest)? {
            let chunks = checkpoint.get_store();
            let result = match import_pages(&writer, &header.digest, &pages, &changes, chunks) {
                Err(CheckpointError::Fatal(cause)) => {
                    rebuild_store(&writer, &header.digest, &pages, &changes, chunks, &cause)
                }
                result => result,
            };
            if let Err(error @ CheckpointError::Unavailable(_)) = result {
                let (snapshot, changes) = (writer.open_snapshot()?, Arc::new(changes));
                Version { store, header, pages, snapshot, changes }.attach_intact_pages(chunks)?;
                return Err(error);
            }
            result?;
            changes = Changes::default();
        }
    }
    let (snapshot, changes) = (writer.open_snapshot()?, Arc::new(changes));
    Ok(Version { store, header, pages, snapshot, changes }.attach_to(checkpoint.get_store()))
}

/// Passes the entries in the chunks from `first_key` on to `visit_entry`. It reads one chunk at a time.
fn visit_entries(
    checkpoint: &Checkpoint,
    first_key: u128,
    mut visit_entry: impl FnMut(Change),
) -> Result<(), CheckpointError> {
    let mut chunks = checkpoint.iter_chunks(first_key..=first_key + u128::from(u64::MAX));
    let mut bytes = BytesMut::new();
    loop {
        while find_entry_sizes(&bytes).is_none()
            && let Some((key, _)) = chunks.next()
        {
            bytes.extend_from_slice(&checkpoint.read_chunk(key)?);
        }
        if bytes.is_empty() {
            return Ok(());
        }
        visit_entry(take_entry(&mut bytes).map_err(convert_error)?);
    }
}

/// Returns `None` if the index does not match the manifest.
fn read_pages(checkpoint: &Checkpoint) -> Result<Option<Vec<Page>>, CheckpointError> {
    let mut ids = checkpoint.get_manifest().iter_external_chunks();
    let mut create_page = |(first_key, value): Change| {
        let chunks =
            (0..value?.try_get_u32_le().ok()?).map(|_| ids.next()).collect::<Option<_>>()?;
        Some(Page { first_key, chunks, block_index: Arc::default() })
    };
    let mut pages = Vec::new();
    visit_entries(checkpoint, INDEX_KEY, |entry| pages.push(create_page(entry)))?;
    let pages: Option<Vec<_>> = pages.into_iter().collect();
    Ok(pages.filter(|pages| !pages.is_empty() && ids.next().is_none()))
}

/// Makes the store hold exactly `pages`, whatever it held. It can be repeated after an error or a crash.
///
/// `changes` come first, because the store may be a damaged copy of the previous state, and the only one of the pages.
pub(super) fn import_pages(
    writer: &StoreWriter<'_>,
    digest: &Digest,
    pages: &[Page],
    changes: &Changes,
    chunks: &dyn ChunkStore,
) -> Result<(), CheckpointError> {
    writer.write_changes(changes, None)?;
    let mut batch = ImportBatch { writer, changes: Changes::default() };
    let result = (0..pages.len())
        .try_for_each(|index| batch.import_page(&pages[index], &get_end_key(pages, index), chunks));
    // The pages that were fetched are kept also after an error.
    writer.write_changes(&batch.changes, None)?;
    result?;
    let snapshot = writer.open_snapshot()?;
    let mismatch = || convert_error(io::Error::other("it does not return what was written"));
    for (index, page) in pages.iter().enumerate() {
        chunks.check_active()?;
        let bytes = page.read_if_intact(&*snapshot, &[], &get_end_key(pages, index));
        bytes.map_err(convert_error)?.ok_or_else(mismatch)?;
    }
    writer.write_changes(&Changes::default(), Some(digest))?;
    writer.has_marker(digest)?.then_some(()).ok_or_else(mismatch)
}

/// Replaces a store whose import has failed with `cause`. The old one remains until the new one has every page.
fn rebuild_store(
    writer: &StoreWriter<'_>,
    digest: &Digest,
    pages: &[Page],
    changes: &Changes,
    chunks: &dyn ChunkStore,
    cause: &str,
) -> Result<(), CheckpointError> {
    let snapshot = writer.open_snapshot()?;
    let read_page = |index: usize| {
        chunks.check_active()?;
        match pages[index].read_if_intact(&*snapshot, &[changes], &get_end_key(pages, index)) {
            Ok(Some(bytes)) => Ok(bytes),
            _ => read_page_chunks(&pages[index], chunks),
        }
    };
    let mut chunk_error = None;
    let entries = (0..pages.len()).flat_map(|index| match read_page(index) {
        Ok(page) => iter_page_entries(&page)
            .map(|(key, value)| Ok((page.slice_ref(key), page.slice_ref(value))))
            .collect(),
        Err(error) => vec![Err(io::Error::other(chunk_error.insert(error).to_string()))],
    });
    let marker = (Bytes::from_static(MARKER_KEY), Bytes::copy_from_slice(digest));
    let result = writer.replace_entries(Box::new(entries.chain([Ok(marker)])));
    result.map_err(|error| {
        chunk_error.unwrap_or_else(|| {
            CheckpointError::Fatal(format!("{cause}; it cannot be rebuilt: {error}"))
        })
    })
}

fn read_page_chunks(page: &Page, chunks: &dyn ChunkStore) -> Result<Bytes, CheckpointError> {
    let pieces = page.chunks.iter().map(|&id| chunks.read_chunk(id));
    Ok(pieces.collect::<Result<Vec<_>, _>>()?.concat().into())
}

struct ImportBatch<'a> {
    writer: &'a StoreWriter<'a>,
    changes: Changes,
}

impl ImportBatch<'_> {
    fn import_page(
        &mut self,
        page: &Page,
        end_key: &Bytes,
        chunks: &dyn ChunkStore,
    ) -> Result<(), CheckpointError> {
        chunks.check_active()?;
        let snapshot = self.writer.open_snapshot()?;
        if page.read_if_intact(&*snapshot, &[], end_key).map_err(convert_error)?.is_some() {
            return Ok(());
        }
        let entries = decode_entries(read_page_chunks(page, chunks)?);
        let entries = entries.collect::<io::Result<BTreeMap<_, _>>>().map_err(convert_error)?;
        for entry in snapshot.iter_entries(&page.first_key, end_key).map_err(convert_error)? {
            let (key, _) = entry.map_err(convert_error)?;
            if !entries.contains_key(&key) {
                self.add_change(key, None)?;
            }
        }
        entries.into_iter().try_for_each(|(key, value)| self.add_change(key, value))
    }

    fn add_change(&mut self, key: Bytes, value: Option<Bytes>) -> Result<(), CheckpointError> {
        self.changes.insert_change((key, value));
        if self.changes.get_total_bytes() >= IMPORT_BATCH_BYTES {
            self.writer.write_changes(&std::mem::take(&mut self.changes), None)?;
        }
        Ok(())
    }
}
