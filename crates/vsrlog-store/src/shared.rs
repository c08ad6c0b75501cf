//! The one writer of a replica's store, and the marker that names its content.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::{CheckpointError, ChunkStore, StoreOpener};

use super::changes::{Changes, estimate_change_memory};
use super::page::Change;
use super::{Entries, KeyValueStore, MemoryStore, StoreSnapshot};

/// It is above every other key. Its value is the [`Digest`] of those, and it is absent if they are not known.
pub(super) const MARKER_KEY: &[u8] = &[u8::MAX];

/// Bounds the memory of a write of spilled changes.
const SPILLED_BATCH_BYTES: usize = 4 << 20;

/// The hash of the pages of a state.
pub(super) type Digest = [u8; 32];

/// Shared by a state machine, its snapshots and its sources of chunks. The store is opened at its first use.
#[derive(Clone)]
pub(super) struct SharedStore {
    open_store: StoreOpener,
    state: Arc<Mutex<State>>,
    /// A handle may write only while this equals that of `state`.
    generation: u64,
}

#[derive(Default)]
struct State {
    store: Option<Arc<dyn KeyValueStore>>,
    generation: u64,
    /// It makes every handle fail until a restore.
    damage: Option<String>,
}

/// An open store. Its calls fail once a restore has superseded its handle.
pub(super) struct StoreWriter<'a> {
    store: Arc<dyn KeyValueStore>,
    handle: &'a SharedStore,
}

pub(super) fn convert_error(error: io::Error) -> CheckpointError {
    CheckpointError::Fatal(format!("I/O error in the embedded store: {error}"))
}

impl SharedStore {
    pub(super) fn new(open_store: StoreOpener) -> Self {
        Self { open_store, state: Arc::default(), generation: 0 }
    }

    /// Returns a handle that makes all earlier ones fail. A restore thereby excludes the snapshot that it supersedes.
    /// If `chunks` belong to another directory than the open store, the handle is for the store of that one.
    pub(super) fn supersede_writers(&self, chunks: &dyn ChunkStore) -> Self {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        if let (Some(store), Some(external)) = (&state.store, chunks.find_external_store())
            && !external.has_opened(store)
        {
            return Self::new(self.open_store);
        }
        (state.generation, state.damage) = (state.generation + 1, None);
        Self { generation: state.generation, ..self.clone() }
    }

    /// Opens the store beside `chunks`. If those have none, as in the testing kit, it is in memory.
    pub(super) fn open_writer(
        &self,
        chunks: &dyn ChunkStore,
    ) -> Result<StoreWriter<'_>, CheckpointError> {
        let mut state = self.lock_state()?;
        let store = match (&state.store, chunks.find_external_store()) {
            (Some(store), _) => Arc::clone(store),
            (None, Some(external)) => {
                external.open_store(self.open_store).map_err(convert_error)?
            }
            (None, None) => Arc::new(MemoryStore::default()),
        };
        state.store = Some(Arc::clone(&store));
        Ok(StoreWriter { store, handle: self })
    }

    fn lock_state(&self) -> Result<MutexGuard<'_, State>, CheckpointError> {
        let state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(message) = &state.damage {
            return Err(convert_error(io::Error::other(message.clone())));
        }
        (state.generation == self.generation).then_some(state).ok_or(CheckpointError::Cancelled)
    }

    /// Returns the verified `result` of a read from `key` on. An error and `None` count as damage.
    pub(super) fn require_intact<T>(
        &self,
        key: &[u8],
        result: io::Result<Option<T>>,
    ) -> io::Result<T> {
        let cause = match result {
            Ok(Some(value)) => return Ok(value),
            Ok(None) => "checksum mismatch".to_owned(),
            Err(error) => error.to_string(),
        };
        let key = Bytes::copy_from_slice(&key[..key.len().min(64)]);
        Err(self.report_damage(&format!("at or after key {key:?} ({cause})")))
    }

    /// Removes the marker, so that the next start compares every page. Returns the error that stops the replica.
    fn report_damage(&self, details: &str) -> io::Error {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let result = state
            .store
            .as_ref()
            .map(|store| store.write_batch(&mut [(MARKER_KEY, None)].into_iter()));
        let remedy = match result {
            Some(Err(error)) => {
                format!("delete its directory, because it cannot be marked for a repair: {error}")
            }
            _ => "the next start repairs it from the peers".to_owned(),
        };
        let message = state.damage.insert(format!("it is damaged {details}; {remedy}"));
        io::Error::new(io::ErrorKind::InvalidData, message.clone())
    }
}

impl StoreWriter<'_> {
    pub(super) fn open_snapshot(&self) -> Result<Arc<dyn StoreSnapshot>, CheckpointError> {
        let _state = self.handle.lock_state()?;
        self.store.open_snapshot().map_err(convert_error)
    }

    /// A marker that cannot be read matches no digest, so that every page is compared.
    pub(super) fn has_marker(&self, digest: &Digest) -> Result<bool, CheckpointError> {
        Ok(
            matches!(self.open_snapshot()?.find_value(MARKER_KEY), Ok(Some(marker)) if *marker == *digest),
        )
    }

    /// Writes `changes` and the marker. That is one atomic step, unless they have spilled. The store has no marker
    /// between several steps, so the start after a crash then compares every page.
    pub(super) fn write_changes(
        &self,
        changes: &Changes,
        marker: Option<&Digest>,
    ) -> Result<(), CheckpointError> {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        for change in changes.iter_all().map_err(convert_error)? {
            if changes.has_spilled() && batch_bytes >= SPILLED_BATCH_BYTES {
                self.write_batch(&std::mem::take(&mut batch), None)?;
                batch_bytes = 0;
            }
            let (key, value) = change.map_err(convert_error)?;
            batch_bytes += estimate_change_memory(&key, value.as_deref());
            batch.push((key, value));
        }
        self.write_batch(&batch, marker)
    }

    fn write_batch(
        &self,
        changes: &[Change],
        marker: Option<&Digest>,
    ) -> Result<(), CheckpointError> {
        let changes = changes.iter().map(|(key, value)| (&key[..], value.as_deref()));
        let marker = (MARKER_KEY, marker.map(Digest::as_slice));
        let state = self.handle.lock_state()?;
        let result = self.store.write_batch(&mut changes.chain([marker]));
        if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::InvalidData) {
            // The next start then compares every page. The caller gets the first error.
            let _ = self.store.write_batch(&mut [(MARKER_KEY, None)].into_iter());
        }
        drop(state);
        result.map_err(convert_error)
    }

    /// Only for a restore, which nothing supersedes. It holds no lock, because `entries` may report damage.
    pub(super) fn replace_entries(&self, entries: Entries<'_>) -> io::Result<()> {
        self.store.replace_entries(entries)
    }
}
