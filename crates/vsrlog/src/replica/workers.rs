//! Connects the protocol of a starting replica to its workers, and starts them.

use std::sync::{Arc, Mutex};

use crossbeam_channel::bounded;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;
use vsrlog_checkpoint::checkpoint::ChunkCommand;
use vsrlog_checkpoint::history_store::{HistoryWorkerId, TieredStore};
use vsrlog_core::ReplicaStatus;
use vsrlog_executor::ExecutorCommand;
use vsrlog_executor::state_machine::StateMachine;
use vsrlog_format::storage::{ReadCommand, WriteCommand};
use vsrlog_storage::journal::JournaledDisk;
use vsrlog_storage::{LogReader, LogWriter};
use vsrlog_transport::{CorePlacer, ThreadClass};

use super::checkpoint_threads::{self, CheckpointerCommand, HistoryRunner};
use super::chunks::{self, Pacer, ReadPool, StoreContext};
use super::client_output::ClientOutput;
use super::directory::Directory;
use super::local_clients::LocalClients;
use super::metrics::Observables;
use super::network::{Attachment, NodeOwnership};
use super::paced_disk::PacedDisk;
use super::paced_scrubber::PacedScrubber;
use super::peer_thread::PeerView;
use super::protocol_host::ProtocolHost;
use super::protocol_runner::ProtocolRunner;
use super::query_threads::{self, QueryPool};
use super::retained_log::RetainedLogScan;
use super::revocation_file::RevocationFile;
use super::role_watcher::RolePublisher;
use super::shared_status::SharedStatus;
use super::start::{Core, StartContext};
use super::task_group::TaskGroup;
use super::{Replica, ReplicaError, apply_thread, monitor, storage_threads};
use crate::OpNumber;
use crate::runtime::{Role, Tenancy};

/// Protocol events that wait to be logged. Further ones are dropped.
const MAX_TRACE_EVENT_COUNT: usize = 256;
/// The same for view changes. The channel allocates all of its slots, in each group.
const MAX_VIEW_CHANGE_COUNT: usize = 16;

/// Each method starts the workers of one job, and returns the channel for their commands.
struct WorkerBuilder<'a> {
    context: &'a StartContext<'a>,
    workers: TaskGroup,
    protocol: Arc<ProtocolRunner>,
    status: Arc<SharedStatus>,
    store: Arc<TieredStore>,
}

