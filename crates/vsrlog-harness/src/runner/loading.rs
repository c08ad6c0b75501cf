//! The step of a run in which the load, the faults and the measurements proceed side by side.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use tokio::sync::watch;
use tokio::time::{sleep, sleep_until, timeout};

use super::cluster::Cluster;
use super::disk_probe::sample_write_latency;
use super::extension::extend_load;
use super::{REQUEST_TIMEOUT, Run, RunOptions};
use crate::driver::Driver;
use crate::emulator::Counters;
use crate::faults::{FaultRecord, Scheduler};
use crate::load::{OpenLoop, RecordedClient, Recorder, TimeBase};
use crate::metrics::Percentiles;
use crate::monitor::{Monitor, POLL_INTERVAL};
use crate::processors::{ProcessorSample, ProcessorUsage};
use crate::report::Report;
use crate::scenario::Phase;

/// How long faults without an end stay active after the load, while requests await replies.
const FAULT_DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
const STATUS_INTERVAL: Duration = Duration::from_millis(500);

/// Waits until `request_count` scheduled requests have completed.
async fn wait_for_replies(recorder: &Recorder, request_count: u64) -> anyhow::Result<()> {
    let wait = async {
        while recorder.get_progress().completed_requests < request_count {
            sleep(POLL_INTERVAL).await;
        }
    };
    (timeout(2 * REQUEST_TIMEOUT, wait).await)
        .map_err(|_| anyhow!("requests did not complete after their {REQUEST_TIMEOUT:?} timeout"))
}

impl<D: Driver> Run<D> {
    pub(super) fn create_load(
        &self,
        clients: Vec<RecordedClient<D>>,
        phase: Phase,
        time_base: TimeBase,
        origin: Instant,
    ) -> Arc<OpenLoop<D>> {
        Arc::new(OpenLoop {
            scenario: Arc::clone(&self.scenario),
            workload: Arc::clone(&self.workload),
            share: self.share,
            clients,
            replica_count: match self.scenario.groups {
                Some(_) => self.scenario.replicas,
                None => self.config.replicas.len(),
            },
            phase,
            time_base,
            origin,
            threads: Arc::clone(&self.client_threads),
        })
    }

    /// Sends `load` without faults, and returns when every request has completed.
    pub(super) async fn send_load(
        &self,
        load: &Arc<OpenLoop<D>>,
        recorder: &Recorder,
    ) -> anyhow::Result<ProcessorUsage> {
        let send_and_drain = async { wait_for_replies(recorder, load.send_requests().await).await };
        let run = async { tokio::try_join!(send_and_drain, self.measure_harness(load)) };
        tokio::select! {
            result = run => result.map(|((), (processors, _))| processors),
            never = self.watch_load(load.origin, recorder, None) => match never {},
        }
    }

    /// Returns when every request has completed and every fault is undone. The duration is that by
    /// which the load was extended through `loader`.
    pub(super) async fn apply_load(
        &self,
        load: &Arc<OpenLoop<D>>,
        loader: &RecordedClient<D>,
        recorder: &Recorder,
        monitor: &Arc<Monitor>,
        report: &mut Report,
    ) -> anyhow::Result<(Vec<FaultRecord>, Duration)> {
        monitor.start_sampling(load.origin);
        let Phase { start, end, .. } = load.phase;
        let warmup_s = self.scenario.get_warmup().saturating_sub(start).as_secs_f64();
        let duration_s = (end - start).as_secs_f64() - warmup_s;
        let rate = self.scenario.load.transfers_per_s;
        self.progress.print_line(&format!(
            "offering {rate} transfers/s: {warmup_s:.1} s of warm-up, then {duration_s:.1} s"
        ));
        let (end_faults, is_over) = watch::channel(false);
        let progress = Arc::clone(&self.progress);
        let occurrences = self.scenario.iter_occurrences(load.phase);
        let unfinished_count = occurrences.filter(|(fault, _)| fault.has_end()).count();
        let unfinished_count = Arc::new(AtomicUsize::new(unfinished_count));
        let scheduler = self.local.as_ref().map(|cluster| Scheduler {
            scenario: Arc::clone(&self.scenario),
            phase: load.phase,
            injector: Arc::clone(&cluster.injector),
            processes: Arc::clone(&cluster.processes),
            monitor: Arc::clone(monitor),
            data_directories: cluster.list_data_directories(),
            backup_directory: cluster.backup_directory.clone(),
            backup_lock: Default::default(),
            operator_config: self.config.to_operator_config(),
            origin: load.origin,
            is_over,
            unfinished_count: Arc::clone(&unfinished_count),
            waits_for_trimming: self.options.wait_for_trimming,
            kill_lock: Default::default(),
            announce: Box::new(move |text| progress.print_line(&text)),
        });
        let run_faults = async {
            let Some(scheduler) = scheduler else { return Ok(Vec::new()) };
            scheduler.run_faults().await
        };
        let send_and_drain = async {
            let earlier_count = recorder.get_progress().completed_requests;
            let request_count = earlier_count + load.send_requests().await;
            let extension_start = Instant::now();
            let find_condition = || self.find_unmet_condition(&unfinished_count, monitor);
            extend_load(loader, &self.workload, monitor, find_condition).await?;
            let extension = extension_start.elapsed();
            let _ = timeout(FAULT_DRAIN_TIMEOUT, wait_for_replies(recorder, request_count)).await;
            end_faults.send_replace(true);
            wait_for_replies(recorder, request_count).await.map(|()| extension)
        };
        let measure = async {
            ((report.processors, report.emulator), report.disk_probe) =
                tokio::try_join!(self.measure_harness(load), self.probe_disk(load))?;
            Ok(())
        };
        let run = async { tokio::try_join!(run_faults, measure, send_and_drain) };
        tokio::select! {
            result = run => result.map(|(faults, (), extension)| (faults, extension)),
            never = self.watch_load(load.origin, recorder, Some(monitor)) => match never {},
        }
    }

