//! `init` creates a cluster without data. Starting a replica never does.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use vsrlog::formation::create_configuration;
use vsrlog::{
    ArchiveConfig, CONFIG_FILE_NAME, Config, ReplicaLocation, create_cluster_with_archive,
};

use crate::arguments::{format_command, get_default_directory};

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to write cluster.toml, certificates/ and replica-N/. Nothing is overwritten.
    #[arg(default_value_os_t = get_default_directory())]
    directory: PathBuf,
    /// Write no cluster id and no replica-N/. The replicas start on empty directories, and wait for `bootstrap`.
    #[arg(long)]
    in_place: bool,
    #[command(flatten)]
    layout: LayoutArguments,
    #[command(flatten)]
    archive: ArchiveArguments,
}

/// The archive of a new cluster.
#[derive(clap::Args)]
pub(crate) struct ArchiveArguments {
    /// Move old history to this directory, or to a URL such as s3://BUCKET/PREFIX.
    #[arg(long, value_name = "URL", requires = "local_budget_mib")]
    archive: Option<String>,
    /// The size of the history above which a replica frees its copies of archived parts.
    #[arg(long, value_name = "MIB", requires = "archive")]
    local_budget_mib: Option<u64>,
}

impl ArchiveArguments {
    pub(crate) fn to_config(&self) -> anyhow::Result<Option<ArchiveConfig>> {
        let (Some(url), Some(budget_mib)) = (&self.archive, self.local_budget_mib) else {
            return Ok(None);
        };
        if url.contains("://") {
            return Ok(Some(ArchiveConfig::new(url, budget_mib)));
        }
        let path =
            std::path::absolute(url).with_context(|| format!("invalid --archive {url:?}"))?;
        let path = path.to_str().with_context(|| format!("{} is not UTF-8", path.display()))?;
        Ok(Some(ArchiveConfig::new(path, budget_mib)))
    }
}

/// The replicas of a new cluster.
#[derive(clap::Args)]
pub(crate) struct LayoutArguments {
    /// The number of replicas on loopback [default: 6].
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..))]
    replica_count: Option<u8>,
    /// The number of zones over which they are spread [default: 3, or 1 below three replicas].
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..))]
    zone_count: Option<u8>,
    /// The UDP port of replica 0 on loopback. The others use the following ports [default: 7400].
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// One replica, instead of the loopback layout: HOST:PORT[,zone=N][,listen=HOST:PORT]. Repeat it
    /// for each replica, in the order of their ids.
    #[arg(
        long = "replica",
        value_name = "LOCATION",
        value_parser = parse_location,
        conflicts_with_all = ["replica_count", "zone_count", "base_port"]
    )]
    locations: Vec<ReplicaLocation>,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let (locations, archive) =
        (arguments.layout.to_locations(None)?, arguments.archive.to_config()?);
    let config = match arguments.in_place {
        true => create_configuration(&arguments.directory, &locations, archive)?,
        false => create_cluster_with_archive(&arguments.directory, &locations, archive)?,
    };
    print_new_cluster(&arguments.directory, &config)
}

impl LayoutArguments {
    pub(crate) fn has_options(&self) -> bool {
        !self.locations.is_empty()
            || self.replica_count.or(self.zone_count).is_some()
            || self.base_port.is_some()
    }

    /// Without any option, the replicas are where those of the `previous` cluster were.
    pub(crate) fn to_locations(
        &self,
        previous: Option<Vec<ReplicaLocation>>,
    ) -> anyhow::Result<Vec<ReplicaLocation>> {
        if !self.locations.is_empty() {
            return Ok(self.locations.clone());
        }
        match previous {
            Some(locations) if !self.has_options() => Ok(locations),
            _ => {
                let count = self.replica_count.unwrap_or(6);
                create_loopback_locations("replica", count, self.zone_count, self.base_port)
            }
        }
    }
}

/// Prints the replicas of the cluster in `directory`, and how to start them.
pub(crate) fn print_new_cluster(directory: &Path, config: &Config) -> anyhow::Result<()> {
    let mut output = std::io::stdout().lock();
    let path = directory.join(CONFIG_FILE_NAME);
    let is_formed = config.check_cluster_id().is_ok();
    match is_formed {
        true => writeln!(output, "Created cluster {} in {}", config.cluster_id, path.display())?,
        false => writeln!(output, "Created {} and its certificates", path.display())?,
    }
    for (id, replica) in config.replicas.iter().enumerate() {
        writeln!(output, "  replica {id}: {}, zone {}", replica.address, replica.zone)?;
    }
    if let Some(archive @ ArchiveConfig { local_budget_mib, .. }) = &config.archive {
        let url = archive.describe_url();
        writeln!(output, "  archive: {url}, above {local_budget_mib} MiB of local history")?;
    }
    if !is_formed {
        let [start, bootstrap] =
            ["start --replica N", "bootstrap"].map(|command| format_command(command, directory));
        writeln!(output, "Start each replica on its machine with: {start}")?;
        return Ok(writeln!(output, "Then form the cluster with: {bootstrap}")?);
    }
    writeln!(output, "Run all replicas here with: {}", format_command("cluster", directory))?;
    if !config.replicas.iter().all(|replica| replica.address.starts_with("127.")) {
        writeln!(
            output,
            "Or move each replica-N directory to its machine, keep no copy of it, and run there: {}",
            format_command("start --replica N", directory)
        )?;
    }
    Ok(())
}

/// `noun` is "replica" or "node".
pub(crate) fn create_loopback_locations(
    noun: &str,
    replica_count: u8,
    zone_count: Option<u8>,
    base_port: Option<u16>,
) -> anyhow::Result<Vec<ReplicaLocation>> {
    let base_port = base_port.unwrap_or(7400);
    let zone_count = zone_count.unwrap_or(if replica_count < 3 { 1 } else { 3 });
    ensure!(
        zone_count <= replica_count,
        "--zone-count {zone_count} exceeds --{noun}-count {replica_count}"
    );
    let create_location = |replica: u16| {
        let port = base_port.checked_add(replica).with_context(|| {
            format!("--base-port {base_port} leaves no port below 65536 for {noun} {replica}")
        })?;
        let zone = replica * u16::from(zone_count) / u16::from(replica_count);
        Ok(ReplicaLocation::new(format!("127.0.0.1:{port}"), zone as u8))
    };
    (0..replica_count.into()).map(create_location).collect()
}

/// `create_cluster` validates the addresses.
pub(crate) fn parse_location(text: &str) -> Result<ReplicaLocation, String> {
    let mut parts = text.split(',');
    let mut location = ReplicaLocation::new(parts.next().unwrap_or_default(), 0);
    for part in parts {
        match part.split_once('=') {
            Some(("zone", zone)) => {
                location.zone = zone
                    .parse()
                    .map_err(|_| format!("zone={zone} is not a number from 0 to 255"))?;
            }
            Some(("listen", address)) => location.listen_address = Some(address.to_owned()),
            _ => return Err(format!("{part:?} is neither zone=N nor listen=HOST:PORT")),
        }
    }
    Ok(location)
}
