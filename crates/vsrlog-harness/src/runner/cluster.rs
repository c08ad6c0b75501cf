//! The cluster of a run: a temporary directory, the emulator, and the replica processes.
//!
//! Each replica and each zone of clients has its own configuration, in which the other replicas'
//! addresses are its own routes through the emulator, except on direct links.

use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::{Context, bail};
use serde::de::DeserializeOwned;
use vsrlog::backup::{Repository, restore_backup};
use vsrlog::tuning::ProtocolConfig;
use vsrlog::{
    ArchiveConfig, Config, Epoch, Membership, ReplicaLocation, StorageConfig, create_cluster,
};

use super::estimate::estimate_resources;
use super::restoration::Restoration;
use crate::emulator::{Emulator, EmulatorConfig, Node};
use crate::faults::build_initial_rules;
use crate::injector::Injector;
use crate::launcher::{
    ProcessGroup, ReplicaProcesses, TemporaryDirectory, check_free_resources, get_disk_usage_bytes,
    is_in_memory,
};
use crate::placement::CorePlacement;
use crate::scenario::{Archive, FaultKind, Phase, Scenario, ZONE_COUNT};

const CLUSTER_DIRECTORY_NAME: &str = "cluster";

/// The command lines of an application's processes.
pub trait Commands {
    /// Returns a command that calls [`run_emulator`](crate::emulator::run_emulator).
    fn create_emulator_command(&self) -> Command;

    /// Returns a command that runs `replica` of the configuration at `config_path` on a
    /// [`DelayedDisk`](crate::DelayedDisk). It must accept one more argument,
    /// [`NEXT_VERSION_ARGUMENT`](crate::NEXT_VERSION_ARGUMENT).
    fn create_replica_command(&self, config_path: &Path, replica: usize) -> Command;
}

/// Fields are dropped in order, so the processes end before their directory is deleted.
pub(super) struct Cluster {
    pub(super) processes: Arc<ReplicaProcesses>,
    pub(super) injector: Arc<Injector>,
    /// Has the replicas' own addresses.
    pub(super) direct_config: Config,
    /// The configuration of the clients of each zone.
    pub(super) client_configs: Vec<Config>,
    pub(super) backup_directory: PathBuf,
    /// Present if the phase takes a backup.
    restoration: Mutex<Option<Restoration>>,
    /// `None` if the processes share all cores.
    pub(super) placement: Option<CorePlacement>,
    peak_disk_bytes: AtomicU64,
    peak_history_bytes: AtomicU64,
    _emulator_group: ProcessGroup,
    directory: Arc<TemporaryDirectory>,
}

/// The data directories of a cluster that has not started, inside `root`.
pub(super) struct Directories {
    root: Arc<TemporaryDirectory>,
    config: Config,
    placement: Option<CorePlacement>,
}

/// Returns a free address and a zone for each of `replica_count` replicas.
fn allocate_locations(
    scenario: &Scenario,
    replica_count: usize,
) -> io::Result<Vec<ReplicaLocation>> {
    let zones = scenario.get_topology().list_replica_zones().into_iter().cycle();
    let allocate = |zone| Ok(ReplicaLocation::new(vsrlog::testing::find_free_address()?, zone));
    zones.take(replica_count).map(allocate).collect()
}

