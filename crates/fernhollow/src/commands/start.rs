//! `fernhollow start`: runs one replica in this process.

use fernhollow::Ledger;
use vsrlog::{Config, Replica, ReplicaId, ReplicaOptions};

use super::{ConfigArguments, run_async, watch_stop_signals};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    config: ConfigArguments,
    /// The replica's index in the configuration file.
    #[arg(long, short, value_name = "ID")]
    replica: u8,
    /// Vouch, for this start only, that the data directory is the one that the replica last wrote. It
    /// lets a cluster resume with one replica fewer. If the directory is an older copy, committed
    /// transfers can be lost.
    #[arg(long)]
    trust_disk: bool,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let options = ReplicaOptions { trust_disk: arguments.trust_disk, ..ReplicaOptions::default() };
    run_replica(&arguments.config.load_config()?, ReplicaId(arguments.replica), options)
}

/// Runs a ledger replica until a stop signal arrives or the replica fails.
pub(crate) fn run_replica(
    config: &Config,
    id: ReplicaId,
    options: ReplicaOptions,
) -> anyhow::Result<()> {
    crate::install_logger("info,quinn=error");
    run_async(async {
        // A signal that arrives while the log is being opened takes effect afterwards.
        let stop_signal = watch_stop_signals()?;
        let replica = Replica::start(config, id, options, Ledger::new()?)?;
        tokio::select! {
            result = replica.wait_async() => result?,
            () = stop_signal => replica.shutdown()?,
        }
        Ok(())
    })
}
