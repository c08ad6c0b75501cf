//! Data directories that vanish, that belong to another state machine, or that are used twice.

use std::fs;
use std::path::Path;

use serde::{Deserialize, Serialize};
use vsrlog::backup::{Repository, create_backup, restore_backup};
use vsrlog::testing::{TEST_TIMEOUT, TestCluster, find_free_address};
use vsrlog::{
    ApplyContext, ClientError, Config, Connector, Execution, LogClient, PlainLog, Replica,
    ReplicaError, ReplicaId, ReplicaLocation, ReplicaOptions, StateMachine, TypedClient,
    TypedStateMachine,
};

use crate::fixture::{
    RequestCounter, assert_count, commit_requests, compute_checksums, create_client_options,
    create_directory, create_without_idle_checkpoints, read_requests, wait_for_error, wait_until,
};

const FIRST: ReplicaId = ReplicaId(0);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Sum<const NAME_INDEX: usize = 0> {
    total: u64,
}

impl<const NAME_INDEX: usize> TypedStateMachine for Sum<NAME_INDEX> {
    const NAME: &'static str =
        ["sum", "other-sum", "", "a-name-that-has-more-than-32-bytes"][NAME_INDEX];
    type Request = u64;
    type Reply = u64;
    type Query = ();
    type Answer = u64;

    fn apply_request(&mut self, _: &ApplyContext, amount: u64) -> u64 {
        self.total += amount;
        self.total
    }

    fn answer_query(&self, (): ()) -> u64 {
        self.total
    }
}

pub(crate) fn copy_directory(source: &Path, target: &Path) {
    fs::create_dir_all(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        // A running replica renames its spare segments.
        if entry.file_type().unwrap().is_file() {
            let _ = fs::copy(entry.path(), target.join(entry.file_name()));
        }
    }
}

