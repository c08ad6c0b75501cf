//! State machines whose state is in an embedded key-value store. `docs/embedded-store.md` has an example.

mod catch_up;
mod offline_chunks;
mod page_socket;
#[cfg(feature = "redb")]
mod redb_header;
#[cfg(feature = "redb")]
mod redb_store;
mod spill_file;

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use vsrlog_checkpoint::checkpoint::{ChunkStore, ExternalChunkStore};
pub use vsrlog_store::{
    Entries, Key, KeyValueStore, MemoryStore, StoreSnapshot, Stored, StoredStateMachine, Table,
    Transaction,
};

pub(crate) use self::catch_up::CatchUp;
pub(crate) use self::offline_chunks::{OfflineChunks, catch_store_panic};
pub(crate) use self::page_socket::PageClient;
use self::page_socket::{DamageHandler, PageServer};
#[cfg(feature = "redb")]
pub use self::redb_store::RedbStore;
use crate::permissions::{GROUP_MODE, OTHER_USERS_MODE, restrict_directory};

const DIRECTORY_NAME: &str = "store";

/// Returns `chunks` with the embedded store of `data_directory`. Only a [`Stored`] state machine creates or opens that.
/// `handle_damage` is called if a backup reads a damaged page.
pub(crate) fn add_embedded_store(
    chunks: Arc<dyn ChunkStore>,
    data_directory: &Path,
    catch_up: Arc<CatchUp>,
    handle_damage: DamageHandler,
) -> Arc<dyn ChunkStore> {
    let directory = data_directory.join(DIRECTORY_NAME);
    let page_server = OnceLock::new();
    let chunks = ExternalChunkStore::new(chunks, move |open_store, sources| {
        let open_directory = || {
            fs::create_dir_all(&directory)?;
            // The store chooses the modes of its files, and release 0.2.0 left the directory open to all users.
            restrict_directory(&directory, GROUP_MODE | OTHER_USERS_MODE)?;
            let store = open_store(&directory)?;
            directory.ancestors().take(2).try_for_each(|path| File::open(path)?.sync_all())?;
            match PageServer::start_thread(&directory, sources.clone(), Arc::clone(&handle_damage))
            {
                Ok(server) => drop(page_server.set(server)),
                Err(error) => tracing::warn!(
                    "backups will fail, because no socket can be created in {}: {error}",
                    directory.display()
                ),
            }
            io::Result::Ok(store)
        };
        open_directory().map_err(|error| {
            io::Error::new(error.kind(), format!("cannot open {}: {error}", directory.display()))
        })
    });
    let chunks = chunks.with_task_runner(move |task| catch_up.run_task(task));
    let (page_directory, data_directory) = (data_directory.to_owned(), data_directory.to_owned());
    let chunks = chunks.with_page_files(move || spill_file::create_page_file(&page_directory));
    Arc::new(chunks.with_spill_files(move || spill_file::create_spill_file(&data_directory)))
}
