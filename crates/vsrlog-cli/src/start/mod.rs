//! `start` runs one replica in this process, with its HTTP endpoint.

mod endpoint;
mod metrics;
pub(crate) mod node;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_blocking;
use vsrlog::formation::{wait_for_compatible_peer, wait_for_formation};
use vsrlog::storage::{FileDisk, discard_unreadable_tail};
use vsrlog::{Config, Replica, ReplicaId, ReplicaOptions, StateMachine};

use self::endpoint::{Endpoint, EndpointArguments, Server};
pub use self::metrics::register_metrics;
use crate::arguments::ConfigArguments;
use crate::process::{install_logger, install_server_logger, run_async, watch_stop_signals};

const SERVER_LOG_FILTER: &str = "info,quinn=error";

const ADDRESS_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const ADDRESS_CHECKS_PER_WARNING: u64 = 60;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    pub(crate) config: ConfigArguments,
    /// The replica's index in the configuration file.
    #[arg(long, short, value_name = "ID")]
    pub(crate) replica: u8,
    /// Vouch, for this start only, that the data directory is the one that the replica last wrote. It
    /// lets a cluster resume with one replica fewer. If the directory is an older copy, committed
    /// requests can be lost.
    #[arg(long)]
    trust_disk: bool,
    /// Confirm that a data directory of release 0.1.0 belongs to this program, if its content cannot show that.
    #[arg(long)]
    adopt_directory: bool,
    /// Discard the last write to the log if its blocks are unreadable, as a power loss can leave them. Use it
    /// for one start, and only if the error is permanent, because that write may have been acknowledged.
    #[arg(long)]
    discard_unreadable_tail: bool,
    #[command(flatten)]
    process: ProcessArguments,
}

/// What the process does besides running the replica.
#[derive(clap::Args, Default)]
struct ProcessArguments {
    #[command(flatten)]
    endpoint: EndpointArguments,
    /// Stop when standard input closes.
    #[arg(long, hide = true)]
    stop_at_end_of_input: bool,
}

pub(crate) fn run_command<S: StateMachine + Send + 'static>(
    arguments: Arguments,
    create_state_machine: impl FnOnce() -> anyhow::Result<S>,
) -> anyhow::Result<()> {
    // Loading the configuration warns of removed keys.
    install_logger(SERVER_LOG_FILTER);
    let (config, id) = (arguments.config.load_cluster_config()?, ReplicaId(arguments.replica));
    // The start itself reports an unknown id.
    if arguments.discard_unreadable_tail
        && let Some(replica) = config.replicas.get(id.to_index())
    {
        let block_count = discard_unreadable_tail(&FileDisk::open(&replica.data_directory)?)?;
        tracing::warn!(block_count, "discarded the unreadable blocks at the end of the log");
    }
    let options = ReplicaOptions {
        trust_disk: arguments.trust_disk,
        adopt_directory: arguments.adopt_directory,
        ..ReplicaOptions::default()
    };
    run_process(config, id, options, create_state_machine()?, &arguments.process)
}

/// Does what `start` does, with `options` that its command line does not offer. It returns when a stop
/// signal arrives or the replica fails.
pub fn run_replica(
    config: Config,
    id: ReplicaId,
    options: ReplicaOptions,
    state_machine: impl StateMachine + Send + 'static,
) -> anyhow::Result<()> {
    run_process(config, id, options, state_machine, &ProcessArguments::default())
}

fn run_process<S: StateMachine + Send + 'static>(
    config: Config,
    id: ReplicaId,
    options: ReplicaOptions,
    state_machine: S,
    arguments: &ProcessArguments,
) -> anyhow::Result<()> {
    let log = install_server_logger(SERVER_LOG_FILTER)?;
    let result = run_async(async {
        // A signal that arrives while the log is being opened takes effect afterwards.
        let mut stop_signal = pin!(watch_stop_signals()?);
        // A parent such as `cluster` shows a replica's error only if the replica exits.
        if !arguments.stop_at_end_of_input {
            tokio::select! {
                result = wait_for_addresses(&config, id) => result?,
                () = &mut stop_signal => return Ok(()),
            }
        }
        // Opening a large log takes seconds, during which health checks must succeed.
        let endpoint =
            Endpoint::start_server(&arguments.endpoint, config.replicas.get(id.to_index())).await?;
        let mut end_of_input = pin!(wait_for_end_of_input());
        let wait_for_cluster = async {
            endpoint.set_wait_reason("the replica has no cluster id, and waits for `bootstrap`");
            let config = wait_for_formation(&config, id, S::get_name()).await?;
            endpoint.set_wait_reason("the replica waits for a peer with a common wire version");
            wait_for_compatible_peer(&config, id).await.map(|()| config)
        };
        let config = tokio::select! {
            config = wait_for_cluster => config?,
            () = &mut stop_signal => return Ok(()),
            () = &mut end_of_input, if arguments.stop_at_end_of_input => return Ok(()),
        };
        endpoint.set_wait_reason("the replica is opening its log");
        let start = move || Replica::start(&config, id, options, state_machine);
        let replica = Arc::new(spawn_blocking(start).await??);
        endpoint.attach_server(Server::Replica(Arc::clone(&replica)));
        tokio::select! {
            result = replica.wait_async() => result?,
            () = stop_signal => replica.shutdown()?,
            () = end_of_input, if arguments.stop_at_end_of_input => replica.shutdown()?,
        }
        Ok(())
    });
    log.flush_lines();
    result
}

/// DHCP and DNS may provide the replica's address some time after the process starts.
async fn wait_for_addresses(config: &Config, id: ReplicaId) -> anyhow::Result<()> {
    for check_count in 0_u64.. {
        let config = config.clone();
        let result = spawn_blocking(move || Replica::check_addresses(&config, id)).await?;
        let Err(error) = result else { break };
        if check_count.is_multiple_of(ADDRESS_CHECKS_PER_WARNING) {
            tracing::warn!("replica {id} waits for its address: {error}");
        }
        tokio::time::sleep(ADDRESS_CHECK_INTERVAL).await;
    }
    Ok(())
}

async fn wait_for_end_of_input() {
    let _ = spawn_blocking(|| std::io::copy(&mut std::io::stdin(), &mut std::io::sink())).await;
}
