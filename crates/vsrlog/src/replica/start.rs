//! The steps that start a replica: check the configuration, lock the directory, bind the port, open the directory,
//! and start the workers.

use std::sync::Arc;

use vsrlog_core::{FatalError, ProtocolConfig};
use vsrlog_executor::state_machine::StateMachine;
use vsrlog_format::digest::Divergence;
use vsrlog_format::memory::MemoryEstimator;
use vsrlog_format::route::split_member_address;
use vsrlog_format::storage::StoredState;
use vsrlog_format::types::{ReplicaId, StateMachineName};
use vsrlog_transport::BootSecret;

use super::chunks::{DiskLoad, Pacer};
use super::key_file::KeyFile;
use super::lifecycle::Lifecycle;
use super::memory_plan::{MemoryPlan, find_memory_limit};
use super::network::Attachment;
use super::node_disk::NodeDisk;
use super::record_file::{RecordFile, RecordIndex, find_record_with_added_voters};
use super::workers;
use super::{Replica, ReplicaError, ReplicaOptions, directory, monitor, validator_id};
use crate::Membership;
use crate::clock::Clock;
use crate::config::{Config, ConfigError, ReplicaConfig};
use crate::objects::SegmentObjects;
use crate::runtime::Tenancy;

/// What the steps of a start share.
pub(super) struct StartContext<'a> {
    pub(super) config: &'a Config,
    pub(super) replica: ReplicaId,
    pub(super) tenancy: Tenancy,
    /// That of the node, if the data directory is within the node's.
    pub(super) node_disk: Option<NodeDisk>,
    /// The node's index of `storage.runtime_directory`.
    pub(super) record_index: Option<&'a RecordIndex>,
    pub(super) boot_secret: BootSecret,
    pub(super) state_machine_name: StateMachineName,
    /// That of `config`, within the memory limit, and with the properties of the state machine.
    pub(super) protocol_config: ProtocolConfig,
    pub(super) memory_limit: Option<u64>,
    pub(super) memory_plan: MemoryPlan,
    pub(super) lifecycle: Arc<Lifecycle>,
    pub(super) disk_load: Arc<DiskLoad>,
    pub(super) archive: Option<Arc<SegmentObjects>>,
}

/// The sans-I/O replica, before its first step.
pub(super) struct Core {
    pub(super) replica: vsrlog_core::Replica,
    pub(super) clock: Clock,
    pub(super) record_file: Option<RecordFile>,
    /// The stored ops after the checkpoint.
    pub(super) replayed_ops: std::ops::RangeInclusive<crate::OpNumber>,
    pub(super) stored_commit: crate::OpNumber,
}

impl Replica {
    /// Binds the replica's port, verifies its log after the checkpoint, starts its threads and returns. It blocks, and
    /// needs no async runtime.
    ///
    /// `state_machine` must be in its initial state: the replica restores its latest checkpoint
    /// into it and applies the log from there, after this call has returned. A missing or empty
    /// data directory starts a replacement, which copies the state from its peers before it votes.
    /// If the port or the directory is in use, or the directory is of another state machine, nothing on
    /// disk is changed.
    pub fn start<S: StateMachine + Send + 'static>(
        config: &Config,
        replica: ReplicaId,
        options: ReplicaOptions,
        state_machine: S,
    ) -> Result<Self, ReplicaError> {
        let context = StartContext::new(config, replica, Tenancy::SingleGroup, &state_machine)?;
        if let (Some(node), _) = split_member_address(&context.get_replica_config().address) {
            let message = format!(
                "replicas[{replica}] runs on node {node} of a deployment; use Node::start_replica"
            );
            return Err(ConfigError::InvalidValue(message).into());
        }
        // The lock comes first, so that a second process never talks to the first one's peers.
        let disk = directory::lock_existing_directory(&context, &options)?;
        let key_file = KeyFile::load_keys(config, replica);
        let attachment = Attachment::create_exclusive_node(&context, &key_file)?;
        context.start_replica(disk, Some(key_file), &options, state_machine, |_| Ok(attachment))
    }
}

