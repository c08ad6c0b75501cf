//! Nodes that run many groups.

use std::fs;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tempfile::TempDir;
use vsrlog::node::{Node, NodeId, create_deployment, format_group, generate_group_id};
use vsrlog::testing::{TEST_TIMEOUT, find_free_address};
use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, Client, ClientOptions, Config, Connector,
    CreateError, LogClient, OpNumber, PlainLog, Replica, ReplicaError, ReplicaId, ReplicaLocation,
    ReplicaOptions, Snapshot, StateMachine,
};
use vsrlog_storage::{FileDisk, LogIterator, StorageError};

use crate::fixture::{
    RequestCounter, commit_requests, create_client_options, create_directory, get_count, wait_until,
};

pub(crate) const ALL_NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

pub(crate) struct Deployment {
    pub(crate) nodes: Vec<Node>,
    pub(crate) config: Config,
    pub(crate) directory: TempDir,
}

impl Deployment {
    pub(crate) fn start(node_count: u16) -> Self {
        let directory = create_directory();
        let create_location = |_| ReplicaLocation::new(find_free_address().unwrap().to_string(), 0);
        let mut config = create_deployment(
            directory.path(),
            &Vec::from_iter((0..node_count).map(create_location)),
        )
        .unwrap();
        config.storage.checkpoint_interval_mib = Some(1);
        (config.storage.segment_size_mib, config.storage.log_retention_mib) = (1, 0);
        let nodes = (0..node_count).map(|id| Node::start(&config, NodeId(id)).unwrap()).collect();
        Self { nodes, config, directory }
    }

    pub(crate) fn create_group(&self, members: &[NodeId]) -> Config {
        let route = self.config.create_route(generate_group_id(), "group", members).unwrap();
        let group = self.config.to_group_config(&route).unwrap();
        members.iter().for_each(|&id| format_group(&group, id).unwrap());
        group
    }

    pub(crate) fn start_replica(
        &self,
        group: &Config,
        id: NodeId,
        state_machine: impl StateMachine + Send + 'static,
    ) -> Replica {
        self.nodes[id.to_index()]
            .start_replica(group, ReplicaOptions::default(), state_machine)
            .unwrap()
    }

    pub(crate) fn start_group<S: StateMachine + Send + 'static>(
        &self,
        group: &Config,
        create_state_machine: impl Fn() -> S,
    ) -> Vec<Replica> {
        (0..self.nodes.len() as u16)
            .map(NodeId)
            .filter(|&id| group.get_replica_on_node(id).is_ok())
            .map(|id| self.start_replica(group, id, create_state_machine()))
            .collect()
    }
}

pub(crate) async fn connect_client(group: &Config) -> Client {
    Connector::new(group, create_client_options()).unwrap().connect().await.unwrap()
}

async fn assert_count(group: &Config, client: &Client, expected: u64) {
    for id in group.iter_replica_ids() {
        assert_eq!(get_count(&client.read_from(id, "").await.unwrap()), expected, "replica {id}");
    }
}

/// Panics at the request `panic`. At `stall`, it waits for the mutex.
#[derive(Default)]
struct FaultyCounter(RequestCounter, Arc<Gate>);

#[derive(Default)]
struct Gate {
    mutex: Mutex<()>,
    stall_count: AtomicUsize,
}