impl Cluster {
    /// Starts the cluster of the first phase, in a new directory under `parent_directory`.
    pub(super) fn start(
        scenario: &Scenario,
        commands: &dyn Commands,
        parent_directory: &Path,
        archive_url: Option<String>,
        placement: Option<CorePlacement>,
    ) -> anyhow::Result<Self> {
        let (protocol, storage) = parse_tuning(&scenario.cluster)?;
        let root = TemporaryDirectory::create(parent_directory).with_context(|| {
            format!("cannot create a directory in {}", parent_directory.display())
        })?;
        let (memory_bytes, disk_bytes) = estimate_resources(scenario, &protocol, &storage);
        let cached_bytes = if is_in_memory(parent_directory) { disk_bytes } else { 0 };
        check_free_resources(parent_directory, memory_bytes + cached_bytes, disk_bytes)?;

        let has_spares = scenario.has_fault(FaultKind::Replace);
        let mut locations =
            allocate_locations(scenario, scenario.replicas * if has_spares { 2 } else { 1 })?;
        let spares = locations.split_off(scenario.replicas);
        let directory = root.get_path().join(CLUSTER_DIRECTORY_NAME);
        let mut config = create_cluster(&directory, &locations)?;
        let membership = Membership::new(Epoch(0), scenario.get_topology().list_replica_zones())?;
        for location in spares {
            config.add_replica(location, &membership, &directory)?;
        }
        (config.protocol, config.storage) = (protocol, storage);
        config.validate().context("`cluster` has an invalid value")?;
        // A replica takes an absent directory for an archive that is not mounted.
        let archive_directory = root.get_path().join("archive");
        std::fs::create_dir(&archive_directory)?;
        let archive_url = archive_url.unwrap_or(archive_directory.display().to_string());
        let create_archive =
            |archive: &Archive| ArchiveConfig::new(archive_url, archive.local_budget_mib);
        config.archive = scenario.archive.as_ref().map(create_archive);
        config.validate().context("--archive is invalid")?;
        if config.archive.is_some() {
            vsrlog::mark_archive(&config)?;
        }
        let directories = Directories { root: Arc::new(root), config, placement };
        Self::start_processes(scenario, scenario.list_phases()[0], commands, directories)
    }

    /// Returns the directory that contains all files of the run.
    pub(super) fn get_directory(&self) -> &Path {
        self.directory.get_path()
    }

    /// Stops the cluster and deletes everything but its backup. Then restores that, and deletes it too.
    pub(super) fn restore_directories(self, scenario: &Scenario) -> anyhow::Result<Directories> {
        let (root, backup_directory) = (Arc::clone(&self.directory), self.backup_directory.clone());
        let placement = self.placement.clone();
        drop(self);
        for entry in std::fs::read_dir(root.get_path())? {
            let path = entry?.path();
            if path != backup_directory {
                std::fs::remove_dir_all(path)?;
            }
        }
        let locations = allocate_locations(scenario, scenario.replicas)?;
        let directory = root.get_path().join(CLUSTER_DIRECTORY_NAME);
        let (config, _) =
            restore_backup(&Repository::open(&backup_directory)?, None, directory, &locations)?;
        if let Some(archive) = &config.archive
            && Path::new(&archive.url).starts_with(root.get_path())
        {
            // The operator's step for a lost directory archive, which looks like an unmounted one.
            let prefix = Path::new(&archive.url).join(config.cluster_id.to_string());
            std::fs::create_dir_all(&prefix)?;
            std::fs::write(prefix.join("marker"), "")?;
        }
        std::fs::remove_dir_all(backup_directory)?;
        Ok(Directories { root, config, placement })
    }

    pub(super) fn start_processes(
        scenario: &Scenario,
        phase: Phase,
        commands: &dyn Commands,
        Directories { root, config, placement }: Directories,
    ) -> anyhow::Result<Self> {
        let directory = root.get_path().join(CLUSTER_DIRECTORY_NAME);
        let replica_count = config.replicas.len();
        let addresses = config.replicas.iter().map(|replica| replica.address.parse());
        let addresses = addresses.collect::<Result<_, _>>()?;
        let emulator_group = ProcessGroup::create()?;
        let mut emulator_command = commands.create_emulator_command();
        emulator_group.add_command(&mut emulator_command);
        let rules = build_initial_rules(scenario, replica_count);
        let mut emulator_config = EmulatorConfig::new(addresses, ZONE_COUNT, scenario.seed);
        emulator_config.cores.extend(placement.iter().flat_map(CorePlacement::get_emulator_cores));
        let emulator = Emulator::start_process(emulator_command, emulator_config, &rules)?;
        let create_config = |node: Node| {
            let (mut routed, topology) =
                (emulator.route_config(&config, node), scenario.get_topology());
            for (index, replica) in config.replicas.iter().enumerate() {
                let is_near = topology.get_zone(Node::Replica(index)) == topology.get_zone(node);
                if is_near && scenario.has_direct_links() {
                    routed.replicas[index] = replica.clone();
                }
            }
            routed
        };
        let mut replica_commands = Vec::new();
        for replica in 0..replica_count {
            let path = directory.join(format!("replica-{replica}.toml"));
            let replica_config = create_config(Node::Replica(replica));
            let mut command = commands.create_replica_command(&path, replica);
            if let Some(placement) = &placement {
                placement.pin_replica_command(&mut command, replica);
            }
            replica_config.save(&path)?;
            replica_commands.push(command);
        }
        let client_configs =
            (0..ZONE_COUNT).map(|zone| create_config(Node::Clients(zone))).collect();
        let processes = Arc::new(ReplicaProcesses::start_all(replica_commands, &directory)?);
        let injector = Injector::new(Arc::clone(&processes), Some((emulator, rules)));
        let [backup_directory, restored_directory] =
            ["backup", "restored"].map(|name| root.get_path().join(name));
        let has_backup =
            scenario.iter_occurrences(phase).any(|(fault, _)| fault.kind == FaultKind::Backup);
        let restoration = has_backup.then(|| Restoration {
            backup_directory: backup_directory.clone(),
            command: commands.create_replica_command(&restored_directory, 0),
            directory: restored_directory,
        });
        Ok(Self {
            backup_directory,
            restoration: Mutex::new(restoration),
            processes,
            injector: Arc::new(injector),
            direct_config: config,
            client_configs,
            placement,
            peak_disk_bytes: AtomicU64::new(0),
            peak_history_bytes: AtomicU64::new(0),
            _emulator_group: emulator_group,
            directory: root,
        })
    }