#[track_caller]
fn expect_refusal(
    config: &Config,
    state_machine: impl StateMachine + Send + 'static,
    expected: &str,
) {
    let directory = &config.replicas[0].data_directory;
    let checksums = compute_checksums(directory);
    let error = Replica::start(config, FIRST, Default::default(), state_machine).unwrap_err();
    assert!(error.to_string().contains(expected), "{error}");
    assert_eq!(compute_checksums(directory), checksums);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_acknowledged_into_a_deleted_moved_or_replaced_directory() {
    let changes: [fn(&Path); 3] = [
        |path| {
            // The replica may create a spare segment meanwhile.
            while path.exists() && fs::remove_dir_all(path).is_err() {}
        },
        |path| fs::rename(path, path.with_extension("moved")).unwrap(),
        |path| {
            fs::rename(path, path.with_extension("moved")).unwrap();
            copy_directory(&path.with_extension("moved"), path);
        },
    ];
    for change_directory in changes {
        let mut cluster = TestCluster::start(1, RequestCounter::default).unwrap();
        let client = cluster.connect_client().await.unwrap();
        commit_requests(&client, 0, 3).await;
        change_directory(cluster.get_data_directory(FIRST));
        let call = client.submit("lost");
        let error = wait_for_error(&mut cluster, FIRST).await;
        assert!(matches!(error, ReplicaError::Storage { .. }), "{error}");
        client.close().await;
        assert!(call.await.is_err());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replica_stops_for_the_loss_of_a_file_that_it_is_not_writing_and_then_recovers() {
    let mut cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    for (name, count) in [("superblock-b", 0), ("superblock-a", 3)] {
        commit_requests(&client, count, 3).await;
        let directory = cluster.get_data_directory(FIRST).to_owned();
        fs::write(directory.join("unrelated"), "").unwrap();
        fs::remove_file(directory.join("unrelated")).unwrap();
        fs::remove_file(directory.join(name)).unwrap();
        let error = wait_for_error(&mut cluster, FIRST).await.to_string();
        assert!(error.contains(&format!("{name} was deleted")), "{error}");
        cluster.start_replica(FIRST).unwrap();
        cluster.wait_until_ready().unwrap();
    }
    assert_count(&cluster, &client, 6).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn directory_and_its_restored_backup_refuse_another_state_machine() {
    let mut cluster = TestCluster::start(1, PlainLog::default).unwrap();
    LogClient::new(cluster.connect_client().await.unwrap()).append("a").await.unwrap();
    cluster.stop_all_replicas().unwrap();
    let (config, directory) = (cluster.get_config(), create_directory());
    let backup = directory.path().join("backup");
    create_backup(config, cluster.get_data_directory(FIRST), &backup, &Default::default()).unwrap();
    let locations = [ReplicaLocation::new(find_free_address().unwrap(), 0)];
    let (repository, target) = (Repository::open(backup).unwrap(), directory.path().join("new"));
    let (restored_config, _) = restore_backup(&repository, None, target, &locations).unwrap();
    for config in [config, &restored_config] {
        let expected = "belongs to the state machine \"vsrlog\", and this program has";
        expect_refusal(config, RequestCounter::default(), expected);
        expect_refusal(config, Sum::<0>::default(), expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn state_machines_that_differ_only_in_name_share_no_directory_and_no_client() {
    let mut cluster = TestCluster::start(1, Sum::<0>::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    let error = TypedClient::<Sum<1>>::new(client.clone()).submit(&5).await.unwrap_err();
    assert!(matches!(error, ClientError::WrongStateMachine { .. }), "{error}");
    assert_eq!(TypedClient::<Sum>::new(client).submit(&1).await.unwrap().value, 1);
    cluster.stop_all_replicas().unwrap();

    let config = cluster.get_config();
    expect_refusal(config, Sum::<1>::default(), "belongs to the state machine \"sum\"");
    expect_refusal(config, Sum::<2>::default(), "must have 1 to 32 bytes");
    expect_refusal(config, Sum::<3>::default(), "must have 1 to 32 bytes");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unnamed_directory_gets_a_name_only_from_a_state_machine_that_can_read_it() {
    for checkpoint_interval_bytes in [1 << 30, 1_000] {
        let mut cluster = create_without_idle_checkpoints(1, Sum::<1>::default);
        cluster.get_config_mut().protocol.checkpoint_interval_bytes = checkpoint_interval_bytes;
        cluster.start_stopped_replicas().unwrap();
        let client = TypedClient::<Sum<1>>::new(cluster.connect_client().await.unwrap());
        for _ in 0..30 {
            client.submit(&1).await.unwrap();
        }
        // A backup ends at the last op that the disk records as committed.
        client.submit(&0).await.unwrap();
        let has_checkpoint = checkpoint_interval_bytes == 1_000;
        wait_until("a checkpoint is saved", || {
            !has_checkpoint || cluster.get_replica(FIRST).get_status().checkpoint.head.op.0 > 0
        })
        .await;
        if !has_checkpoint {
            assert_eq!(cluster.get_replica(FIRST).get_status().checkpoint.head.op.0, 0);
        }
        cluster.stop_all_replicas().unwrap();
        let directory = create_directory();
        let config = restore_without_name(&cluster, directory.path());
        expect_refusal(&config, PlainLog::default(), "another program's data");
        if has_checkpoint {
            expect_refusal(&config, RequestCounter::default(), "another program's data");
        }

        let replica = Replica::start(&config, FIRST, Default::default(), Sum::<0>::default());
        let client = TypedClient::<Sum>::connect(&config).await.unwrap();
        assert_eq!(client.submit(&1).await.unwrap().value, 31);
        drop(replica.unwrap());
        expect_refusal(&config, Sum::<1>::default(), "belongs to the state machine \"sum\"");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unnamed_plain_log_is_refused_by_a_state_machine_without_a_validator() {
    let mut cluster = TestCluster::start(1, PlainLog::default).unwrap();
    LogClient::new(cluster.connect_client().await.unwrap()).append("record").await.unwrap();
    cluster.stop_all_replicas().unwrap();
    let directory = create_directory();
    let config = restore_without_name(&cluster, directory.path());

    expect_refusal(&config, RequestCounter::default(), "another program's data");
    drop(Replica::start(&config, FIRST, Default::default(), PlainLog::default()).unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unnamed_typed_service_is_refused_by_a_state_machine_without_a_validator() {
    let mut cluster = TestCluster::start(1, Sum::<1>::default).unwrap();
    let client = TypedClient::<Sum<1>>::new(cluster.connect_client().await.unwrap());
    for amount in [1, 2] {
        client.submit(&amount).await.unwrap();
    }
    cluster.stop_all_replicas().unwrap();
    let directory = create_directory();
    let config = restore_without_name(&cluster, directory.path());

    expect_refusal(&config, RequestCounter::default(), "--adopt-directory");
    Replica::start(&config, FIRST, Default::default(), Sum::<1>::default()).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn state_machine_without_a_validator_adopts_its_unnamed_directory_with_the_option() {
    let mut cluster = TestCluster::start(1, crate::survivors::FixedCounter::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    client.submit("request").await.unwrap();
    let directory = create_directory();
    let config = restore_without_name(&cluster, directory.path());
    cluster.stop_all_replicas().unwrap();
    expect_refusal(&config, RequestCounter::default(), "--adopt-directory");

    for adopt_directory in [true, false] {
        let options = vsrlog::ReplicaOptions { adopt_directory, ..Default::default() };
        let _replica = Replica::start(&config, FIRST, options, RequestCounter::default()).unwrap();
        let client =
            Connector::new(&config, create_client_options()).unwrap().connect().await.unwrap();
        assert_eq!(crate::fixture::get_count(&client.read("").await.unwrap()), 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_of_another_state_machine_sends_nothing() {
    let mut cluster = TestCluster::create(1, RequestCounter::default).unwrap();
    let connector = Connector::new(cluster.get_config(), create_client_options()).unwrap();
    let client = connector.connect_in_background().unwrap();
    let log = LogClient::new(client.clone());
    let (early_append, early_request) = (log.append("early"), client.submit("raw"));
    cluster.start_stopped_replicas().unwrap();
    let errors = [
        early_append.await.unwrap_err(),
        log.append("late").await.unwrap_err(),
        log.get_bounds().await.unwrap_err(),
        log.subscribe(vsrlog::OpNumber(1)).next_record().await.unwrap_err(),
    ];
    for error in errors {
        assert!(matches!(error, ClientError::WrongStateMachine { .. }), "{error}");
        assert_eq!(error.get_execution(), Execution::NotExecuted);
    }
    early_request.await.unwrap();
    cluster.stop_all_replicas().unwrap();
    assert_eq!(read_requests(&cluster, FIRST), ["raw"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replacement_with_another_state_machine_stops_and_leaves_its_directory_usable() {
    let mut cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    commit_requests(&client, 0, 3).await;
    // The lowest replica only dials, and the highest only accepts.
    for id in [FIRST, ReplicaId(2)] {
        cluster.stop_replica(id).unwrap();
        cluster.erase_replica(id).unwrap();
        let replica =
            Replica::start(cluster.get_config(), id, Default::default(), PlainLog::default());
        let stop = tokio::time::timeout(TEST_TIMEOUT, replica.unwrap().wait_async()).await;
        assert!(matches!(stop, Ok(Err(ReplicaError::WrongProgram(_)))), "{stop:?}");
        cluster.start_replica(id).unwrap();
        cluster.wait_until_ready().unwrap();
    }
    assert_count(&cluster, &client, 3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clone_of_a_running_replica_stops_and_the_original_keeps_its_connections() {
    let cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    commit_requests(&client, 0, 3).await;
    for (id, is_copy, has_own_address) in [(0, true, true), (1, false, true), (2, true, false)] {
        let (id, directory) = (ReplicaId(id), create_directory());
        if is_copy {
            copy_directory(cluster.get_data_directory(id), directory.path());
        }
        let mut config = cluster.get_config().clone();
        let (clone_config, address) =
            (&mut config.replicas[id.to_index()], find_free_address().unwrap());
        clone_config.data_directory = directory.path().to_owned();
        if has_own_address {
            clone_config.address = address.to_string();
        } else {
            clone_config.listen_address = Some(address.to_string());
        }
        let clone =
            Replica::start(&config, id, Default::default(), RequestCounter::default()).unwrap();
        let stop = tokio::time::timeout(TEST_TIMEOUT, clone.wait_async()).await;
        assert!(matches!(stop, Ok(Err(ReplicaError::Duplicate { .. }))), "{stop:?}");
        assert_ne!(clone.get_status().standing, vsrlog::Standing::Verified);
        cluster.wait_until_ready().unwrap();
    }
    commit_requests(&client, 3, 3).await;
    assert_count(&cluster, &client, 6).await;
}

/// Makes the backup in `directory` one of release 0.1.0, which wrote no name of the state machine. The
/// later fields of the catalog are then ignored.
fn convert_to_first_format(directory: &std::path::Path) {
    let (line, bytes) = (b"vsrlog backup 1\n", fs::read(directory.join("catalog")).unwrap());
    let content = &bytes[line.len() + size_of::<vsrlog::Checksum>()..];
    let checksum = vsrlog::Checksum::compute(content);
    fs::write(directory.join("catalog"), [&line[..], &checksum.0, content].concat()).unwrap();
    for name in ["catalog-copy", "state-machine"] {
        fs::remove_file(directory.join(name)).unwrap();
    }
}

/// Copies the stopped `cluster` to a new one in `directory`, whose data directory has no name.
fn restore_without_name<S>(cluster: &TestCluster<S>, directory: &Path) -> Config {
    let (backup, target) = (directory.join("backup"), directory.join("new"));
    let source = cluster.get_data_directory(FIRST);
    create_backup(cluster.get_config(), source, &backup, &Default::default()).unwrap();
    convert_to_first_format(&backup);
    let locations = [ReplicaLocation::new(find_free_address().unwrap(), 0)];
    let repository = Repository::open(backup).unwrap();
    restore_backup(&repository, None, target, &locations).unwrap().0
}

/// The copy is made before the other replicas are added, or while they are standbys.
#[tokio::test(flavor = "multi_thread")]
async fn directory_from_before_the_cluster_grew_starts_no_view_alone() {
    for copy_name in ["initial", "with-standbys"] {
        let mut cluster = TestCluster::create(1, RequestCounter::default).unwrap();
        let (directory, copies) =
            (cluster.get_data_directory(FIRST).to_owned(), create_directory());
        copy_directory(&directory, &copies.path().join("initial"));
        cluster.start_replica(FIRST).unwrap();
        let (operator, mut added) = (cluster.connect_operator().await.unwrap(), Vec::new());
        for zone in [1, 2] {
            let id = cluster.add_standby(zone).await.unwrap();
            operator.wait_until_caught_up(id, |_| {}).await.unwrap();
            added.push(id);
        }
        cluster.stop_replica(FIRST).unwrap();
        copy_directory(&directory, &copies.path().join("with-standbys"));
        cluster.start_replica(FIRST).unwrap();
        cluster.wait_until_ready().unwrap();
        operator.change_voters(&added, &[], false).await.unwrap();
        let client = cluster.connect_client().await.unwrap();
        commit_requests(&client, 0, 3).await;

        cluster.stop_all_replicas().unwrap();
        fs::remove_dir_all(&directory).unwrap();
        copy_directory(&copies.path().join(copy_name), &directory);
        cluster.start_replica(FIRST).unwrap();
        wait_until("the replica waits for replica 1", || {
            let status = cluster.get_replica(FIRST).get_status();
            assert!(!status.is_serving, "the {copy_name} directory serves");
            status
                .wait_reason
                .is_some_and(|reason| reason.to_string().contains("reconnect replica 1"))
        })
        .await;

        cluster.start_stopped_replicas().unwrap();
        commit_requests(&client, 3, 1).await;
        assert_count(&cluster, &client, 4).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn directories_of_two_voters_from_before_the_cluster_grew_start_no_view() {
    let mut cluster = TestCluster::start(2, RequestCounter::default).unwrap();
    let (old_voters, copies) = ([FIRST, ReplicaId(1)], create_directory());
    let get_copy_path = |id: ReplicaId| copies.path().join(id.to_string());
    cluster.stop_all_replicas().unwrap();
    for id in old_voters {
        copy_directory(cluster.get_data_directory(id), &get_copy_path(id));
    }
    cluster.start_stopped_replicas().unwrap();
    let (operator, mut added) = (cluster.connect_operator().await.unwrap(), Vec::new());
    for zone in [2, 3, 4] {
        let id = cluster.add_standby(zone).await.unwrap();
        operator.wait_until_caught_up(id, |_| {}).await.unwrap();
        added.push(id);
    }
    operator.change_voters(&added, &[], false).await.unwrap();
    let client = cluster.connect_client().await.unwrap();
    commit_requests(&client, 0, 3).await;

    cluster.stop_all_replicas().unwrap();
    for id in old_voters {
        fs::remove_dir_all(cluster.get_data_directory(id)).unwrap();
        copy_directory(&get_copy_path(id), cluster.get_data_directory(id));
        cluster.start_replica(id).unwrap();
    }
    wait_until("both replicas are linked, and wait for replica 2", || {
        old_voters.into_iter().all(|id| {
            let status = cluster.get_replica(id).get_status();
            assert!(!status.is_serving, "the old directory of replica {id} serves");
            !status.linked_replicas.is_empty()
                && status
                    .wait_reason
                    .is_some_and(|reason| reason.to_string().contains("reconnect replica 2"))
        })
    })
    .await;

    cluster.start_stopped_replicas().unwrap();
    commit_requests(&client, 3, 1).await;
    assert_count(&cluster, &client, 4).await;
}

/// Asserts that replica 0 does not serve, and still waits for replica 1 after a second.
async fn assert_wait_for_empty_replica(cluster: &TestCluster<RequestCounter>) {
    let mut waiting_since = None;
    wait_until("replica 0 waits for replica 1", || {
        let status = cluster.get_replica(FIRST).get_status();
        assert!(!status.is_serving, "an empty replica confirmed the epoch");
        let expected = vsrlog::status::WaitReason::MembershipCheck { replica: ReplicaId(1) };
        status.wait_reason == Some(expected)
            && waiting_since.get_or_insert_with(std::time::Instant::now).elapsed().as_secs() >= 1
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn directory_from_before_the_cluster_grew_starts_no_view_beside_an_empty_replica() {
    for copy_name in ["initial", "with-standby"] {
        let mut cluster = TestCluster::create(1, RequestCounter::default).unwrap();
        let (directory, copies) =
            (cluster.get_data_directory(FIRST).to_owned(), create_directory());
        copy_directory(&directory, &copies.path().join("initial"));
        cluster.start_replica(FIRST).unwrap();
        let operator = cluster.connect_operator().await.unwrap();
        let added = cluster.add_standby(0).await.unwrap();
        operator.wait_until_caught_up(added, |_| {}).await.unwrap();
        cluster.stop_replica(FIRST).unwrap();
        copy_directory(&directory, &copies.path().join("with-standby"));
        cluster.start_replica(FIRST).unwrap();
        cluster.wait_until_ready().unwrap();
        operator.change_voters(&[added], &[], true).await.unwrap();
        let client = cluster.connect_client().await.unwrap();
        commit_requests(&client, 0, 3).await;

        cluster.stop_all_replicas().unwrap();
        fs::remove_dir_all(&directory).unwrap();
        copy_directory(&copies.path().join(copy_name), &directory);
        let added_directory = cluster.get_data_directory(added).to_owned();
        copy_directory(&added_directory, &copies.path().join("detached"));
        fs::remove_dir_all(&added_directory).unwrap();
        cluster.start_stopped_replicas().unwrap();
        assert_wait_for_empty_replica(&cluster).await;

        cluster.stop_replica(added).unwrap();
        fs::remove_dir_all(&added_directory).unwrap();
        copy_directory(&copies.path().join("detached"), &added_directory);
        cluster.start_replica(added).unwrap();
        commit_requests(&client, 3, 1).await;
        assert_count(&cluster, &client, 4).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_voter_restarts_beside_a_configured_replica_that_is_no_member() {
    let mut cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let membership = cluster.get_replica(FIRST).get_status().membership;
    let location = ReplicaLocation::new(find_free_address().unwrap(), 1);
    let directory = cluster.get_directory().to_owned();
    let other = cluster.get_config_mut().add_replica(location, &membership, &directory).unwrap();

    cluster.stop_all_replicas().unwrap();
    cluster.start_stopped_replicas().unwrap();
    assert_wait_for_empty_replica(&cluster).await;

    cluster.stop_all_replicas().unwrap();
    let options = vsrlog::ReplicaOptions { trust_disk: true, ..Default::default() };
    cluster.start_replica_with(FIRST, options, RequestCounter::default()).unwrap();
    let client = cluster.connect_client().await.unwrap();
    commit_requests(&client, 0, 2).await;

    cluster.stop_all_replicas().unwrap();
    cluster.get_config_mut().replicas[other.to_index()].is_removed = true;
    cluster.start_replica(FIRST).unwrap();
    commit_requests(&client, 2, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn trusted_disk_ends_the_wait_of_an_only_voter_with_a_restart_record() {
    let mut cluster = TestCluster::create(1, RequestCounter::default).unwrap();
    cluster.start_stopped_replicas().unwrap();
    cluster.add_standby(1).await.unwrap();
    let second_standby = cluster.add_standby(2).await.unwrap();
    cluster.wait_until_ready().unwrap();
    cluster.stop_replica(second_standby).unwrap();
    cluster.stop_replica(FIRST).unwrap();
    cluster.start_replica(FIRST).unwrap();
    wait_until("the voter has resumed", || {
        cluster.get_replica(FIRST).get_status().standing == vsrlog::Standing::Resumed
    })
    .await;
    cluster.stop_replica(FIRST).unwrap();

    let options = vsrlog::ReplicaOptions { trust_disk: true, ..Default::default() };
    cluster.start_replica_with(FIRST, options, RequestCounter::default()).unwrap();

    wait_until("the voter serves", || {
        let status = cluster.get_replica(FIRST).get_status();
        let reason = status.wait_reason.map(|reason| reason.to_string()).unwrap_or_default();
        assert!(!reason.contains("reconnect replica 2"), "the trusted voter waits");
        status.is_serving
    })
    .await;
}

/// Restarts an only voter after the removal of its standby. The configuration never gets `is_removed`.
async fn restart_after_removal_of_standby() -> TestCluster<RequestCounter> {
    let mut cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let operator = cluster.connect_operator().await.unwrap();
    let other = cluster.add_standby(1).await.unwrap();
    operator.wait_until_caught_up(other, |_| {}).await.unwrap();
    operator.remove_standby(other).await.unwrap();
    cluster.stop_replica(FIRST).unwrap();
    // It may have stopped with the error `Removed`.
    let _ = cluster.stop_replica(other);
    cluster.start_replica(FIRST).unwrap();
    cluster
}

/// Known bug: nothing tells this start from that of the next test, which must wait.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the only voter waits for a removed replica")]
async fn only_voter_restarts_with_a_configuration_from_before_a_removal() {
    let cluster = restart_after_removal_of_standby().await;
    wait_until("the replica serves", || {
        let status = cluster.get_replica(FIRST).get_status();
        let reason = status.wait_reason.map(|reason| reason.to_string()).unwrap_or_default();
        assert!(
            !reason.contains("reconnect replica 1"),
            "the only voter waits for a removed replica"
        );
        status.is_serving
    })
    .await;
}

/// The directory is like a copy from before a second `member add` at the same address.
#[tokio::test(flavor = "multi_thread")]
async fn only_voter_waits_for_a_removed_replica_that_may_have_been_added_again() {
    let cluster = restart_after_removal_of_standby().await;
    wait_until("the replica waits for replica 1", || {
        let status = cluster.get_replica(FIRST).get_status();
        assert!(!status.is_serving, "the old directory serves");
        status.wait_reason.is_some_and(|reason| reason.to_string().contains("reconnect replica 1"))
    })
    .await;
}

/// Returns a stopped cluster that has grown from one voter to three, and whose first replica has its initial
/// directory and configuration again.
async fn restore_initial_directory() -> TestCluster<RequestCounter> {
    let mut cluster = TestCluster::create(1, RequestCounter::default).unwrap();
    let (directory, copies) = (cluster.get_data_directory(FIRST).to_owned(), create_directory());
    copy_directory(&directory, &copies.path().join("initial"));
    let initial_config = cluster.get_config().clone();
    cluster.start_replica(FIRST).unwrap();
    let (operator, mut added) = (cluster.connect_operator().await.unwrap(), Vec::new());
    for zone in [1, 2] {
        let id = cluster.add_standby(zone).await.unwrap();
        operator.wait_until_caught_up(id, |_| {}).await.unwrap();
        added.push(id);
    }
    operator.change_voters(&added, &[], false).await.unwrap();

    cluster.stop_all_replicas().unwrap();
    fs::remove_dir_all(&directory).unwrap();
    copy_directory(&copies.path().join("initial"), &directory);
    *cluster.get_config_mut() = initial_config;
    cluster
}

async fn expect_wait_for_peer(cluster: &mut TestCluster<RequestCounter>) {
    cluster.start_replica(FIRST).unwrap();
    wait_until("the replica waits for a peer", || {
        let status = cluster.get_replica(FIRST).get_status();
        assert!(!status.is_serving, "the old directory serves");
        status.wait_reason.is_some_and(|reason| reason.to_string().contains("reconnect replica"))
    })
    .await;
}

/// Known bug: after a reboot, nothing tells this start from the first start of a cluster of one replica.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the old directory serves")]
async fn directory_and_configuration_from_before_the_cluster_grew_start_no_view() {
    let mut cluster = restore_initial_directory().await;
    let runtime_directory = tempfile::tempdir_in("/dev/shm").unwrap();
    cluster.get_config_mut().storage.runtime_directory = runtime_directory.path().into();
    expect_wait_for_peer(&mut cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn directory_from_before_the_cluster_grew_waits_on_the_same_machine_until_it_is_trusted() {
    let mut cluster = restore_initial_directory().await;
    for _ in 0..2 {
        expect_wait_for_peer(&mut cluster).await;
        cluster.stop_replica(FIRST).unwrap();
    }
    for trust_disk in [true, false] {
        let options = ReplicaOptions { trust_disk, ..Default::default() };
        let replica =
            Replica::start(cluster.get_config(), FIRST, options, RequestCounter::default())
                .unwrap();
        wait_until("the replica serves", || replica.get_status().is_serving).await;
        replica.shutdown().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_of_three_continue_after_a_restart_with_default_settings() {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    cluster.start_stopped_replicas().unwrap();
    let client = cluster.connect_client().await.unwrap();
    commit_requests(&client, 0, 1).await;

    [ReplicaId(2), FIRST].into_iter().for_each(|id| cluster.stop_replica(id).unwrap());
    cluster.start_replica(FIRST).unwrap();
    let result = tokio::time::timeout(std::time::Duration::from_secs(5), client.submit("2")).await;
    result.expect("the request got no reply").unwrap();
}
