//! The history workers of a replica.

use std::sync::Arc;

use vsrlog_core::history_store::{HistoryCommand, TieredStore};
use vsrlog_core::types::ReplicaId;
use vsrlog_storage::Storage;

use super::host::Input;
use super::{BootFailure, Cluster};

impl Cluster {
    pub(super) fn open_tiers(&self, storage: &Storage) -> Result<Arc<TieredStore>, BootFailure> {
        let tiers = TieredStore::open(storage.chunks.clone(), storage.segments.clone(), None);
        tiers.map(Arc::new).map_err(|_| BootFailure::DeviceError)
    }

    pub(super) fn run_history_step(&mut self, replica: ReplicaId, command: Box<HistoryCommand>) {
        let worker = &mut self.get_process(replica).workers.history_workers[command.lane as usize];
        let event = worker.handle_command(&command, &mut drop);
        self.push_input(replica, Input::History(Box::new(event)));
    }
}
