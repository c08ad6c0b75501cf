//! Drives a cluster through its public clients, and reports every call to the checker.
//!
//! Writers, readers, consumers and a status monitor run concurrently until the load ends. The
//! recorder then waits for every member to recover, and reads the whole ledger and its history from each.

mod barrier;
mod consumer;
mod monitor;
mod reader;
mod writer;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use fernhollow::{AccountControls, AccountResult, AccountUpdate, LedgerClient, LedgerError};
use tokio::task::JoinSet;
use vsrlog::{CallError, ClientError, ClientOptions, Config, Connector, ReplicaId};

use crate::history::{Consumer, Event};
use crate::payments::{create_initial_state, get_payment_indexes};
use crate::run::Run;
use crate::workload::MAX_BATCH_SIZE;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct LoadOptions {
    /// The duration of the load, at most 20 hours
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=72_000))]
    pub(crate) duration_s: u64,
    /// The mean rate of new transfers
    #[arg(long, default_value_t = 150_000, value_parser = clap::value_parser!(u64).range(1_000..))]
    pub(crate) transfers_per_s: u64,
    /// The number of accounts
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u32).range(2..))]
    pub(crate) accounts: u32,
    /// The timeout of the writes that are not meant to time out
    #[arg(long, default_value_t = 30)]
    write_timeout_s: u64,
    /// The timeout of reads
    #[arg(long, default_value_t = 5)]
    read_timeout_s: u64,
    /// Also print each change of a replica's status
    #[arg(long)]
    verbose: bool,
}

/// The state that the tasks share.
struct Recorder {
    run: Arc<Run>,
    options: LoadOptions,
    connector: Connector,
    replicas: Vec<ReplicaId>,
    origin: Instant,
    is_load_stopped: AtomicBool,
    /// The highest op of any reply to a write or a barrier.
    highest_op: AtomicU64,
    /// The op of the last barrier.
    barrier_op: AtomicU64,
    /// The time of the last reply to a write.
    reply_time_ms: AtomicU64,
    /// The last op that [`Consumer::Export`] has returned, once it has ended.
    exported_op: AtomicU64,
    /// A sample of the answered reads of accounts, of all ages.
    past_reads: Mutex<reader::PastReads>,
    calls: Mutex<IncompleteCalls>,
    writes: writer::WriteState,
}

#[derive(Default)]
struct IncompleteCalls {
    next_number: u64,
    numbers: BTreeSet<u64>,
}

/// Holds back barriers from before a call starts until it has been reported.
struct CallGuard {
    recorder: Arc<Recorder>,
    number: u64,
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        self.recorder.calls.lock().unwrap().numbers.remove(&self.number);
    }
}

impl Recorder {
    fn get_time(&self) -> Duration {
        self.origin.elapsed()
    }

    fn is_loading(&self) -> bool {
        !self.is_load_stopped.load(Ordering::SeqCst)
    }

    fn register_call(self: &Arc<Self>) -> CallGuard {
        let mut calls = self.calls.lock().unwrap();
        let number = calls.next_number;
        calls.next_number += 1;
        calls.numbers.insert(number);
        CallGuard { recorder: self.clone(), number }
    }

    /// Waits until every call that has started so far has been reported.
    async fn wait_for_started_calls(&self) {
        let limit = self.calls.lock().unwrap().next_number;
        while self.calls.lock().unwrap().numbers.first().is_some_and(|number| *number < limit) {
            sleep_ms(10).await;
        }
    }

    /// Returns a client with a new session, and with the timeout of reads.
    fn create_client(&self) -> Result<LedgerClient> {
        let timeout = Duration::from_secs(self.options.read_timeout_s);
        Ok(LedgerClient::new(self.connector.connect_in_background()?.with_timeout(timeout)))
    }

    /// Reports `error` if it says that the history is deleted.
    async fn check_for_deletion(&self, error: &LedgerError) {
        if let LedgerError::Client(ClientError::Call(CallError::Trimmed { .. })) = error {
            self.run.send_event(Event::Deletion { call: error.to_string() }).await;
        }
    }

    /// Repeats `attempt` until it has a result, and fails the run after the recovery timeout.
    async fn retry_until<T, F>(&self, condition: &str, mut attempt: impl FnMut() -> F) -> Result<T>
    where
        F: Future<Output = Option<T>>,
    {
        let deadline = Instant::now() + self.run.get_recovery_timeout();
        while Instant::now() < deadline {
            if let Some(value) = attempt().await {
                return Ok(value);
            }
            sleep_ms(50).await;
        }
        Err(self.run.report_timeout(condition).await)
    }
}

async fn sleep_ms(duration_ms: u64) {
    tokio::time::sleep(Duration::from_millis(duration_ms)).await;
}