impl<'a> StartContext<'a> {
    /// Opens the directory, which [`directory::lock_existing_directory`] has returned as `disk`, and starts the
    /// replica on the node that `attach` returns.
    pub(super) fn start_replica<S: StateMachine + Send + 'static>(
        self,
        disk: Option<directory::LockedDisk>,
        key_file: Option<KeyFile>,
        options: &ReplicaOptions,
        mut state_machine: S,
        attach: impl FnOnce(&Self) -> Result<Attachment, ReplicaError>,
    ) -> Result<Replica, ReplicaError> {
        let _span = self.lifecycle.span.clone().entered();
        let (stored_state, membership, directory) =
            directory::open_directory(&self, disk, options, key_file, &mut state_machine)?;
        let mut core = self.create_core(stored_state, membership, options, &state_machine);
        let writer = &directory.writer;
        core.replica
            .handle_log_preserved(writer.list_preserved_ops(), writer.list_unconfirmed_ops());
        let attachment = attach(&self)?;
        workers::start_workers(self, attachment, directory, core, state_machine)
    }

    /// Checks `config`, and changes nothing on disk.
    pub(super) fn new<S: StateMachine>(
        config: &'a Config,
        replica: ReplicaId,
        tenancy: Tenancy,
        state_machine: &S,
    ) -> Result<Self, ReplicaError> {
        let name = StateMachineName::new(S::get_name());
        if name.is_empty() || name.to_text() != S::get_name() {
            let (name, limit) = (S::get_name(), StateMachineName::MAX_SIZE);
            let message = format!("the state machine's name {name:?} must have 1 to {limit} bytes");
            return Err(ConfigError::InvalidValue(message).into());
        }
        let replica_config = check_config(config, replica)?;
        let archive = SegmentObjects::open_replica_archive(config)?;
        let mut protocol_config = config.protocol.clone();
        let memory_limit = find_memory_limit(config);
        let memory_plan = MemoryPlan::new(memory_limit.unwrap_or(u64::MAX), &mut protocol_config);
        protocol_config.checks_replay = !S::has_fixed_logic();
        protocol_config.has_verified_logic = S::has_verified_logic();
        protocol_config.counts_time_with_full_disks = S::get_name() == crate::PlainLog::get_name();
        if protocol_config.checks_replay {
            protocol_config.executable_id = *validator_id::EXECUTABLE_CHECKSUM;
        }
        protocol_config.sleeps_when_idle = tenancy == Tenancy::ManyGroups;
        config.storage.apply_to(&mut protocol_config);
        protocol_config.history_budget_bytes =
            config.archive.as_ref().map(|config| config.local_budget_mib << 20);
        let disk_load = Arc::new(DiskLoad::default());
        disk_load.set_last_required_op(state_machine.get_last_required_op());
        let mut lifecycle = Lifecycle::new(replica, replica_config.data_directory.clone());
        if tenancy == Tenancy::ManyGroups {
            let name = config.group_name.as_deref().unwrap_or_default();
            lifecycle.span = tracing::error_span!("group", id = %config.cluster_id, name);
        }
        Ok(Self {
            config,
            replica,
            tenancy,
            node_disk: None,
            record_index: None,
            boot_secret: BootSecret(crate::random::generate_unique_number().to_le_bytes()),
            state_machine_name: name,
            protocol_config,
            memory_limit,
            memory_plan,
            lifecycle: Arc::new(lifecycle),
            disk_load,
            archive,
        })
    }

    pub(super) fn get_replica_config(&self) -> &'a ReplicaConfig {
        &self.config.replicas[self.replica.to_index()]
    }

    pub(super) fn create_restore_pacer(&self) -> Pacer {
        Pacer::for_restore(self.config.storage.restore_rate_mib_s, &self.disk_load)
    }

    /// Fails if an earlier release has recorded that a majority has outvoted the checkpoint of `stored_state`.
    pub(super) fn check_stored_state(
        &self,
        stored_state: &StoredState,
    ) -> Result<(), ReplicaError> {
        if stored_state.durable_state.results.is_outvoted {
            let (first_op, last_op) = (crate::OpNumber(1), stored_state.checkpoint.head.op);
            let divergence = Divergence::Checkpoint { first_op, last_op };
            return Err(ReplicaError::Fatal(FatalError::Diverged(divergence)));
        }
        Ok(())
    }

    fn create_core<S: StateMachine>(
        &self,
        stored_state: StoredState,
        membership: Membership,
        options: &ReplicaOptions,
        state_machine: &S,
    ) -> Core {
        let (config, replica, replica_config) =
            (self.config, self.replica, self.get_replica_config());
        if stored_state.durable_state.is_empty && stored_state.head.op.0 == 0 {
            self.lifecycle.mark_as_replacement();
        }
        let directory = &replica_config.data_directory;
        monitor::log_start(
            replica,
            directory,
            &stored_state,
            options.trust_disk,
            self.memory_limit,
        );
        monitor::log_ignored_tolerance(replica, &membership, config.protocol.rollback_tolerance);
        let record_file = RecordFile::open_configured(config, replica, self.tenancy);
        let index = match self.record_index {
            Some(index) => index,
            None => &RecordIndex::list_directory(&config.storage.runtime_directory),
        };
        record_file.iter().for_each(|file| index.insert_file(file));
        let restart_record =
            find_record_with_added_voters(index, config, replica, &membership, options.trust_disk)
                .or_else(|| record_file.as_ref()?.load_record());
        let core_options = vsrlog_core::ReplicaOptions {
            id: replica,
            membership,
            address: Some(replica_config.address.clone()),
            configured_replicas: config.iter_replica_ids().collect(),
            state_machine_version: state_machine.get_version(),
            request_validator: state_machine
                .get_request_validator()
                .map(validator_id::identify_validator),
            frees_space: S::frees_space,
            memory_estimator: MemoryEstimator(S::estimate_request_memory),
            config: self.protocol_config.clone(),
            boot_id: self.boot_secret.compute_boot_id(),
            trust_disk: options.trust_disk,
            restart_record,
        };
        let replayed_ops = stored_state.checkpoint.head.op + 1..=stored_state.head.op;
        let stored_commit = stored_state.commit;
        let mut clock = Clock::new();
        let mut core = vsrlog_core::Replica::new(core_options, stored_state, clock.read_both());
        // A heartbeat or a state transfer can precede the executor's first report.
        core.handle_executor_event(
            vsrlog_executor::executor::ExecutorEvent::LastRequiredOpChanged(
                state_machine.get_last_required_op(),
            ),
        );
        Core { replica: core, clock, record_file, replayed_ops, stored_commit }
    }
}

/// Returns the entry of `replica`, unless `config` does not allow it to start.
fn check_config(config: &Config, replica: ReplicaId) -> Result<&ReplicaConfig, ReplicaError> {
    config.to_membership()?;
    config.check_cluster_id()?;
    config.check_rollback_tolerance()?;
    let Some(replica_config) = config.replicas.get(replica.to_index()) else {
        let replica_count = config.replicas.len();
        return Err(ReplicaError::UnknownReplica { replica, replica_count });
    };
    if replica_config.is_removed {
        let message = format!("replicas[{replica}].is_removed is true, so it cannot be started");
        return Err(ConfigError::InvalidValue(message).into());
    }
    Ok(replica_config)
}