    pub(super) fn take_restoration(&self) -> Option<Restoration> {
        self.restoration.lock().expect("no holder panics").take()
    }

    pub(super) fn list_data_directories(&self) -> Vec<PathBuf> {
        self.direct_config.replicas.iter().map(|replica| replica.data_directory.clone()).collect()
    }

    /// Returns the largest size of a data directory, and of the history in one, that any call has seen.
    pub(super) fn update_peak_sizes(&self) -> (u64, u64) {
        let directories = self.list_data_directories();
        let update_peak = |peak: &AtomicU64, get_size: fn(&Path) -> u64| {
            let bytes = directories.iter().map(|path| get_size(path)).max().unwrap_or(0);
            peak.fetch_max(bytes, Ordering::Relaxed).max(bytes)
        };
        (
            update_peak(&self.peak_disk_bytes, get_disk_usage_bytes),
            update_peak(&self.peak_history_bytes, |path| {
                get_disk_usage_bytes(&path.join("history"))
            }),
        )
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // Tasks may still hold references to the processes.
        self.processes.shut_down();
        self.injector.stop_emulator();
    }
}

/// Assigns each key of a scenario's `[cluster]` to the table of the configuration that has it.
fn parse_tuning(overrides: &toml::Table) -> anyhow::Result<(ProtocolConfig, StorageConfig)> {
    fn find_error<T: DeserializeOwned>(table: &toml::Table) -> Option<String> {
        table.clone().try_into::<T>().err().map(|error| error.message().to_owned())
    }
    let (mut protocol, mut storage) = (toml::Table::new(), toml::Table::new());
    for (key, value) in overrides {
        let table = toml::Table::from_iter([(key.clone(), value.clone())]);
        match (find_error::<ProtocolConfig>(&table), find_error::<StorageConfig>(&table)) {
            (None, _) => protocol.extend(table),
            (_, None) => storage.extend(table),
            (Some(protocol_error), Some(storage_error)) => bail!(
                "the replica configuration does not accept `cluster.{key}` = {value}\n  \
                 in [protocol]: {protocol_error}\n  in [storage]: {storage_error}"
            ),
        }
    }
    Ok((protocol.try_into()?, storage.try_into()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cluster_keys_are_passed_through_or_named() {
        let parse = |text: &str| parse_tuning(&text.parse().unwrap());
        assert_ne!(parse("suspicion_timeout_ms = 500").unwrap().0, ProtocolConfig::default());
        let storage = parse("checkpoint_interval_mib = 128\nlog_retention_mib = 7").unwrap().1;
        assert_eq!((storage.checkpoint_interval_mib, storage.log_retention_mib), (Some(128), 7));
        for (text, key) in [("timeout = 1", "timeout"), ("max_sessions = 'a'", "max_sessions")] {
            let error = parse(text).unwrap_err().to_string();
            assert!(error.contains(&format!("`cluster.{key}`")), "{error}");
        }
    }
}