pub(super) fn start_workers(
    context: StartContext<'_>,
    attachment: Attachment,
    directory: Directory,
    core: Core,
    state_machine: impl StateMachine + Send + 'static,
) -> Result<Replica, ReplicaError> {
    let Attachment { threads, transport, member_nodes, protocol, event_queues, node } = attachment;
    let weak_protocol = Arc::downgrade(&protocol);
    let Directory {
        disk,
        journaled_disk,
        writer,
        reader,
        preparer,
        scrubber,
        store,
        catch_up,
        key_file,
    } = directory;
    let StartContext { config, replica, memory_limit, ref lifecycle, ref disk_load, .. } = context;
    let (role_publisher, role_watcher) = RolePublisher::new(&core.replica.get_status());
    let health_timeout = context.protocol_config.get_health_timeout();
    let status = Arc::new(SharedStatus::new(core.replica.get_status(), health_timeout));
    let max_response_bytes = 4 * context.memory_plan.client_buffer_bytes;
    let clients = ClientOutput::new(
        LocalClients::new(replica, &protocol),
        transport.clone(),
        max_response_bytes,
    );
    let (local_clients, transport_counters) =
        (Arc::downgrade(&clients.local_clients), transport.get_counters());

    // After an error, the senders below are dropped before this waits for the workers, which ends them.
    let workers = TaskGroup::new(lifecycle, &threads);
    let mut builder =
        WorkerBuilder { context: &context, workers, protocol, status: Arc::clone(&status), store };
    let writes = builder.start_writer(writer, journaled_disk.clone());
    let reads = builder.start_reader(reader, &disk, core.replayed_ops, core.stored_commit)?;
    let load = Arc::clone(disk_load);
    let scrub_budget = context.node_disk.as_ref().map(|disk| disk.scrub_budget.clone());
    let scrubber = PacedScrubber::new(scrubber, scrub_budget.unwrap_or_default());
    builder.workers.spawn_task(Role::Maintain, async move |lifecycle| {
        let result = storage_threads::run_maintenance(
            &lifecycle,
            &*disk,
            journaled_disk.as_deref(),
            preparer,
            scrubber,
            key_file,
            &load,
        );
        result.await.map_err(|cause| lifecycle.convert_storage_error(cause))
    });
    let checkpointer_commands = builder.start_checkpointer();
    let chunk_commands = builder.start_chunk_worker();
    let history_runners = builder.create_history_runners()?;
    let (_start_guard, start_signal) = oneshot::channel::<()>();
    let executions = builder.start_executor(
        state_machine,
        clients.clone(),
        checkpointer_commands.clone(),
        start_signal,
    )?;

    let (trace_events, trace_receiver) = bounded(MAX_TRACE_EVENT_COUNT);
    let (view_changes, view_change_receiver) = bounded(MAX_VIEW_CHANGE_COUNT);
    let host = ProtocolHost {
        replica: core.replica,
        clock: core.clock,
        lifecycle: Arc::clone(lifecycle),
        transport,
        member_nodes,
        clients,
        query_queues: Default::default(),
        client_meter: Default::default(),
        role_publisher,
        record_file: core.record_file,
        writes,
        reads,
        executions,
        checkpointer_commands,
        chunk_commands,
        history_runners,
        disk_load: Arc::clone(disk_load),
        trace_events,
        view_changes,
        status: Arc::clone(&status),
        election_permit: None,
        next_status_time: Default::default(),
        deferred_executions: Vec::new(),
        next_report_time: Default::default(),
        has_new_request: false,
        revocation_generation: 0,
    };
    // A node with many groups watches the memory of the process itself.
    let (memory_limit, node_token) = match node {
        NodeOwnership::Shared(token) => (None, Some(token)),
        NodeOwnership::Exclusive(network) => {
            let status = Arc::clone(&status);
            let event_loops =
                network.start_loops(config, lifecycle, &builder.workers, move || {
                    let ReplicaStatus { membership, linked_replicas, wait_reason, .. } =
                        status.get_status();
                    PeerView {
                        membership,
                        is_current: wait_reason.is_none(),
                        linked_replicas: linked_replicas.into_iter().collect(),
                    }
                })?;
            builder.workers.add_stop_action(move || drop(event_loops));
            (memory_limit, None)
        }
    };
    let workers = builder.workers;
    let heartbeat_interval =
        std::time::Duration::from_millis(config.protocol.heartbeat_interval_ms);
    event_queues.start_protocol(lifecycle, host, heartbeat_interval, workers.create_token());

    let (monitor, monitored_status) = (TaskGroup::new(lifecycle, &threads), Arc::clone(&status));
    // The monitor announces that the directory is free, so this thread must no longer hold it.
    drop(builder.store);
    let placer =
        CorePlacer::new(config.network.places_threads && threads.tenancy == Tenancy::SingleGroup);
    monitor.spawn_task(Role::Monitor, async move |lifecycle| {
        monitor::run_monitor(
            &lifecycle,
            workers,
            &monitored_status,
            &trace_receiver,
            &view_change_receiver,
            memory_limit,
            &catch_up,
            placer,
        )
        .await;
        drop(node_token);
        Ok(())
    });
    let lifecycle = Arc::clone(lifecycle);
    Ok(Replica {
        lifecycle: Arc::clone(&lifecycle),
        observables: Arc::new(Observables { lifecycle, status, transport_counters }),
        config: config.clone(),
        state_machine: context.state_machine_name,
        local_clients,
        protocol: weak_protocol,
        role_watcher,
        _monitor: monitor,
    })
}

