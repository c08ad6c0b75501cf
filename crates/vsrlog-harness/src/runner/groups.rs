//! A run on the ledgers of a deployment that someone else runs.
//!
//! Each process takes every `share.count`th group with all of its clients. It creates those groups, sends their part of
//! the one schedule, and verifies each like an existing cluster. The coordinator merges the timings and the verdicts.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use vsrlog::{Client, DeploymentClient, GroupOptions};
use vsrlog_format::quorum::MAX_REPLICA_COUNT;

use super::clients::create_client_options;
use super::verification::{Verification, read_final_states};
use super::{Run, RunOptions, existing, metrics};
use crate::driver::Driver;
use crate::load::{
    BatchDescription, RecordedClient, Recorder, Recording, TimeBase, list_preload_batches,
    prefault_heap, submit_batches,
};
use crate::metrics::DurationHistogram;
use crate::monitor::Monitor;
use crate::records::{ClientHistory, ReplicaState};
use crate::report::{Coverage, GroupRow, Report};
use crate::scenario::Scenario;

const MAX_OPENING_COUNT: usize = 64;
/// The number of groups whose final states are read at a time.
const MAX_READING_COUNT: usize = 16;
const STATUS_INTERVAL: Duration = Duration::from_millis(100);
/// A report names at most this many failed groups for each process.
const MAX_FAILURE_COUNT: usize = 10;

/// A group of this process.
pub(super) struct OpenGroup {
    index: usize,
    name: String,
    /// The first of its clients.
    client: Client,
}

/// The result of verifying some groups.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct GroupVerdict {
    verified_count: usize,
    coverage: Coverage,
    failures: Vec<String>,
    rows: Vec<GroupRow>,
}

impl GroupVerdict {
    pub(super) fn merge_verdict(&mut self, other: Self) {
        self.verified_count += other.verified_count;
        self.coverage += other.coverage;
        self.failures.extend(other.failures);
        self.rows.extend(other.rows);
    }
}

/// Fails if `scenario` has groups and cannot run with `options`.
pub(super) fn check_options(scenario: &Scenario, options: &RunOptions) -> anyhow::Result<()> {
    let Some(groups) = &scenario.groups else { return Ok(()) };
    ensure!(options.config.is_some(), "a scenario with `[groups]` needs --config of a deployment");
    ensure!(
        !options.stages && !options.verify_history,
        "--stages and --verify-history cannot be combined with `[groups]`"
    );
    let (group_count, process_count) = (groups.count, options.processes.unwrap_or(1));
    ensure!(
        group_count.is_multiple_of(process_count.into()),
        "--processes is {process_count}, but must divide the scenario's {group_count} groups"
    );
    Ok(())
}

fn create_row(name: &str, histories: &[ClientHistory<BatchDescription>]) -> GroupRow {
    let mut latencies = DurationHistogram::default();
    for history in histories {
        for (index, write) in history.writes.iter().enumerate() {
            if let BatchDescription::Transfers { .. } = write.description
                && let Some((reply, _)) = history.get_reply(index)
            {
                latencies.record(Duration::from_nanos(reply.replied_at_ns - write.sent_at_ns), 1);
            }
        }
    }
    GroupRow { name: name.to_owned(), latency: latencies.get_percentiles() }
}

impl<D: Driver> Run<D> {
    /// Fills in as much of `report` as it can before an error.
    pub(super) async fn run_on_groups(&self, report: &mut Report) -> anyhow::Result<()> {
        let recorder = Recorder::start_thread(self.scenario.load.clients);
        let mut coordinator = self.start_coordinator(&recorder).await?;
        coordinator.iter().for_each(|coordinator| coordinator.announce_accounts());
        let (clients, groups) = self.open_groups(&recorder).await?;
        if let Some(coordinator) = &mut coordinator {
            coordinator.wait_for_clients().await?;
        }
        prefault_heap(&self.scenario);
        let (phase, mut time_base) = (self.scenario.list_phases()[0], TimeBase::default());
        let origin = time_base.start_phase(phase);
        if let Some(coordinator) = &coordinator {
            coordinator.announce_start(origin, time_base.to_unix_time(Duration::ZERO));
        }
        let (rate, group_count) =
            (self.scenario.load.transfers_per_s, self.scenario.count_groups());
        self.progress.print_line(&format!("offering {rate} transfers/s to {group_count} groups"));
        let load = self.create_load(clients, phase, time_base, origin);
        report.processors = self.send_load(&load, &recorder).await?;

        let mut recording = recorder.finish_recording();
        let mut verdict = self.verify_groups(groups, &mut recording).await;
        if let Some(coordinator) = &mut coordinator {
            self.progress.print_line("collecting the results of the other processes");
            let (usages, other_verdict) = coordinator.collect_results(&mut recording).await?;
            report.worker_processors = usages;
            verdict.merge_verdict(other_verdict);
        }
        report.generator_lateness = recording.lateness.get_percentiles();
        metrics::fill_report(report, &self.scenario, recording.timings, &[], &[], Duration::ZERO);
        if let Some(error) = recording.first_error {
            let count = report.metrics.failed_requests;
            report.failures.push(format!("{count} requests got no reply; the first: {error}"));
        }
        report.failures.extend(verdict.failures);
        report.groups = verdict.rows;
        report.groups.sort_by(|a, b| b.latency.p99_ms.total_cmp(&a.latency.p99_ms));
        let verified_count = verdict.verified_count;
        ensure!(
            verified_count == group_count,
            "{verified_count} of {group_count} groups are verified"
        );
        (report.verified, report.coverage) = (true, Some(verdict.coverage));
        Ok(())
    }

