//! The key of a removed replica has no authority.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use vsrlog::testing::{TEST_TIMEOUT, TestCluster, find_free_address};
use vsrlog::{
    Client, Config, Connector, FatalError, Replica, ReplicaError, ReplicaId, ReplicaLocation,
    ReplicaOptions,
};

use crate::data_directories::copy_directory;
use crate::fixture::*;

const FIRST: ReplicaId = ReplicaId(0);

fn start_trusted_replica(config: &Config, id: ReplicaId) -> Replica {
    let options = ReplicaOptions { trust_disk: true, ..Default::default() };
    Replica::start(config, id, options, RequestCounter::default()).unwrap()
}

async fn add_current_standby(
    cluster: &mut TestCluster<RequestCounter>,
    operator: &Client,
) -> ReplicaId {
    let id = cluster.add_standby(0).await.unwrap();
    operator.wait_until_caught_up(id, |_| {}).await.unwrap();
    // It records its key when it publishes its status, and sends that record before it confirms a read.
    wait_until("the standby is ready", || cluster.get_replica(id).get_status().is_ready()).await;
    operator.read_from(id, "").await.unwrap();
    id
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_owner_can_read_the_key_records() {
    let cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let path = cluster.get_data_directory(FIRST).join("replica-keys");
    wait_until("the replica has saved its key", || path.exists()).await;
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

/// The last member has never met the first one, and no configuration marks that one as removed.
#[tokio::test(flavor = "multi_thread")]
async fn removed_replica_with_a_later_epoch_stops_no_member() {
    let mut cluster = TestCluster::create(1, RequestCounter::default).unwrap();
    let (mut old_config, old_directory) = (cluster.get_config().clone(), create_directory());
    copy_directory(cluster.get_data_directory(FIRST), old_directory.path());
    old_config.replicas[0].data_directory = old_directory.path().into();
    cluster.start_stopped_replicas().unwrap();
    let (operator, mut voter) = (cluster.connect_operator().await.unwrap(), FIRST);
    commit_requests(&cluster.connect_client().await.unwrap(), 0, 1).await;
    for _ in 0..2 {
        let new = add_current_standby(&mut cluster, &operator).await;
        operator.change_voters(&[new], &[voter], true).await.unwrap();
        operator.remove_standby(voter).await.unwrap();
        let _ = cluster.stop_replica(std::mem::replace(&mut voter, new));
    }
    let epoch = operator.get_membership().await.unwrap().get_epoch();
    cluster.stop_replica(voter).unwrap();

    // The old directory serves alone, and notifies the member's address of a removal in a later epoch.
    let _removed_replica = start_trusted_replica(&old_config, FIRST);
    let connector = Connector::new(&old_config.to_operator_config(), create_client_options());
    let old_operator = connector.unwrap().connect().await.unwrap().with_history_loss_allowed();
    let address = &cluster.get_config().replicas[voter.to_index()].address;
    loop {
        old_operator.add_standby(voter, Some(address), 0).await.unwrap();
        // The replica looks up the addresses of its members periodically.
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        if old_operator.remove_standby(voter).await.unwrap().get_epoch() > epoch {
            break;
        }
    }

    let member = start_trusted_replica(cluster.get_config(), voter);
    let refusals = wait_until("the member refuses the removed replica repeatedly", || {
        member.get_transport_statistics().refused_connection_count >= 6
    });
    tokio::select! {
        result = member.wait_async() => panic!("the member has stopped: {result:?}"),
        () = refusals => {}
    }
    wait_until("the member serves", || member.get_status().is_serving).await;
    assert_eq!(member.get_status().membership.get_epoch(), epoch);
}

#[tokio::test(flavor = "multi_thread")]
async fn voter_that_missed_the_reuse_of_a_higher_id_connects_to_its_new_owner() {
    let mut cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let operator = cluster.connect_operator().await.unwrap();
    let id = add_current_standby(&mut cluster, &operator).await;
    wait_until("the first voter has saved the keys of all four members", || {
        let metadata = cluster.get_data_directory(FIRST).join("replica-keys").metadata();
        metadata.is_ok_and(|metadata| metadata.len() >= 32 + 4 * 41)
    })
    .await;
    cluster.stop_replica(FIRST).unwrap();
    let old_config = cluster.get_config().clone();
    let membership = operator.with_history_loss_allowed().remove_standby(id).await.unwrap();
    let _ = cluster.stop_replica(id);
    fs::remove_dir_all(cluster.get_data_directory(id)).unwrap();
    let (address, directory) = (find_free_address().unwrap().to_string(), create_directory());
    let config = cluster.get_config_mut();
    config.replicas[id.to_index()].address.clone_from(&address);
    config.add_replica(ReplicaLocation::new(&address, 0), &membership, directory.path()).unwrap();
    let operator = cluster.connect_operator().await.unwrap();
    let epoch = operator.add_standby(id, Some(&address), 0).await.unwrap().get_epoch();
    cluster.start_replica(id).unwrap();
    operator.wait_until_caught_up(id, |_| {}).await.unwrap();
    [1, 2].into_iter().for_each(|id| cluster.stop_replica(ReplicaId(id)).unwrap());

    let voter = Replica::start(&old_config, FIRST, Default::default(), RequestCounter::default());
    let voter = voter.unwrap();
    wait_until("the voter has the epoch", || voter.get_status().membership.get_epoch() >= epoch)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reused_id_and_address_admit_only_a_new_key() {
    let mut cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let operator = cluster.connect_operator().await.unwrap();
    let id = add_current_standby(&mut cluster, &operator).await;
    operator.remove_standby(id).await.unwrap();
    let _ = cluster.stop_replica(id);
    fs::remove_dir_all(cluster.get_data_directory(id)).unwrap();
    let entry = cluster.get_config().replicas[id.to_index()].clone();
    operator.add_standby(id, Some(&entry.address), 0).await.unwrap();
    cluster.stop_replica(FIRST).unwrap();
    let options = ReplicaOptions { trust_disk: true, ..Default::default() };
    cluster.start_replica_with(FIRST, options, RequestCounter::default()).unwrap();

    cluster.start_replica(id).unwrap();
    let stop = tokio::time::timeout(TEST_TIMEOUT, cluster.get_replica(id).wait_async());
    let error = stop.await.expect("the removed replica's key is admitted").unwrap_err();
    assert!(matches!(error, ReplicaError::Fatal(FatalError::Removed { .. })), "{error}");
    cluster.stop_replica(id).unwrap_err();

    [&entry.certificate, &entry.key].into_iter().for_each(|path| fs::remove_file(path).unwrap());
    let (membership, directory) =
        (cluster.get_replica(FIRST).get_status().membership, create_directory());
    let location = ReplicaLocation::new(&entry.address, 0);
    cluster.get_config_mut().add_replica(location, &membership, directory.path()).unwrap();
    cluster.start_replica(id).unwrap();
    cluster.wait_until_ready().unwrap();
}

/// Known bug: a client stores nothing, so this equals a connection from before the removal.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a client accepts the removed replica")]
async fn client_refuses_the_key_of_a_removed_replica() {
    let mut cluster = TestCluster::create(1, RequestCounter::default).unwrap();
    let (mut old_config, old_directory) = (cluster.get_config().clone(), create_directory());
    copy_directory(cluster.get_data_directory(FIRST), old_directory.path());
    old_config.replicas[0].data_directory = old_directory.path().into();
    cluster.start_stopped_replicas().unwrap();
    let operator = cluster.connect_operator().await.unwrap();
    let voter = add_current_standby(&mut cluster, &operator).await;
    operator.change_voters(&[voter], &[FIRST], true).await.unwrap();
    operator.remove_standby(FIRST).await.unwrap();
    let _ = cluster.stop_replica(FIRST);
    cluster.stop_replica(voter).unwrap();

    let _removed_replica = start_trusted_replica(&old_config, FIRST);
    let result = Connector::new(&old_config, create_client_options()).unwrap().connect().await;
    assert!(result.is_err(), "a client accepts the removed replica");
}

/// Known bug: to that member, the removed replica is a member.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the member accepts the removed replica")]
async fn member_that_missed_the_removal_refuses_the_key() {
    let mut cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let operator = cluster.connect_operator().await.unwrap();
    let id = add_current_standby(&mut cluster, &operator).await;
    [FIRST, id].into_iter().for_each(|id| cluster.stop_replica(id).unwrap());
    operator.with_history_loss_allowed().remove_standby(id).await.unwrap();
    [1, 2].into_iter().for_each(|id| cluster.stop_replica(ReplicaId(id)).unwrap());

    [FIRST, id].into_iter().for_each(|id| cluster.start_replica(id).unwrap());
    let member = cluster.get_replica(FIRST);
    let is_linked = || member.get_status().linked_replicas.contains(&id);
    wait_until("the member accepts or refuses the key", || {
        is_linked() || member.get_transport_statistics().refused_connection_count > 0
    })
    .await;
    assert!(!is_linked(), "the member accepts the removed replica");
}

/// Known bug: a replica records no key before it has joined a view, and none under release 0.2.0.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the unrecorded key is admitted")]
async fn unrecorded_key_of_a_removed_replica_is_refused() {
    let mut cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let operator = cluster.connect_operator().await.unwrap().with_history_loss_allowed();
    let address = find_free_address().unwrap().to_string();
    let directory = cluster.get_directory().to_owned();
    let membership = operator.get_membership().await.unwrap();
    let location = ReplicaLocation::new(&address, 0);
    let id = cluster.get_config_mut().add_replica(location, &membership, &directory).unwrap();
    operator.add_standby(id, Some(&address), 0).await.unwrap();
    operator.remove_standby(id).await.unwrap();
    operator.add_standby(id, Some(&address), 0).await.unwrap();

    let replica =
        Replica::start(cluster.get_config(), id, Default::default(), RequestCounter::default());
    let replica = replica.unwrap();
    tokio::select! {
        _ = replica.wait_async() => {}
        () = wait_until("the replica is ready", || replica.get_status().is_ready()) => {
            panic!("the unrecorded key is admitted")
        }
    }
}