impl WorkerBuilder<'_> {
    fn start_writer(
        &mut self,
        writer: LogWriter,
        journaled_disk: Option<Arc<JournaledDisk>>,
    ) -> UnboundedSender<WriteCommand> {
        let (sender, commands) = unbounded_channel();
        let (runner, load) = (Arc::clone(&self.protocol), Arc::clone(&self.context.disk_load));
        self.workers.spawn_task(Role::Wal, async move |lifecycle| {
            let result = storage_threads::run_writer(
                &lifecycle,
                writer,
                journaled_disk.as_deref(),
                commands,
                &runner,
                &load,
            );
            result.await.map_err(|cause| lifecycle.convert_storage_error(cause))
        });
        sender
    }

    fn start_reader(
        &mut self,
        reader: LogReader,
        disk: &Arc<PacedDisk>,
        replayed_ops: std::ops::RangeInclusive<OpNumber>,
        stored_commit: OpNumber,
    ) -> Result<UnboundedSender<ReadCommand>, ReplicaError> {
        let StartContext { config, lifecycle, disk_load, .. } = self.context;
        let (sender, commands) = unbounded_channel();
        let pacer = Pacer::for_log_scan(config.storage.transfer_rate_mib_s, disk_load);
        let scan = RetainedLogScan {
            reader: reader.clone(),
            disk: PacedDisk::new(disk.clone(), lifecycle, pacer).cancel_on_stop(),
            status: Arc::clone(&self.status),
            stored_commit,
        };
        let scan_queue = scan.start_scan(&mut self.workers, &self.protocol)?;
        let (runner, load) = (Arc::clone(&self.protocol), Arc::clone(disk_load));
        let pacers = storage_threads::ReadPacers {
            pacer: Pacer::for_log_reads(config.storage.transfer_rate_mib_s, disk_load),
            replay_pacer: self.context.create_restore_pacer(),
            replayed_ops,
        };
        self.workers.spawn_task(Role::Read, async move |lifecycle| {
            let result = storage_threads::run_reader(
                &lifecycle,
                reader,
                pacers,
                commands,
                &scan_queue,
                &runner,
                &load,
            );
            result.await.map_err(|cause| lifecycle.convert_storage_error(cause))
        });
        Ok(sender)
    }

    fn start_checkpointer(&mut self) -> UnboundedSender<CheckpointerCommand> {
        let (sender, commands) = unbounded_channel();
        let runner = Arc::clone(&self.protocol);
        self.workers.spawn_task(Role::Checkpoint, async move |lifecycle| {
            checkpoint_threads::run_checkpointer(&lifecycle, commands, &runner).await
        });
        sender
    }

    fn start_chunk_worker(&mut self) -> UnboundedSender<ChunkCommand> {
        let StartContext { config, disk_load, .. } = self.context;
        let (sender, commands) = unbounded_channel();
        let (runner, store) = (Arc::clone(&self.protocol), Arc::clone(&self.store));
        let pacer = Pacer::new(config.storage.transfer_rate_mib_s, disk_load);
        self.workers.spawn_task(Role::Chunk, async move |lifecycle| {
            checkpoint_threads::run_chunk_worker(&lifecycle, &store, pacer, commands, &runner)
                .await;
            Ok(())
        });
        sender
    }

    fn create_history_runners(&mut self) -> Result<Vec<HistoryRunner>, ReplicaError> {
        let StartContext { config, disk_load, archive, .. } = self.context;
        if let Some(archive) = archive.clone() {
            // The other tasks are awaited, and may be waiting for an archive that hangs.
            self.workers.add_stop_action(move || archive.storage.cancel_calls());
        }
        let create_runner = |worker_id| {
            let rate_mib_s = config.storage.transfer_rate_mib_s;
            HistoryRunner::new(
                worker_id,
                &mut self.workers,
                &self.store,
                rate_mib_s,
                disk_load,
                &self.protocol,
            )
        };
        HistoryWorkerId::ALL.into_iter().map(create_runner).collect()
    }

    fn create_store_context(&mut self) -> Result<Arc<StoreContext>, ReplicaError> {
        let StartContext { config, lifecycle, disk_load, .. } = self.context;
        let thread_count = config.storage.chunk_read_thread_count;
        let mut start_read_pool =
            |class| ReadPool::new(lifecycle, &mut self.workers, class, thread_count);
        let history_pacer = Pacer::for_log_reads(config.storage.transfer_rate_mib_s, disk_load);
        Ok(Arc::new(StoreContext {
            lifecycle: Arc::clone(lifecycle),
            store: Arc::clone(&self.store),
            protocol: Arc::clone(&self.protocol),
            read_pool: start_read_pool(ThreadClass::Interactive)?,
            background_read_pool: start_read_pool(ThreadClass::Background)?,
            read_budget: chunks::ReadBudget::new(disk_load),
            remote_read_permits: chunks::RemotePermits::new(query_threads::MAX_REMOTE_THREAD_COUNT),
            disk_load: Arc::clone(disk_load),
            restore_pacer: Mutex::new(self.context.create_restore_pacer()),
            history_pacer: Mutex::new(history_pacer),
            checkpoint_rate_mib_s: config.storage.checkpoint_rate_mib_s,
        }))
    }

    /// The executor begins when `start_signal` is closed.
    fn start_executor(
        &mut self,
        state_machine: impl StateMachine + Send + 'static,
        clients: ClientOutput,
        checkpointer_commands: UnboundedSender<CheckpointerCommand>,
        start_signal: oneshot::Receiver<()>,
    ) -> Result<UnboundedSender<ExecutorCommand>, ReplicaError> {
        let (sender, commands) = unbounded_channel();
        let (store_context, memory_plan) =
            (self.create_store_context()?, self.context.memory_plan.clone());
        let query_pool = QueryPool::new(&mut self.workers, &clients, &self.protocol)?;
        query_pool.limit_remote_reads(&store_context.remote_read_permits);
        let revocation_file = RevocationFile::load_keys(self.context.config, self.context.replica);
        clients.revoke_keys(&revocation_file.list_revocations());
        self.workers.spawn_task(Role::Apply, async move |_| {
            // A restore may take all threads that the limit allows, so it waits until `start` has returned.
            let _ = start_signal.await;
            apply_thread::run_executor(
                &store_context,
                state_machine,
                memory_plan,
                commands,
                &checkpointer_commands,
                &clients,
                &query_pool,
                revocation_file,
            )
            .await
        });
        Ok(sender)
    }
}
