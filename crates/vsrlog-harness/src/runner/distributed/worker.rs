//! A worker's run: it joins, connects its clients, sends its share of the load, and hands over its records.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::{oneshot, watch};
use tokio::time::sleep;
use vsrlog::Client;

use super::clock::ClockSamples;
use super::{
    Admission, Hello, MAX_CONTROL_MESSAGE_BYTES, PEER_TIMEOUT, PollReply, Stage, WorkerMessage,
    WorkerResults, receive_message, send_message,
};
use crate::driver::Driver;
use crate::load::{OpenLoop, Recorder, TimeBase, prefault_heap};
use crate::runner::{Run, RunOptions, create_control_runtime, existing};
use crate::scenario::Scenario;

/// Far below the time by which the coordinator announces the start in advance.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Sends a share of the load of `scenario` for the coordinator at `address`, and returns when that has
/// ended its run. Only the coordinator knows whether the run passed.
pub fn run_worker<D: Driver>(
    address: &str,
    scenario: &Scenario,
    options: &RunOptions,
    create_driver: fn(Client) -> D,
) -> anyhow::Result<()> {
    let scenario = options.scale.apply_to(scenario)?;
    let path = options.config.as_ref().context("--join needs --config")?;
    let config = existing::load_config(path, &scenario)?;
    let mut run = Run::new(scenario, options, config, None, create_driver, Default::default())?;
    let runtime = create_control_runtime()?;
    let result = runtime.block_on(run.run_share(address));
    runtime.shutdown_background();
    result.with_context(|| format!("the run with the coordinator at {address} failed"))
}

async fn connect_to_coordinator(address: &str) -> anyhow::Result<TcpStream> {
    let deadline = Instant::now() + PEER_TIMEOUT;
    loop {
        match TcpStream::connect(address).await {
            Err(error) if error.kind() == std::io::ErrorKind::ConnectionRefused => {
                anyhow::ensure!(Instant::now() < deadline, "nothing listened for {PEER_TIMEOUT:?}");
                sleep(CONNECT_RETRY_INTERVAL).await;
            }
            result => return Ok(result?),
        }
    }
}

/// The connection to the coordinator while it is polled.
struct Poller {
    stream: TcpStream,
    clock_origin: Instant,
    samples: ClockSamples,
}

/// The stage of the run, and the local time of scenario time 0 once that is known.
type Progress = (Stage, Option<Instant>);

impl Poller {
    /// Polls until `stop` is closed.
    async fn poll_stages(
        mut self,
        has_connected_clients: Arc<AtomicBool>,
        progress: watch::Sender<Progress>,
        mut stop: oneshot::Receiver<Infallible>,
    ) -> anyhow::Result<Self> {
        let read_clock = || self.clock_origin.elapsed().as_nanos() as u64;
        while tokio::time::timeout(POLL_INTERVAL, &mut stop).await.is_err() {
            let has_connected_clients = has_connected_clients.load(Relaxed);
            let sent_ns = read_clock();
            send_message(&mut self.stream, &WorkerMessage::Poll { has_connected_clients }).await?;
            let PollReply { time_ns, stage } =
                receive_message(&mut self.stream, MAX_CONTROL_MESSAGE_BYTES).await?;
            let received_ns = read_clock();
            self.samples.add_sample(sent_ns, time_ns, received_ns);
            let [earliest_ns, latest_ns] = self.samples.convert_time(received_ns);
            let origin = match stage {
                Stage::Offering { origin_ns, .. } => Some(
                    self.clock_origin + Duration::from_nanos(received_ns + origin_ns)
                        - Duration::from_nanos(earliest_ns.midpoint(latest_ns)),
                ),
                _ => None,
            };
            progress.send_replace((stage, origin));
        }
        Ok(self)
    }
}

impl<D: Driver> Run<D> {
    async fn run_share(&mut self, address: &str) -> anyhow::Result<()> {
        self.progress.print_line(&format!("joining the coordinator at {address}"));
        let mut stream = connect_to_coordinator(address).await?;
        stream.set_nodelay(true)?;
        send_message(&mut stream, &Hello::new(&self.config, &self.scenario)).await?;
        let admission: Admission = receive_message(&mut stream, MAX_CONTROL_MESSAGE_BYTES).await?;
        self.share = admission.map_err(|reason| anyhow!("refused: {reason}"))?;
        anyhow::ensure!(
            (1..self.share.count.min(self.scenario.load.clients)).contains(&self.share.index),
            "the coordinator assigned the invalid {:?}",
            self.share
        );

        let recorder = Recorder::start_thread(self.scenario.load.clients);
        let poller =
            Poller { stream, clock_origin: recorder.get_origin(), samples: Default::default() };
        let (stage_sender, stages) = watch::channel((Stage::LoadingAccounts, None));
        let (has_connected_clients, (stop_sender, stop)) = (Arc::default(), oneshot::channel());
        // This sender stays, so that a failure of the polling is reported with its own error.
        let stage_copy = stage_sender.clone();
        let mut polling =
            tokio::spawn(poller.poll_stages(Arc::clone(&has_connected_clients), stage_copy, stop));
        let (_load, mut results) = tokio::select! {
            biased;
            result = &mut polling => {
                result?.context("the coordinator has ended the run")?;
                unreachable!("polling stops only below");
            }
            result = self.send_share(recorder, stages, &has_connected_clients) => result?,
        };
        drop(stop_sender);
        let Poller { mut stream, samples, .. } = polling.await??;

        for history in &mut results.recording.histories {
            history.convert_times(|time_ns| samples.convert_time(time_ns));
        }
        let request_count = results.recording.timings.len();
        self.progress.print_line(&format!("sending the records of {request_count} requests"));
        send_message(&mut stream, &WorkerMessage::Results(results)).await?;
        // The clients stay until the coordinator closes, because closing them appends to the log.
        anyhow::ensure!(stream.read(&mut [0]).await? == 0, "the coordinator sent surplus bytes");
        self.progress.print_line("the run has ended; the coordinator has the report");
        Ok(())
    }

    /// Returns when every request of this process has completed.
    async fn send_share(
        &self,
        recorder: Recorder,
        mut stages: watch::Receiver<Progress>,
        has_connected_clients: &AtomicBool,
    ) -> anyhow::Result<(Arc<OpenLoop<D>>, Box<WorkerResults>)> {
        let phase = self.scenario.list_phases()[0];
        stages.wait_for(|(stage, _)| *stage != Stage::LoadingAccounts).await?;
        let (clients, groups) = match self.scenario.groups {
            Some(_) => self.open_groups(&recorder).await?,
            None => (
                self.connect_clients(&self.create_connectors()?, &recorder, phase).await?,
                Vec::new(),
            ),
        };
        prefault_heap(&self.scenario);
        has_connected_clients.store(true, Relaxed);
        let (Stage::Offering { unix_origin, .. }, Some(origin)) =
            *stages.wait_for(|(_, origin)| origin.is_some()).await?
        else {
            unreachable!("only this stage has an origin");
        };
        let time_base = TimeBase::from_unix_origin(unix_origin);
        let load = self.create_load(clients, phase, time_base, origin);
        let (number, count) = (self.share.index + 1, self.share.count);
        self.progress.print_line(&format!("offering share {number} of {count}"));
        let processors = self.send_load(&load, &recorder).await?;
        let mut recording = recorder.finish_recording();
        let verdict = self.verify_groups(groups, &mut recording).await;
        Ok((load, Box::new(WorkerResults { recording, processors, verdict })))
    }
}
