//! The steps of a run before its load: the clients connect, and one of them creates the accounts.

use std::sync::Arc;

use anyhow::Context;
use tokio::task::JoinSet;
use vsrlog::{ClientOptions, Config, Connector};

use super::{REQUEST_TIMEOUT, Run};
use crate::driver::Driver;
use crate::load::{
    BatchDescription, RecordedClient, Recorder, list_preload_batches, submit_batches,
};
use crate::scenario::{FaultKind, MAX_BATCH_SIZE, Phase, ZONE_COUNT};

/// Bounds the concurrent TLS handshakes, whose cost could otherwise delay heartbeats.
const MAX_CONNECTING_CLIENT_COUNT: usize = 16;

/// The clients' window of requests grows only with replies, and a `kill_with_backlog` withholds those.
const BACKLOG_INITIAL_REQUEST_COUNT: usize = 1024;

pub(super) fn create_client_options() -> ClientOptions {
    ClientOptions {
        timeout: REQUEST_TIMEOUT,
        connect_timeout: REQUEST_TIMEOUT,
        socket_count: 1,
        ..ClientOptions::default()
    }
}

pub(super) fn create_connector(config: &Config) -> anyhow::Result<Connector> {
    Ok(Connector::new(config, create_client_options())?)
}

impl<D: Driver> Run<D> {
    /// Returns the configuration of the clients in `zone`.
    pub(super) fn get_client_config(&self, zone: usize) -> &Config {
        self.local.as_ref().map_or(&self.config, |cluster| &cluster.client_configs[zone])
    }

    /// Returns a connector for each client thread and zone. Each opens a socket when first used.
    pub(super) fn create_connectors(&self) -> anyhow::Result<Vec<Vec<Connector>>> {
        let mut options = create_client_options();
        if self.scenario.has_fault(FaultKind::KillWithBacklog) {
            options.limits.initial_request_count = BACKLOG_INITIAL_REQUEST_COUNT;
        }
        let create_for_zone =
            |zone| Ok(Connector::new(self.get_client_config(zone), options.clone())?);
        (0..self.client_threads.count_threads())
            .map(|_| (0..ZONE_COUNT).map(create_for_zone).collect())
            .collect()
    }

    fn create_client(
        &self,
        connectors: &[Vec<Connector>],
        recorder: &Recorder,
        phase: Phase,
        index: usize,
    ) -> anyhow::Result<RecordedClient<D>> {
        let zone = self.scenario.load.get_client_zone(index);
        let local_index = index / self.share.count;
        let connector = &connectors[self.client_threads.get_thread_index(local_index)][zone];
        let _guard = self.client_threads.get_runtime(local_index).enter();
        let history_index = phase.index * (self.scenario.load.clients + 1) + index;
        Ok(recorder
            .wrap_driver(history_index, (self.create_driver)(connector.connect_in_background()?)))
    }

    /// Returns a further client, which in the first phase has created the accounts and the id history.
    pub(super) async fn preload_ledger(
        &self,
        connectors: &[Vec<Connector>],
        recorder: &Recorder,
        phase: Phase,
    ) -> anyhow::Result<RecordedClient<D>> {
        let load = &self.scenario.load;
        let client = self.create_client(connectors, recorder, phase, load.clients)?;
        if phase.index > 0 {
            return Ok(client);
        }
        let history =
            (load.id_history > 0).then(|| format!(" and {} transfer ids", load.id_history));
        let step = format!("loading {} accounts{}", load.accounts, history.unwrap_or_default());
        self.progress.print_line(&step);
        let batch_count = (load.accounts + load.id_history) as f64 / f64::from(MAX_BATCH_SIZE);
        let batches = list_preload_batches(&self.scenario).enumerate().map(|(index, batch)| {
            self.progress.show_status(index as f64 / batch_count, &step);
            batch
        });
        submit_batches(&client, &self.workload, batches)
            .await
            .context("cannot load the accounts")?;
        Ok(client)
    }

    /// Returns the clients of this process, each with a registered session.
    pub(super) async fn connect_clients(
        &self,
        connectors: &[Vec<Connector>],
        recorder: &Recorder,
        phase: Phase,
    ) -> anyhow::Result<Vec<RecordedClient<D>>> {
        let indexes = self.share.list_clients(self.scenario.load.clients);
        self.progress.print_line(&format!("connecting {} clients", indexes.len()));
        let mut tasks = JoinSet::new();
        let mut clients = Vec::new();
        while clients.len() < indexes.len() {
            if let Some(&index) = indexes.get(clients.len() + tasks.len())
                && tasks.len() < MAX_CONNECTING_CLIENT_COUNT
            {
                let client = self.create_client(connectors, recorder, phase, index)?;
                let workload = Arc::clone(&self.workload);
                tasks.spawn(async move {
                    // A session is registered by its first request. This one changes nothing.
                    let batch = BatchDescription::Accounts { first_index: 0, count: 1 };
                    let result = submit_batches(&client, &workload, [batch].into_iter()).await;
                    result
                        .map(|()| (index, client))
                        .with_context(|| format!("cannot connect client {index}"))
                });
            } else if let Some(result) = tasks.join_next().await {
                clients.push(result??);
                self.progress
                    .show_status(clients.len() as f64 / indexes.len() as f64, "connecting");
            }
        }
        clients.sort_by_key(|&(index, _)| index);
        Ok(clients.into_iter().map(|(_, client)| client).collect())
    }
}
