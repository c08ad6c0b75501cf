//! One scenario's load from several processes, which the user starts on several machines.
//!
//! The *coordinator* is a usual run on an existing cluster that takes only the first share of the
//! clients. Each *worker* takes another share of the same schedule. It polls the coordinator over TCP
//! for the stage of the run, and finally sends what it recorded, for one verification and one report.
//! With `[groups]`, a process has all clients of its groups, verifies those itself, and sends no histories.
//! Every process reads its own scenario and configuration, and no message names anything to run.

mod clock;
mod coordinator;
mod worker;

use std::hash::BuildHasher;
use std::time::Duration;

use anyhow::ensure;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use vsrlog::Config;

pub(super) use self::coordinator::Coordinator;
pub use self::worker::run_worker;
use super::groups::GroupVerdict;
use crate::load::{Recording, Share};
use crate::processors::ProcessorUsage;
use crate::scenario::Scenario;

/// How long the processes wait for each other to start, and for each message.
const PEER_TIMEOUT: Duration = Duration::from_secs(120);
/// The limit of every message other than a worker's results.
const MAX_CONTROL_MESSAGE_BYTES: u64 = 1024;

/// What a worker's first message has, and must be equal in all processes.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Hello {
    cluster_id: String,
    scenario_digest: u64,
}

impl Hello {
    fn new(config: &Config, scenario: &Scenario) -> Self {
        let text = format!("{} {scenario:?}", env!("CARGO_PKG_VERSION"));
        let scenario_digest = foldhash::quality::FixedState::default().hash_one(text);
        Self { cluster_id: config.cluster_id.to_string(), scenario_digest }
    }
}

/// The answer to a hello: the worker's share, or why it has none.
type Admission = Result<Share, String>;

#[derive(Serialize, Deserialize)]
enum WorkerMessage {
    /// Is answered with a [`PollReply`].
    Poll { has_connected_clients: bool },
    /// Is not answered. The coordinator closes the connection when its run has ended.
    Results(Box<WorkerResults>),
}

#[derive(Serialize, Deserialize)]
struct PollReply {
    /// On the clock of the coordinator's recorder, like every time that the processes exchange.
    time_ns: u64,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    LoadingAccounts,
    ConnectingClients,
    /// Scenario time 0 is at `origin_ns`, and the ids take `unix_origin` for its Unix time.
    Offering {
        origin_ns: u64,
        unix_origin: Duration,
    },
}

#[derive(Serialize, Deserialize)]
struct WorkerResults {
    recording: Recording,
    processors: ProcessorUsage,
    /// Empty unless the scenario has groups.
    verdict: GroupVerdict,
}

async fn send_message(stream: &mut TcpStream, message: &impl Serialize) -> anyhow::Result<()> {
    let mut bytes = postcard::to_extend(message, vec![0; 8])?;
    let size = bytes.len() as u64 - 8;
    bytes[..8].copy_from_slice(&size.to_le_bytes());
    Ok(tokio::time::timeout(PEER_TIMEOUT, stream.write_all(&bytes)).await??)
}

async fn receive_message<T: DeserializeOwned>(
    stream: &mut TcpStream,
    max_size: u64,
) -> anyhow::Result<T> {
    let receive = async {
        let size = stream.read_u64_le().await?;
        ensure!(size <= max_size, "a message has {size} bytes, expected at most {max_size}");
        let mut bytes = Vec::new();
        stream.take(size).read_to_end(&mut bytes).await?;
        ensure!(bytes.len() as u64 == size, "the connection closed inside a message");
        Ok(bytes)
    };
    let bytes = tokio::time::timeout(PEER_TIMEOUT, receive).await??;
    Ok(tokio::task::block_in_place(|| postcard::from_bytes(&bytes))?)
}