    /// Returns what the options require before the load may end, if that does not hold yet.
    fn find_unmet_condition(
        &self,
        unfinished_fault_count: &AtomicUsize,
        monitor: &Monitor,
    ) -> Option<&'static str> {
        let RunOptions { complete_faults, wait_for_trimming, .. } = self.options;
        let has_unfinished_faults = unfinished_fault_count.load(Ordering::Relaxed) > 0;
        if (complete_faults || wait_for_trimming) && has_unfinished_faults {
            return Some("the end of the faults");
        }
        let replicas = self.local.as_ref()?.processes.list_running_replicas();
        if wait_for_trimming && !monitor.have_trimmed_after(&replicas, 0) {
            return Some("trimmed logs");
        }
        let has_freed_history = |&replica: &usize| {
            let history = monitor.get_latest(replica).and_then(|status| status.history);
            history.is_some_and(|status| {
                status.local_bytes + status.missing_bytes < status.total_bytes
            })
        };
        let needs_archive = wait_for_trimming && self.scenario.archive.is_some();
        (needs_archive && !replicas.iter().all(has_freed_history))
            .then_some("history that only the archive has")
    }

    /// Returns the latency of the local replicas' disk during the measured time, if the run has `--stages`.
    async fn probe_disk(&self, load: &OpenLoop<D>) -> anyhow::Result<Option<Percentiles>> {
        let Some(cluster) = self.local.as_ref().filter(|_| self.options.stages) else {
            return Ok(None);
        };
        let start_time = load.origin + self.scenario.get_warmup().max(load.phase.start);
        sample_write_latency(cluster.get_directory(), start_time, load.origin + load.phase.end)
            .await
            .context("cannot probe the disk for --stages")
            .map(Some)
    }

    /// Returns the use of processors and the emulator's counters during the measured time.
    async fn measure_harness(
        &self,
        load: &OpenLoop<D>,
    ) -> anyhow::Result<(ProcessorUsage, Counters)> {
        let sample_at = async |offset: Duration| {
            sleep_until((load.origin + offset).into()).await;
            let (replica_times, counters) = match &self.local {
                Some(cluster) => (
                    cluster.processes.list_processor_times(),
                    cluster.injector.take_emulator_counters()?,
                ),
                None => (Vec::new(), Counters::default()),
            };
            anyhow::Ok((ProcessorSample::read_counters(replica_times), counters))
        };
        let (start, _) = sample_at(self.scenario.get_warmup().max(load.phase.start)).await?;
        let (end, counters) = sample_at(load.phase.end).await?;
        Ok((end.compute_usage_since(&start, counters.used_cores), counters))
    }

    /// Shows the progress of the load, and samples the disk usage.
    async fn watch_load(
        &self,
        origin: Instant,
        recorder: &Recorder,
        monitor: Option<&Monitor>,
    ) -> std::convert::Infallible {
        let mut previous = (Instant::now(), recorder.get_progress().acknowledged_transfers);
        loop {
            sleep(STATUS_INTERVAL).await;
            self.local.as_ref().map(Cluster::update_peak_sizes);
            let counts = recorder.get_progress();
            let rate = (counts.acknowledged_transfers - previous.1) as f64
                / previous.0.elapsed().as_secs_f64();
            previous = (Instant::now(), counts.acknowledged_transfers);
            let waiting_count = counts.submitted_requests - counts.completed_requests;
            let primary = match monitor.map(Monitor::find_primary) {
                Some(Some(index)) => format!(", primary {index}"),
                Some(None) => ", primary none".to_owned(),
                None => String::new(),
            };
            let scope = if self.share.count > 1 { "in this process: " } else { "" };
            self.progress.show_status(
                origin.elapsed().div_duration_f64(self.scenario.get_load_duration()).min(1.0),
                &format!("{scope}{rate:.0} transfers/s, {waiting_count} requests waiting{primary}"),
            );
        }
    }
}