impl StateMachine for FaultyCounter {
    fn get_name() -> &'static str {
        "faulty"
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        assert_ne!(request, b"panic", "injected panic");
        if request == b"stall" {
            self.1.stall_count.fetch_add(1, Ordering::SeqCst);
            drop(self.1.mutex.lock());
        }
        self.0.apply(context, request)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.0.read(query)
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.0.capture()
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        self.0.restore(checkpoint)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn groups_on_different_nodes_keep_their_own_requests_through_the_loss_and_restart_of_nodes() {
    let mut deployment = Deployment::start(4);
    let list_members =
        |index: u16| Vec::from_iter((0..4).filter(|&id| id != index % 4).map(NodeId));
    let groups = Vec::from_iter((0..12).map(|index| deployment.create_group(&list_members(index))));
    let start_groups = |deployment: &Deployment| {
        Vec::from_iter(
            groups.iter().flat_map(|group| deployment.start_group(group, RequestCounter::default)),
        )
    };
    let replicas = start_groups(&deployment);
    let clients = join_all(groups.iter().map(connect_client)).await;
    // A peer may have dialed before the kernel could route its packets.
    let count_forwarded_packets = || -> u64 {
        deployment
            .nodes
            .iter()
            .map(|node| node.get_transport_statistics().forwarded_packet_count)
            .sum()
    };
    let forwarded_packet_count = count_forwarded_packets();
    // Each group has another count.
    join_all((100..).zip(&clients).map(|(count, client)| commit_requests(client, 0, count))).await;
    assert_eq!(count_forwarded_packets(), forwarded_packet_count);
    for node in &deployment.nodes {
        assert_eq!(node.get_transport_statistics().rejected_message_count, 0);
    }

    drop(deployment.nodes.remove(0));
    join_all((100..).zip(&clients).map(|(count, client)| commit_requests(client, count, 10))).await;

    // The stopped replicas still exist, and hold neither the port nor a directory.
    deployment.nodes.iter().for_each(|node| node.shutdown().unwrap());
    replicas.iter().for_each(|replica| replica.wait().unwrap());
    deployment.nodes =
        Vec::from_iter((0..4).map(|id| Node::start(&deployment.config, NodeId(id)).unwrap()));
    let _replicas = start_groups(&deployment);
    for ((count, client), group) in (110..).zip(&clients).zip(&groups) {
        commit_requests(client, count, 1).await;
        assert_count(group, client, count + 1).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn erased_replica_copies_only_its_own_group() {
    let deployment = Deployment::start(3);
    let groups = [(); 2].map(|()| deployment.create_group(&ALL_NODES));
    let mut replicas =
        groups.each_ref().map(|group| deployment.start_group(group, PlainLog::default));
    let create_record =
        |group_index: usize, index: usize| format!("{group_index}:{index};").repeat(5_000);
    let logs = join_all(groups.iter().map(connect_client)).await.into_iter().map(LogClient::new);
    let logs = Vec::from_iter(logs);
    for index in 0..200 {
        for (group_index, log) in logs.iter().enumerate() {
            log.append(create_record(group_index, index)).await.unwrap();
        }
    }
    wait_until("the logs are trimmed", || {
        replicas.iter().flatten().all(|replica| replica.get_status().trimmed_op.0 > 0)
    })
    .await;

    // Each is replaced in turn, so that the records which remain are all copies.
    for id in ALL_NODES {
        for (group, replicas) in groups.iter().zip(&mut replicas) {
            replicas[id.to_index()].shutdown().unwrap();
            fs::remove_dir_all(&group.replicas[id.to_index()].data_directory).unwrap();
            replicas[id.to_index()] = deployment.start_replica(group, id, PlainLog::default());
        }
        wait_until("the replacements have the history", || {
            let mut statuses = replicas.iter().map(|replicas| replicas[id.to_index()].get_status());
            statuses.all(|status| {
                status.is_ready()
                    && status.history.is_some_and(|history| history.missing_bytes == 0)
            })
        })
        .await;
    }
    for (group_index, log) in logs.iter().enumerate() {
        let mut subscription = log.subscribe(OpNumber(1));
        for index in 0..200 {
            assert!(
                subscription.next_record().await.unwrap().body == create_record(group_index, index)
            );
        }
    }
}

fn list_journal_markers(group: &Config, id: NodeId) -> Vec<std::path::PathBuf> {
    let entries = fs::read_dir(&group.replicas[id.to_index()].data_directory).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.filter(|path| path.to_string_lossy().contains("/uses-journal-")).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn busy_groups_share_a_journal_and_recover_from_their_peers_if_it_is_lost() {
    let mut deployment = Deployment::start(3);
    let groups = [(); 16].map(|()| deployment.create_group(&ALL_NODES));
    let start_groups = |deployment: &Deployment| {
        groups.each_ref().map(|group| deployment.start_group(group, RequestCounter::default))
    };
    let replicas = start_groups(&deployment);
    let clients = join_all(groups.iter().map(connect_client)).await;
    let (deadline, mut request_count) = (Instant::now() + TEST_TIMEOUT, 0);
    let markers = loop {
        join_all(clients.iter().map(|client| commit_requests(client, request_count, 1))).await;
        request_count += 1;
        let list_markers = |group| list_journal_markers(group, NodeId(0));
        let markers = Vec::from_iter(groups.iter().flat_map(list_markers));
        if !markers.is_empty() {
            break markers;
        }
        assert!(Instant::now() < deadline, "no group uses the journal");
    };
    drop(replicas);
    deployment.nodes.clear();
    assert!(groups.iter().all(|group| list_journal_markers(group, NodeId(0)).is_empty()));

    markers.iter().for_each(|path| fs::write(path, "").unwrap());
    deployment.nodes = ALL_NODES.map(|id| Node::start(&deployment.config, id).unwrap()).into();
    let directory = markers[0].parent().unwrap();
    let group = groups.iter().find(|group| group.replicas[0].data_directory == directory).unwrap();
    drop(deployment.start_replica(group, NodeId(0), RequestCounter::default()));
    let log = LogIterator::open(Arc::new(FileDisk::open_read_only(directory).unwrap())).unwrap();
    assert!(log.get_stored_state().durable_state.is_empty);
    drop(log);

    let replicas = start_groups(&deployment);
    wait_until("all replicas are ready", || {
        replicas.iter().flatten().all(|replica| replica.get_status().is_ready())
    })
    .await;
    for (group, client) in groups.iter().zip(&clients) {
        assert_count(group, client, request_count).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[expect(clippy::await_holding_lock, reason = "the lock stalls the state machines")]
async fn stalled_and_panicking_groups_stop_only_themselves() {
    let deployment = Deployment::start(3);
    let gate = Arc::new(Gate::default());
    // More groups stall than a node applies at a time.
    let groups = [(); 12].map(|()| deployment.create_group(&ALL_NODES));
    let create_counter = || FaultyCounter(RequestCounter::default(), Arc::clone(&gate));
    let replicas = groups.each_ref().map(|group| deployment.start_group(group, create_counter));
    let clients = join_all(groups.iter().map(connect_client)).await;
    let [healthy_client, failed_client, stalled_clients @ ..] = &clients[..] else {
        unreachable!()
    };
    join_all(clients.iter().map(|client| commit_requests(client, 0, 1))).await;

    let guard = gate.mutex.lock().unwrap();
    let stalled_calls = Vec::from_iter(stalled_clients.iter().map(|client| client.submit("stall")));
    let large_calls =
        Vec::from_iter((0..24).map(|_| stalled_clients[0].submit(vec![0; 512 << 10])));
    let is_stalled =
        || gate.stall_count.load(Ordering::SeqCst) == ALL_NODES.len() * stalled_clients.len();
    wait_until("every replica of those groups stalls", is_stalled).await;
    let _failed_call = failed_client.submit("panic");
    let (result, ..) = futures_util::future::select_all(
        replicas[1].iter().map(|replica| Box::pin(replica.wait_async())),
    )
    .await;
    assert!(matches!(result, Err(ReplicaError::StateMachinePanic { .. })), "{result:?}");
    commit_requests(healthy_client, 1, 1_000).await;
    assert_count(&groups[0], healthy_client, 1_001).await;

    drop(guard);
    for call in stalled_calls {
        assert_eq!(get_count(&call.await.unwrap()), 2);
    }
    for (count, call) in (3..).zip(large_calls) {
        assert_eq!(get_count(&call.await.unwrap()), count);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn groups_replace_a_failed_node_without_their_own_timeout() {
    const SUSPICION_TIMEOUT: Duration = Duration::from_secs(30);
    let mut deployment = Deployment::start(3);
    let groups = [(); 8].map(|()| {
        let mut group = deployment.create_group(&ALL_NODES);
        group.protocol.suspicion_timeout_ms = SUSPICION_TIMEOUT.as_millis() as u64;
        group
    });
    let replicas =
        groups.each_ref().map(|group| deployment.start_group(group, RequestCounter::default));
    wait_until("all replicas are ready", || {
        replicas.iter().flatten().all(|replica| replica.get_status().is_ready())
    })
    .await;
    let failed_id = replicas[0][0].get_status().primary;

    let failure_time = Instant::now();
    drop(deployment.nodes.remove(failed_id.to_index()));
    wait_until("every group has a primary on another node", || {
        let is_other_primary = |replica: &Replica| {
            let status = replica.get_status();
            status.is_ready() && status.primary == status.id && status.id != failed_id
        };
        replicas.iter().all(|replicas| replicas.iter().any(is_other_primary))
    })
    .await;
    // The last heartbeat was up to a third of the timeout before the failure.
    assert!(failure_time.elapsed() < SUSPICION_TIMEOUT * 2 / 3);
    let clients = join_all(groups.iter().map(connect_client)).await;
    join_all(clients.iter().map(|client| commit_requests(client, 0, 1))).await;
}

#[tokio::test]
async fn idle_groups_have_no_threads() {
    // No other test has this id, so the names of the threads identify the node.
    let (deployment, id) = (Deployment::start(14), NodeId(13));
    let groups = [(); 50].map(|()| deployment.create_group(&[id]));
    let _replicas =
        groups.each_ref().map(|group| deployment.start_group(group, RequestCounter::default));
    let clients = join_all(groups.iter().map(connect_client)).await;
    join_all(clients.iter().map(|client| commit_requests(client, 0, 1))).await;
    wait_until("the node has fewer threads than groups", || {
        let names = fs::read_dir("/proc/self/task")
            .unwrap()
            .filter_map(|task| fs::read(task.ok()?.path().join("comm")).ok());
        (1..groups.len()).contains(&names.filter(|name| name.starts_with(b"vsr13-")).count())
    })
    .await;
}

#[tokio::test]
async fn client_of_a_group_that_does_not_run_learns_that_and_continues_once_it_does() {
    let deployment = Deployment::start(1);
    let group = deployment.create_group(&ALL_NODES[..1]);
    let mut own_id_group = group.clone();
    own_id_group.cluster_id = deployment.config.cluster_id;
    let error = Connector::new(&deployment.config, create_client_options()).err().unwrap();
    assert!(error.to_string().contains("it describes a deployment"), "{error}");
    for config in [&group, &own_id_group] {
        let options =
            ClientOptions { connect_timeout: Duration::from_secs(2), ..create_client_options() };
        let error = Connector::new(config, options).unwrap().connect().await.unwrap_err();
        assert!(error.to_string().contains("the node does not run the group"), "{error}");
    }

    let client =
        Connector::new(&group, create_client_options()).unwrap().connect_in_background().unwrap();
    for earlier_count in 0..2 {
        let call = client.submit("");
        let replica = deployment.start_replica(&group, NodeId(0), RequestCounter::default());
        assert_eq!(get_count(&call.await.unwrap()), earlier_count + 1);
        let error = LogClient::new(client.clone()).append("").await.unwrap_err();
        assert!(error.to_string().contains("the cluster runs"), "{error}");
        tokio::time::timeout(TEST_TIMEOUT, replica.shutdown_async()).await.unwrap().unwrap();
    }
}

#[test]
fn bad_groups_are_refused_with_their_cause() {
    let deployment = Deployment::start(2);
    let Deployment { config, nodes, .. } = &deployment;
    let assert_error = |error: &dyn std::fmt::Display, expected: &str| {
        assert!(error.to_string().contains(expected), "{error}");
    };
    for (id, members, expected) in [
        (config.cluster_id, &[0][..], "the id of the deployment"),
        (generate_group_id(), &[0, 2], "nodes[2] is missing"),
        (generate_group_id(), &[1, 1], "replica 1 is on node 1, which has another"),
        (generate_group_id(), &[], "replicas"),
    ] {
        let members = Vec::from_iter(members.iter().copied().map(NodeId));
        assert_error(&config.create_route(id, "group", &members).unwrap_err(), expected);
    }

    let error = config.create_route(generate_group_id(), "a b", &ALL_NODES[..1]).unwrap_err();
    assert_error(&error, "the group name \"a b\" is invalid");

    let group = deployment.create_group(&ALL_NODES[..1]);
    let result =
        Replica::start(&group, ReplicaId(0), ReplicaOptions::default(), PlainLog::default());
    assert_error(&result.unwrap_err(), "use Node::start_replica");
    let group_directory = group.replicas[0].data_directory.parent().unwrap();
    assert!(matches!(format_group(&group, NodeId(0)), Err(CreateError::AlreadyExists(_))));
    // The other directory is the catalog's.
    assert_eq!(fs::read_dir(group_directory).unwrap().count(), 2);
    assert_error(&format_group(&group, NodeId(1)).unwrap_err(), "node 1 is no member");

    let start_replica = |index: usize, group: &Config| {
        nodes[index].start_replica(group, ReplicaOptions::default(), PlainLog::default())
    };
    let replica = start_replica(0, &group).unwrap();
    assert!(matches!(start_replica(0, &group), Err(ReplicaError::Storage { .. })));
    assert_error(&start_replica(1, &group).unwrap_err(), "node 1 is no member");
    assert_error(&start_replica(0, config).unwrap_err(), "Config::to_group_config");
    let mut other_group = group.clone();
    other_group.replicas[0].data_directory = group_directory.join("other");
    assert_error(&start_replica(0, &other_group).unwrap_err(), "already runs on this node");
    other_group.replicas[0].address = format!("0@{}", find_free_address().unwrap());
    assert_error(&start_replica(0, &other_group).unwrap_err(), "expected that of node 0");
    assert!(matches!(Node::start(config, NodeId(0)), Err(ReplicaError::Storage { .. })));

    nodes[0].shutdown().unwrap();
    replica.wait().unwrap();
    assert!(matches!(start_replica(0, &group), Err(ReplicaError::NodeStopped)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_group_is_locked_without_descriptors_and_has_small_files() {
    let deployment = Deployment::start(1);
    let group = deployment.create_group(&ALL_NODES[..1]);
    let (replicas, directory) =
        (deployment.start_group(&group, PlainLog::default), &group.replicas[0].data_directory);
    LogClient::new(connect_client(&group).await).append("record").await.unwrap();
    wait_until("the group has no descriptor", || {
        let mut paths = fs::read_dir("/proc/self/fd")
            .unwrap()
            .filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
        !paths.any(|path| path.to_string_lossy().contains(&group.cluster_id.to_string()))
    })
    .await;
    wait_until("the node has a reserve", || {
        replicas[0].get_status().disk.is_some_and(|disk| disk.reserve_bytes >= 12 << 20)
    })
    .await;
    let sizes =
        fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len());
    assert!(sizes.sum::<u64>() < 1 << 20 && !directory.join("reserve").exists());
    assert!(matches!(FileDisk::open_read_only(directory), Err(StorageError::DirectoryLocked(_))));
    replicas[0].shutdown_async().await.unwrap();
    FileDisk::open(directory).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn group_whose_directory_is_replaced_stops_and_does_not_write_to_the_replacement() {
    let deployment = Deployment::start(1);
    let group = deployment.create_group(&ALL_NODES[..1]);
    let (replicas, directory) = (
        deployment.start_group(&group, RequestCounter::default),
        &group.replicas[0].data_directory,
    );
    let client = connect_client(&group).await;
    commit_requests(&client, 0, 1).await;
    fs::rename(directory, directory.with_extension("moved")).unwrap();
    fs::create_dir(directory).unwrap();
    let call = client.submit("");
    let error = replicas[0].wait_async().await.unwrap_err();
    assert!(error.to_string().contains("while the replica was using it"), "{error}");
    client.close().await;
    assert!(call.await.is_err());
    assert_eq!(fs::read_dir(directory).unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn groups_on_a_full_disk_keep_their_records_and_continue_once_it_has_space() {
    let disk = vsrlog_harness::SmallFileSystem::mount(96).unwrap();
    let location = ReplicaLocation::new(find_free_address().unwrap(), 0);
    let config = create_deployment(disk.get_path().join("deployment"), &[location]).unwrap();
    let nodes = vec![Node::start(&config, NodeId(0)).unwrap()];
    let deployment = Deployment { nodes, config, directory: create_directory() };
    let groups = [(); 12].map(|()| deployment.create_group(&ALL_NODES[..1]));
    let replicas = Vec::from_iter(
        groups.iter().flat_map(|group| deployment.start_group(group, PlainLog::default)),
    );
    let logs = Vec::from_iter(
        join_all(groups.iter().map(connect_client)).await.into_iter().map(LogClient::new),
    );
    let (ballast_path, is_released) =
        (disk.get_path().join("ballast"), &std::cell::Cell::new(false));
    fs::write(&ballast_path, vec![1; 56 << 20]).unwrap();

    let create_record = |index: u32| index.to_le_bytes().repeat(4 << 10);
    let append_records = async |log: &LogClient| {
        let mut count = 0;
        while !is_released.get() {
            log.append(create_record(count)).await.unwrap();
            count += 1;
        }
        count
    };
    let release_space = async {
        wait_until("every group has found the disk full", || {
            replicas.iter().all(|replica| {
                replica.get_status().disk.is_some_and(|disk| disk.remaining_bytes == 0)
            })
        })
        .await;
        is_released.set(true);
        fs::remove_file(&ballast_path).unwrap();
    };
    let (counts, ()) = tokio::join!(join_all(logs.iter().map(append_records)), release_space);
    for (log, count) in logs.iter().zip(counts) {
        log.append(create_record(count)).await.unwrap();
        let mut subscription = log.subscribe(OpNumber(1));
        for index in 0..=count {
            assert!(subscription.next_record().await.unwrap().body == create_record(index));
        }
    }
}
