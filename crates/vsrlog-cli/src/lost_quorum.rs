//! `force-new-cluster`, over [`Survivors`]. It changes nothing that exists, and refuses while any
//! replica of the old cluster answers, or while a possible loss has not been accepted.

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use vsrlog::Config;
use vsrlog::backup::Survivors;

use crate::arguments::{ConfigArguments, create_connector};
use crate::init::{LayoutArguments, print_new_cluster};
use crate::output::{create_header, format_head, format_list, format_table};
use crate::process::run_async;
use crate::status::ClusterStatus;

#[derive(clap::Args)]
#[command(after_help = "Without a layout option, the replicas have the addresses of the old ones.")]
pub struct Arguments {
    /// Where to write the new cluster, as `init` does. Nothing is overwritten.
    directory: PathBuf,
    #[command(flatten)]
    config: ConfigArguments,
    /// The data directory of a stopped replica. Repeat it for every one that is left.
    #[arg(long = "data-directory", value_name = "DIRECTORY", required = true)]
    pub(crate) data_directories: Vec<PathBuf>,
    /// Continue although acknowledged requests after this op, which a run without this option names, may
    /// be lost.
    #[arg(long, value_name = "OP")]
    accept_loss_after_op: Option<u64>,
    /// How long to wait for answers from the old cluster.
    #[arg(long, value_name = "MS", default_value_t = 5_000, value_parser = clap::value_parser!(u32).range(1..))]
    timeout_ms: u32,
    #[command(flatten)]
    layout: LayoutArguments,
}

pub(crate) fn run_command(arguments: &Arguments) -> anyhow::Result<()> {
    let config = arguments.config.load_config()?;
    let locations = arguments.layout.to_locations(Some(&config))?;
    check_cluster_is_stopped(&config, Duration::from_millis(arguments.timeout_ms.into()))?;
    let survivors = Survivors::read_directories(&config, &arguments.data_directories)?;
    std::io::stdout().write_all(format_report(&survivors).as_bytes())?;
    let op = survivors.get_selected().1.op;
    ensure!(
        !survivors.may_lose_requests() || arguments.accept_loss_after_op == Some(op.0),
        "nothing was created; add further data directories, or pass --accept-loss-after-op {op}"
    );
    let new_config = survivors.create_cluster(&arguments.directory, &locations)?;
    print_new_cluster(&arguments.directory, &new_config)
}

fn check_cluster_is_stopped(config: &Config, timeout: Duration) -> anyhow::Result<()> {
    let connector = create_connector(config, timeout)?;
    let status = run_async(async {
        Ok(ClusterStatus::fetch_statuses(&connector.connect_in_background()?, config).await)
    })?;
    ensure!(!status.is_serving, "a new cluster is not needed, because {}", status.explanation);
    let running = format_list(status.iter_statuses().map(|status| status.id));
    ensure!(
        running.is_empty(),
        "these replicas are running: {running}; stop them, and pass their data directories"
    );
    Ok(())
}

fn format_report(survivors: &Survivors) -> String {
    let mut rows = vec![create_header("REPLICA DIRECTORY COMPLETE INTACT_UP_TO")];
    for survivor in survivors.get_survivors() {
        let head = survivor.restorable_head;
        rows.push(vec![
            survivor.replica.to_string(),
            survivor.data_directory.display().to_string(),
            if survivor.is_complete { "yes" } else { "no" }.to_owned(),
            head.map_or("nothing".to_owned(), |it| {
                format!("{} of view {}", format_head(&it), it.view)
            }),
        ]);
    }
    let (selected, head) = survivors.get_selected();
    let (head, required_count) = (format_head(&head), survivors.get_required_count());
    let loss = if survivors.may_lose_requests() {
        format!(
            "Fewer than {required_count} directories of voters are complete, so acknowledged requests may be \
             lost: any after {head}, and any that a later view put in place of this log's last entries."
        )
    } else {
        "No acknowledged request is lost, unless a directory is an old copy.".to_owned()
    };
    format!(
        "{}The new cluster gets the log of replica {} up to {head}, including requests that were \
         never answered.\n{loss}\n",
        format_table(&rows),
        selected.replica
    )
}
