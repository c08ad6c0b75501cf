//! The coordinator's end: admits the workers, publishes the stage of the run, and collects results.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use vsrlog::Config;

use super::{
    Admission, Hello, MAX_CONTROL_MESSAGE_BYTES, PEER_TIMEOUT, PollReply, Stage, WorkerMessage,
    WorkerResults, receive_message, send_message,
};
use crate::load::{Recording, Share};
use crate::processors::ProcessorUsage;
use crate::runner::groups::GroupVerdict;
use crate::runner::progress::Progress;
use crate::scenario::Scenario;

const HELLO_TIMEOUT: Duration = Duration::from_secs(5);

/// Dropping it ends the workers, and with them their clients.
pub(in crate::runner) struct Coordinator {
    clock_origin: Instant,
    stage: watch::Sender<Stage>,
    /// Has one item for each worker whose clients have connected.
    connected_workers: mpsc::UnboundedReceiver<()>,
    workers: JoinSet<anyhow::Result<(Share, TcpStream, Box<WorkerResults>)>>,
    finished_streams: Vec<TcpStream>,
}

impl Coordinator {
    /// Returns when all other processes have joined. `clock_origin` is that of the recorder.
    pub(in crate::runner) async fn admit_workers(
        address: &str,
        process_count: usize,
        (config, scenario): (&Config, &Scenario),
        clock_origin: Instant,
        progress: &Progress,
    ) -> anyhow::Result<Self> {
        let listener = TcpListener::bind(address)
            .await
            .with_context(|| format!("cannot listen on {address}"))?;
        let (address, worker_count) = (listener.local_addr()?, process_count - 1);
        progress.print_line(&format!("waiting for {worker_count} more processes on {address}"));
        let stage = watch::Sender::new(Stage::LoadingAccounts);
        let (connected_sender, connected_workers) = mpsc::unbounded_channel();
        let (hello, deadline) = (Hello::new(config, scenario), Instant::now() + PEER_TIMEOUT);
        let mut workers = JoinSet::new();
        while workers.len() < worker_count {
            let Ok(result) = tokio::time::timeout_at(deadline.into(), listener.accept()).await
            else {
                bail!(
                    "{} of {worker_count} processes joined within {PEER_TIMEOUT:?}; nothing was written",
                    workers.len()
                );
            };
            let (mut stream, peer) = result?;
            let share = Share { index: workers.len() + 1, count: process_count };
            if let Err(error) = admit_worker(&mut stream, &hello, share).await {
                progress.print_line(&format!("refused {peer}: {error:#}"));
                continue;
            }
            let worker = WorkerConnection { stream, peer, share, clock_origin };
            workers.spawn(worker.respond_to_polls(stage.subscribe(), connected_sender.clone()));
        }
        Ok(Self { clock_origin, stage, connected_workers, workers, finished_streams: Vec::new() })
    }

    /// Lets the workers connect their clients, which needs the accounts.
    pub(in crate::runner) fn announce_accounts(&self) {
        self.stage.send_replace(Stage::ConnectingClients);
    }

    pub(in crate::runner) async fn wait_for_clients(&mut self) -> anyhow::Result<()> {
        for _ in 0..self.workers.len() {
            tokio::select! {
                Some(()) = self.connected_workers.recv() => {}
                Some(result) = self.workers.join_next() => {
                    bail!("process {} sent results before the load", result??.0.index);
                }
            }
        }
        Ok(())
    }

    pub(in crate::runner) fn announce_start(&self, origin: Instant, unix_origin: Duration) {
        let origin_ns = (origin - self.clock_origin).as_nanos() as u64;
        self.stage.send_replace(Stage::Offering { origin_ns, unix_origin });
    }

    /// Adds the workers' records to `recording`, and returns the processor usage of each worker and the
    /// verdict on their groups.
    pub(in crate::runner) async fn collect_results(
        &mut self,
        recording: &mut Recording,
    ) -> anyhow::Result<(Vec<ProcessorUsage>, GroupVerdict)> {
        let mut verdict = GroupVerdict::default();
        let mut usages = vec![ProcessorUsage::default(); self.workers.len()];
        while let Some(result) = self.workers.join_next().await {
            let (share, stream, results) = result??;
            recording.merge_share(share, results.recording);
            verdict.merge_verdict(results.verdict);
            usages[share.index - 1] = results.processors;
            // A client that closes appends to the log, which must not change during the verification.
            self.finished_streams.push(stream);
        }
        Ok((usages, verdict))
    }
}

async fn admit_worker(
    stream: &mut TcpStream,
    expected: &Hello,
    share: Share,
) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    let receive = receive_message::<Hello>(stream, MAX_CONTROL_MESSAGE_BYTES);
    let hello = tokio::time::timeout(HELLO_TIMEOUT, receive).await.context("no greeting")??;
    let admission: Admission = if hello.cluster_id != expected.cluster_id {
        Err("the processes have configuration files of different clusters".to_owned())
    } else if hello != *expected {
        Err("the processes differ in their scenario, its --max-* options, or their version"
            .to_owned())
    } else {
        Ok(share)
    };
    send_message(stream, &admission).await?;
    admission.map(drop).map_err(anyhow::Error::msg)
}

struct WorkerConnection {
    stream: TcpStream,
    peer: SocketAddr,
    share: Share,
    clock_origin: Instant,
}

impl WorkerConnection {
    async fn respond_to_polls(
        mut self,
        stage: watch::Receiver<Stage>,
        connected_sender: mpsc::UnboundedSender<()>,
    ) -> anyhow::Result<(Share, TcpStream, Box<WorkerResults>)> {
        let mut connected_sender = Some(connected_sender);
        let answer = async {
            loop {
                let is_offering = matches!(*stage.borrow(), Stage::Offering { .. });
                let max_size = if is_offering { u64::MAX } else { MAX_CONTROL_MESSAGE_BYTES };
                match receive_message(&mut self.stream, max_size).await? {
                    WorkerMessage::Poll { has_connected_clients } => {
                        if let Some(sender) = connected_sender.take_if(|_| has_connected_clients) {
                            ensure!(sender.send(()).is_ok(), "the run has ended");
                        }
                        let time_ns = self.clock_origin.elapsed().as_nanos() as u64;
                        let reply = PollReply { time_ns, stage: *stage.borrow() };
                        send_message(&mut self.stream, &reply).await?;
                    }
                    WorkerMessage::Results(results) => return anyhow::Ok(results),
                }
            }
        };
        let result = answer.await;
        let context = || format!("lost process {} at {}", self.share.index, self.peer);
        let results = result.with_context(context)?;
        Ok((self.share, self.stream, results))
    }
}
