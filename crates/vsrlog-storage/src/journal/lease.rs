//! A *lease* is the period in which one data directory has a marker, and may write through a journal.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};

use super::file::JournalFile;
use super::format::{Entry, Marker};
use super::lock_mutex;
use crate::disk::{Block, Disk, delete_if_present};

pub(super) struct Lease {
    journal: Arc<JournalFile>,
    id: u64,
    disk: Arc<dyn Disk>,
    files: Arc<LeasedFiles>,
}

/// The part of a lease that the flush of the journal shares.
pub(super) struct LeasedFiles {
    /// The position of each file's last entry. It is held from the append of an entry until its write to the file.
    last_positions: Mutex<BTreeMap<String, u64>>,
    /// Held during a sync, because Linux reports its error only once.
    sync_state: Mutex<SyncState>,
}

enum SyncState {
    Active(Arc<dyn Disk>),
    /// Every write is durable in its file.
    Ended,
    /// Only a replay can make the writes durable.
    Failed(String),
}

impl LeasedFiles {
    /// Syncs the files that have an entry from `first_position` on.
    pub(super) fn sync_files(&self, first_position: u64) -> io::Result<()> {
        let names = {
            let mut last_positions = lock_mutex(&self.last_positions);
            last_positions.retain(|_, position| *position >= first_position);
            Vec::from_iter(last_positions.keys().cloned())
        };
        let mut state = lock_mutex(&self.sync_state);
        if let SyncState::Active(disk) = &*state
            && let Err(error) = names.iter().try_for_each(|name| disk.sync_file(name))
        {
            *state = SyncState::Failed(error.to_string());
        }
        match &*state {
            SyncState::Failed(message) => Err(io::Error::other(message.clone())),
            _ => Ok(()),
        }
    }
}

impl Lease {
    /// No write may follow before [`Self::create_marker`].
    pub(super) fn new(journal: Arc<JournalFile>, disk: &Arc<dyn Disk>) -> Self {
        let sync_state = Mutex::new(SyncState::Active(Arc::clone(disk)));
        let files = Arc::new(LeasedFiles { last_positions: Mutex::default(), sync_state });
        Self { id: journal.add_lease(&files), journal, disk: Arc::clone(disk), files }
    }

    fn format_marker_name(&self) -> String {
        Marker { journal_id: self.journal.id, lease_id: self.id }.to_file_name()
    }

    pub(super) fn create_marker(&self) -> io::Result<()> {
        self.disk.allocate_file(&self.format_marker_name(), 0)?;
        self.disk.sync_directory()
    }

    pub(super) fn is_journal_closed(&self) -> bool {
        self.journal.is_closed()
    }

    /// Returns whether a recovery might write to the file `name`.
    pub(super) fn has_entries(&self, name: &str) -> bool {
        let last_position = lock_mutex(&self.files.last_positions).get(name).copied();
        last_position.is_some_and(|position| position >= self.journal.get_first_position())
    }

    /// Makes a write durable in the journal, and readable in its file. Returns false if the journal has not taken it.
    pub(super) fn write_blocks(
        &self,
        name: &str,
        first_block: u64,
        blocks: &[Block],
    ) -> io::Result<bool> {
        let entry = Entry::encode(self.id, name, first_block, blocks);
        let mut last_positions = lock_mutex(&self.files.last_positions);
        let Some((position, is_durable)) = self.journal.append_entry(self.id, &entry) else {
            return Ok(false);
        };
        last_positions.insert(name.to_owned(), position);
        if is_durable {
            self.disk.write_unsynced_blocks(name, first_block, blocks)?;
        }
        Ok(is_durable)
    }

    /// Syncs the files and deletes the marker, which voids the entries. After an error, the journal is closed and kept.
    pub(super) fn end_lease(&self) -> io::Result<()> {
        let result = self.files.sync_files(self.journal.get_first_position());
        // The journal must not keep the directory locked.
        *lock_mutex(&self.files.sync_state) = match &result {
            Ok(()) => SyncState::Ended,
            Err(error) => SyncState::Failed(error.to_string()),
        };
        result
            .and_then(|()| delete_if_present(&*self.disk, &self.format_marker_name()))
            .inspect(|()| self.journal.remove_lease(self.id))
            .inspect_err(|error| self.journal.close_after_error(error))
    }
}