/// Creates the accounts in a ledger that must be new.
pub(crate) async fn create_accounts(config: &Config, run: &Run, account_count: u32) -> Result<()> {
    let timeout = run.get_recovery_timeout();
    let options = ClientOptions { timeout, connect_timeout: timeout, ..ClientOptions::default() };
    let client = LedgerClient::new(Connector::new(config, options)?.connect().await?);
    let summary = client.get_summary().await?.summary;
    ensure!(
        summary.account_count == 0 && summary.batch_count == 0,
        "the ledger is not new: {summary:?}"
    );
    for first_index in (0..account_count).step_by(MAX_BATCH_SIZE) {
        let indexes = (first_index..account_count).take(MAX_BATCH_SIZE);
        let accounts: Vec<_> =
            indexes.map(|index| create_initial_state(index, account_count).account).collect();
        let reply = client.create_accounts(&accounts).await?;
        let failure = reply.results.iter().find(|result| **result != AccountResult::Ok);
        ensure!(
            failure.is_none(),
            "an account from index {first_index} on has the result {failure:?}"
        );
        let account_count = first_index + accounts.len() as u32;
        run.send_event(Event::AccountCreation { op: reply.op.0, account_count }).await;
    }
    let states =
        get_payment_indexes(account_count).map(|index| create_initial_state(index, account_count));
    for state in states.filter(|state| state.controls.version > 0) {
        let AccountControls { overdraft_limit, flags, .. } = state.controls;
        let update =
            AccountUpdate { id: state.account.id, overdraft_limit, expected_version: 0, flags };
        let results = client.update_accounts(&[update]).await?.results;
        ensure!(results == [AccountResult::Ok], "{update:?} has the results {results:?}");
    }
    Ok(())
}

/// Applies the load until `load_end` completes, and then records the final state. Returns the
/// duration of the load.
pub(crate) async fn record_history(
    config: &Config,
    run: &Arc<Run>,
    options: &LoadOptions,
    load_end: impl Future<Output = ()>,
) -> Result<Duration> {
    let recorder = Arc::new(Recorder {
        run: run.clone(),
        options: options.clone(),
        connector: Connector::new(config, ClientOptions::default())?,
        replicas: config.iter_replica_ids().collect(),
        origin: *run.evidence.origin.get_or_init(Instant::now),
        is_load_stopped: AtomicBool::new(false),
        highest_op: AtomicU64::new(0),
        barrier_op: AtomicU64::new(0),
        reply_time_ms: AtomicU64::new(0),
        exported_op: AtomicU64::new(0),
        past_reads: Mutex::default(),
        calls: Mutex::default(),
        writes: writer::WriteState::new(options),
    });
    let mut rng = Rng::with_seed(run.get_seed());
    let mut load_tasks = JoinSet::new();
    for index in 0..writer::WRITER_COUNT {
        load_tasks.spawn(writer::run_writer(recorder.clone(), index, rng.fork()));
    }
    for replica in recorder.replicas.iter().copied().map(Some).chain([None]) {
        load_tasks.spawn(reader::run_reader(recorder.clone(), replica, rng.fork()));
    }
    load_tasks.spawn(monitor::run_monitor(recorder.clone()));
    load_tasks.spawn(barrier::run_barriers(recorder.clone()));
    let final_op = Arc::new(AtomicU64::new(u64::MAX));
    let mut consumer_tasks = JoinSet::new();
    for consumer in Consumer::ALL {
        consumer_tasks.spawn(consumer::run_consumer(
            recorder.clone(),
            consumer,
            final_op.clone(),
            rng.fork(),
        ));
    }

    // While the load lasts, a task ends only with an error.
    tokio::select! {
        () = load_end => {}
        Some(result) = load_tasks.join_next() => result??,
        Some(result) = consumer_tasks.join_next() => result??,
    }
    let duration = recorder.get_time();
    recorder.is_load_stopped.store(true, Ordering::SeqCst);
    join_tasks(load_tasks).await?;
    recorder.wait_for_started_calls().await;

    let client = recorder.create_client()?;
    let members = monitor::wait_for_recovery(&recorder, client.get_log_client()).await?;
    let last_write_op = writer::submit_last_write(&recorder, &client).await?;
    final_op.store(last_write_op, Ordering::SeqCst);
    for &member in &members {
        reader::read_final_state(&recorder, &client, member).await?;
    }
    barrier::record_barrier(&recorder, &client, Duration::MAX).await?;
    match tokio::time::timeout(run.get_recovery_timeout(), join_tasks(consumer_tasks)).await {
        Ok(result) => result?,
        Err(_) => return Err(run.report_timeout("the consumers reach the last op").await),
    }
    let export = |&member| consumer::record_final_export(recorder.clone(), client.clone(), member);
    join_tasks(members.iter().map(export).collect()).await?;
    let members = members.iter().map(|member| member.0).collect();
    run.send_event(Event::End { members, last_write_op }).await;
    Ok(duration)
}

async fn join_tasks(mut tasks: JoinSet<Result<()>>) -> Result<()> {
    while let Some(result) = tasks.join_next().await {
        result.context("a task of the recorder panicked")??;
    }
    Ok(())
}
