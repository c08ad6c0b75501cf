//! What the recorder and the faults share: the channel to the checker's thread, and the end of a run.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use tokio::sync::{RwLock, mpsc, watch};

use crate::checker::{Checker, Limits, Report};
use crate::evidence::Evidence;
use crate::history::Event;
use crate::{get_unix_time, print_event};

/// A checker that falls this far behind slows the load down.
const MAX_QUEUED_EVENT_COUNT: usize = 1 << 16;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const TRANSFER_COUNT_METRIC: &str = "transfers executed";

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct RunOptions {
    /// The seed of the load and the faults, whose timing still varies [default: from the clock]
    #[arg(long)]
    seed: Option<u64>,
    /// How long a replica, a membership change or a consumer may take to catch up
    #[arg(long, default_value_t = 300)]
    recovery_timeout_s: u64,
    #[command(flatten)]
    limits: Limits,
}

pub(crate) struct Run {
    seed: u64,
    recovery_timeout: Duration,
    /// `None` ends the checker's thread.
    events: mpsc::Sender<Option<Event>>,
    is_aborted: watch::Sender<bool>,
    occurrence_counts: Mutex<BTreeMap<String, u64>>,
    checker_thread: Mutex<Option<JoinHandle<Report>>>,
    pub(crate) evidence: Evidence,
    /// How old the ids of a new batch may be.
    pub(crate) max_id_delay_ms: AtomicU64,
    /// No write starts while this is locked for writing.
    pub(crate) writer_gate: RwLock<()>,
    /// The longest gap despite a quorum that the checker has seen since this was reset.
    pub(crate) longest_gap_ms: Arc<AtomicU64>,
}

impl Run {
    pub(crate) fn start_checker(
        options: &RunOptions,
        account_count: u32,
        id_budget: u64,
    ) -> Arc<Self> {
        let seed = options.seed.unwrap_or_else(|| get_unix_time().as_nanos() as u64);
        print_event(format_args!("the seed is {seed}"));
        let (events, receiver) = mpsc::channel(MAX_QUEUED_EVENT_COUNT);
        let is_aborted = watch::Sender::new(false);
        let checker = Checker::new(account_count, id_budget, options.limits);
        let abort_sender = is_aborted.clone();
        let longest_gap_ms = Arc::new(AtomicU64::new(0));
        let gap_ms = Arc::clone(&longest_gap_ms);
        let thread =
            std::thread::spawn(move || check_events(checker, receiver, &abort_sender, &gap_ms));
        Arc::new(Self {
            seed,
            recovery_timeout: Duration::from_secs(options.recovery_timeout_s),
            events,
            is_aborted,
            occurrence_counts: Mutex::default(),
            checker_thread: Mutex::new(Some(thread)),
            evidence: Evidence::default(),
            max_id_delay_ms: AtomicU64::new(0),
            writer_gate: RwLock::new(()),
            longest_gap_ms,
        })
    }

    pub(crate) fn get_seed(&self) -> u64 {
        self.seed
    }

    pub(crate) fn get_recovery_timeout(&self) -> Duration {
        self.recovery_timeout
    }

    pub(crate) async fn send_event(&self, event: Event) {
        if self.events.send(Some(event)).await.is_err() {
            self.abort_run();
        }
    }

    /// Reports that `condition` did not become true, and returns the error that ends the run.
    pub(crate) async fn report_timeout(&self, condition: &str) -> anyhow::Error {
        self.send_event(Event::RecoveryTimeout { condition: condition.to_owned() }).await;
        anyhow!("timed out after {:?} waiting until {condition}", self.recovery_timeout)
    }

    /// Adds 1 to the figure `name` of the report.
    pub(crate) fn count_occurrence(&self, name: String) {
        *self.occurrence_counts.lock().unwrap().entry(name).or_default() += 1;
    }

    pub(crate) fn abort_run(&self) {
        self.is_aborted.send_replace(true);
    }

    pub(crate) fn is_aborted(&self) -> bool {
        *self.is_aborted.borrow()
    }

    /// Runs `work`, unless a violation or an error elsewhere ends the run first.
    pub(crate) async fn run_until_aborted<T>(
        &self,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut receiver = self.is_aborted.subscribe();
        tokio::select! {
            result = work => result.inspect_err(|_| self.abort_run()),
            _ = receiver.wait_for(|is_aborted| *is_aborted) => bail!("the run was aborted"),
        }
    }

    /// Prints the report, and fails unless the load completed and no check is violated.
    pub(crate) fn print_verdict(&self, load_duration: Result<Duration>) -> Result<()> {
        // A closed channel means that the thread has panicked, which `join` reports.
        let _ = self.events.blocking_send(None);
        let thread = self.checker_thread.lock().unwrap().take().expect("a run has one verdict");
        let mut report = thread.join().map_err(|_| anyhow!("the checker panicked"))?;
        for (name, count) in self.occurrence_counts.lock().unwrap().iter() {
            report.add_count(name, *count);
        }
        if let Ok(duration) = &load_duration {
            let rate = report.get_metric(TRANSFER_COUNT_METRIC) as f64 / duration.as_secs_f64();
            report.add_count("transfers executed per second", rate as u64);
            report.add_count("seconds of load", duration.as_secs());
        }
        print!("{report}");
        for path in self.evidence.write_excerpts(&report.gaps)? {
            println!("the logs of a gap despite a quorum are in {}", path.display());
        }
        let violated_checks = report.list_violated_checks();
        if !violated_checks.is_empty() {
            bail!("the run with seed {} violated {violated_checks:?}", self.seed);
        }
        load_duration?;
        println!("passed");
        Ok(())
    }
}

fn check_events(
    mut checker: Checker,
    mut events: mpsc::Receiver<Option<Event>>,
    is_aborted: &watch::Sender<bool>,
    longest_gap_ms: &AtomicU64,
) -> Report {
    let mut progress_time = Instant::now();
    while let Some(Some(event)) = events.blocking_recv() {
        let is_barrier = matches!(event, Event::Barrier { .. });
        checker.handle_event(event);
        longest_gap_ms.fetch_max(checker.get_current_gap().as_millis() as u64, Ordering::Relaxed);
        if checker.get_report().has_fatal_violation() {
            is_aborted.send_replace(true);
        }
        if is_barrier && progress_time.elapsed() > PROGRESS_INTERVAL {
            let count = checker.get_report().get_metric(TRANSFER_COUNT_METRIC);
            print_event(format_args!("checked {count} transfers"));
            progress_time = Instant::now();
        }
    }
    checker.into_report()
}