    /// Creates and loads the groups of this process, and returns them with their clients, in the order of the indexes.
    pub(super) async fn open_groups(
        &self,
        recorder: &Recorder,
    ) -> anyhow::Result<(Vec<RecordedClient<D>>, Vec<OpenGroup>)> {
        let table = self.scenario.groups.as_ref().context("the scenario has no `[groups]`")?;
        let deployments: Vec<_> = (0..self.client_threads.count_threads())
            .map(|_| DeploymentClient::new(&self.config, create_client_options()))
            .collect::<Result<_, _>>()?;
        let indexes = self.share.list_clients(self.scenario.load.clients);
        let (first_indexes, other_indexes) = indexes.split_at(table.count / self.share.count);
        let (group_count, account_count) = (first_indexes.len(), self.scenario.load.accounts);
        self.progress.print_line(&format!(
            "creating {group_count} groups with {account_count} accounts each"
        ));
        let open_client = async |&index: &usize| {
            let name = table.format_name(index % table.count);
            let result = self.open_client(&deployments, recorder, index, &name).await;
            let (recorded, client) =
                result.with_context(|| format!("cannot prepare group {name}"))?;
            anyhow::Ok((recorded, OpenGroup { index, name, client }))
        };
        let open_clients = async |indexes: &[usize]| {
            let results =
                stream::iter(indexes).map(open_client).buffer_unordered(MAX_OPENING_COUNT);
            let mut pairs: Vec<_> = results.try_collect().await?;
            pairs.sort_by_key(|(_, group)| group.index);
            anyhow::Ok(pairs.into_iter())
        };
        let (mut clients, groups): (Vec<_>, _) = open_clients(first_indexes).await?.unzip();
        clients.extend(open_clients(other_indexes).await?.map(|(client, _)| client));
        Ok((clients, groups))
    }

    /// Returns the client with `index` once it has a session. The first client of a group creates it and its accounts.
    async fn open_client(
        &self,
        deployments: &[DeploymentClient],
        recorder: &Recorder,
        index: usize,
        name: &str,
    ) -> anyhow::Result<(RecordedClient<D>, Client)> {
        let (is_first, local_index) =
            (index < self.scenario.count_groups(), index / self.share.count);
        let deployment = deployments[self.client_threads.get_thread_index(local_index)].clone();
        let (name, options) =
            (name.to_owned(), GroupOptions { replica_count: self.scenario.replicas });
        let open_group = async move {
            if is_first {
                deployment.create_named_group(&name, D::get_state_machine_name(), options).await?;
            }
            deployment.open_group(&name).await
        };
        let client = self.client_threads.get_runtime(local_index).spawn(open_group).await??;
        let driver = (self.create_driver)(client.clone());
        if is_first {
            existing::check_ledger_is_empty(&driver, client.find_serving_status().await?.id)
                .await?;
        }
        let recorded = recorder.wrap_driver(index, driver);
        let batches = match is_first {
            true => list_preload_batches(&self.scenario).collect(),
            false => vec![BatchDescription::Accounts { first_index: 0, count: 1 }],
        };
        submit_batches(&recorded, &self.workload, batches.into_iter()).await?;
        Ok((recorded, client))
    }

    /// Verifies each of `groups`, and takes their histories out of `recording`.
    pub(super) async fn verify_groups(
        &self,
        groups: Vec<OpenGroup>,
        recording: &mut Recording,
    ) -> GroupVerdict {
        if !groups.is_empty() {
            self.progress.print_line(&format!("verifying every answer of {} groups", groups.len()));
        }
        let mut rows = Vec::new();
        let inputs = groups.into_iter().map(|group| {
            let histories = recording.histories[group.index..].iter_mut();
            let histories = histories.step_by(self.scenario.count_groups()).map(std::mem::take);
            let histories: Vec<_> = histories.collect();
            rows.push(create_row(&group.name, &histories));
            (group, histories)
        });
        let inputs: Vec<_> = inputs.collect();
        // The verifier uses several threads.
        let verifier_lock = tokio::sync::Mutex::new(());
        let verify_group = async |(group, histories): (OpenGroup, Vec<_>)| {
            let verify = async {
                let states = self.read_group_states(&group.client, &histories).await?;
                let verification = Verification {
                    workload: Arc::clone(&self.workload),
                    histories,
                    states,
                    faults: Vec::new(),
                    data_directories: Vec::new(),
                    local_budget_mib: None,
                    progress: Arc::clone(&self.progress),
                };
                let _guard = verifier_lock.lock().await;
                tokio::task::spawn_blocking(|| verification.verify_answers()).await?
            };
            verify.await.map_err(|error| format!("group {}: {error:#}", group.name))
        };
        let mut results =
            stream::iter(inputs).map(verify_group).buffer_unordered(MAX_READING_COUNT);
        let mut verdict = GroupVerdict { rows, ..GroupVerdict::default() };
        while let Some(result) = results.next().await {
            match result {
                Ok(verified) => {
                    verdict.verified_count += 1;
                    verdict.coverage += verified.coverage;
                }
                Err(failure) => verdict.failures.push(failure),
            }
        }
        verdict.failures.truncate(MAX_FAILURE_COUNT);
        verdict
    }

    /// Returns the state of each member. It starts again if a read fails while the group moves.
    async fn read_group_states(
        &self,
        client: &Client,
        histories: &[ClientHistory<BatchDescription>],
    ) -> anyhow::Result<Vec<ReplicaState>> {
        let (monitor, _tasks) = Monitor::start_polling(client, MAX_REPLICA_COUNT, STATUS_INTERVAL);
        let driver = (self.create_driver)(client.clone());
        loop {
            let epoch = client.get_membership().await?.get_epoch();
            match read_final_states(&monitor, &driver, &self.workload, histories).await {
                Err(_) if client.get_membership().await?.get_epoch() != epoch => {}
                result => return result,
            }
        }
    }
}
