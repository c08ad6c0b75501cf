//! Membership changes and rolling upgrades, while a client with the first configuration keeps writing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::task::JoinHandle;
use vsrlog::operator::{InvalidMembership, OperatorError};
use vsrlog::testing::TestCluster;
use vsrlog::{
    ApplyContext, ChangeRefusal, Checkpoint, CheckpointError, Client, ClientError, Epoch,
    FatalError, ReplicaError, ReplicaId, ReplicaOptions, Snapshot, StateMachine,
};
use vsrlog_format::quorum::{MemberRole, MembershipRecord};
use vsrlog_storage::{FileDisk, format_directory};

use crate::fatal_errors::{Fault, FaultSwitch, create_faulty_options};
use crate::fixture::*;

const MAIN_REGION: [ReplicaId; 3] = [ReplicaId(0), ReplicaId(1), ReplicaId(2)];
const FAR_REGION: [ReplicaId; 3] = [ReplicaId(3), ReplicaId(4), ReplicaId(5)];

/// One client that submits batches of requests, and checks that each executes once and in order.
struct Load {
    is_stopping: Arc<AtomicBool>,
    task: JoinHandle<(Client, u64)>,
}

impl Load {
    async fn start<S>(cluster: &TestCluster<S>) -> Self {
        let (client, is_stopping) = (cluster.connect_client().await.unwrap(), Arc::default());
        let stop_flag: Arc<AtomicBool> = Arc::clone(&is_stopping);
        let task = tokio::spawn(async move {
            let mut count = 0;
            loop {
                // The last batch begins after the request to stop.
                let is_last = stop_flag.load(Ordering::Relaxed);
                let calls: Vec<_> = (0..8).map(|_| client.submit(vec![7; 1024])).collect();
                for call in calls {
                    count += 1;
                    assert_eq!(get_count(&call.await.unwrap()), count);
                }
                if is_last {
                    return (client, count);
                }
            }
        });
        Self { is_stopping, task }
    }

    /// Checks that each of `replicas` has every request.
    async fn stop_and_verify(self, replicas: &[ReplicaId]) {
        self.is_stopping.store(true, Ordering::Relaxed);
        let (client, count) = self.task.await.unwrap();
        for &replica in replicas {
            assert_eq!(get_count(&client.read_from(replica, "").await.unwrap()), count);
        }
    }
}

/// New replicas need a state transfer as soon as the load has written a few MiB.
fn create_cluster(replica_count: u8) -> TestCluster<RequestCounter> {
    let mut cluster = TestCluster::create(replica_count, RequestCounter::default).unwrap();
    let storage = &mut cluster.get_config_mut().storage;
    (storage.checkpoint_interval_mib, storage.log_retention_mib) = (Some(1), 0);
    cluster
}

async fn add_current_standby(
    cluster: &mut TestCluster<RequestCounter>,
    operator: &Client,
    zone: u8,
) -> ReplicaId {
    let id = cluster.add_standby(zone).await.unwrap();
    operator.wait_until_caught_up(id, |_| {}).await.unwrap();
    id
}

/// Starts three voters and a far region of three standbys.
async fn start_regions(max_lag_ops: u64) -> (TestCluster<RequestCounter>, Client) {
    let mut cluster = create_cluster(3);
    cluster.get_config_mut().storage.log_retention_mib = 64;
    cluster.start_stopped_replicas().unwrap();
    let operator = cluster.connect_operator().await.unwrap();
    for zone in 3..6 {
        add_current_standby(&mut cluster, &operator, zone).await;
    }
    operator.attach_far_region(&FAR_REGION, max_lag_ops).await.unwrap();
    (cluster, operator)
}

#[tokio::test(flavor = "multi_thread")]
async fn running_client_continues_after_a_failover_and_the_old_site_rejoins() {
    let (mut cluster, operator) = start_regions(0).await;
    let client = cluster.connect_client().await.unwrap();
    for count in 1..=20 {
        assert_eq!(get_count(&client.submit(vec![7; 100 << 10]).await.unwrap()), count);
    }
    let error = operator.fail_over().await.unwrap_err();
    assert!(error.to_string().contains("is a primary that serves"), "{error}");
    MAIN_REGION.into_iter().for_each(|id| cluster.stop_replica(id).unwrap());

    let status = cluster.connect_operator().await.unwrap().fail_over().await.unwrap();

    assert_eq!(Vec::from_iter(status.membership.get_voters().iter()), FAR_REGION);
    assert!(status.failover_op.is_some());
    assert_eq!(get_count(&client.read("").await.unwrap()), 20);
    assert_eq!(get_count(&client.submit("").await.unwrap()), 21);
    for id in MAIN_REGION {
        cluster.start_replica(id).unwrap();
        let error = wait_for_error(&mut cluster, id).await;
        assert!(matches!(error, ReplicaError::Fatal(FatalError::FailedOver { .. })), "{error}");
        std::fs::remove_dir_all(cluster.get_data_directory(id)).unwrap();
        cluster.start_replica(id).unwrap();
        operator.wait_until_caught_up(id, |_| {}).await.unwrap();
    }
    operator.change_voters(&MAIN_REGION, &FAR_REGION, false).await.unwrap();
    operator.attach_far_region(&FAR_REGION, 100).await.unwrap();
    assert_eq!(get_count(&client.submit("").await.unwrap()), 22);
}

#[tokio::test(flavor = "multi_thread")]
async fn detaching_a_stopped_far_region_resumes_commits() {
    let (mut cluster, operator) = start_regions(0).await;
    let client = cluster.connect_client().await.unwrap();
    client.submit("").await.unwrap();
    FAR_REGION.into_iter().for_each(|id| cluster.stop_replica(id).unwrap());
    let call = client.submit("");

    operator.detach_far_region().await.unwrap();

    assert_eq!(get_count(&call.await.unwrap()), 2);
    let error = operator.fail_over().await.unwrap_err();
    assert!(error.to_string().contains("no far region is attached"), "{error}");
}

/// A detachment of which the standbys never learn loses ops without any dependence on timing.
#[tokio::test(flavor = "multi_thread")]
async fn consumer_of_an_op_that_a_failover_loses_gets_an_error() {
    let (mut cluster, operator) = start_regions(0).await;
    let client = cluster.connect_client().await.unwrap();
    let mut subscription = client.subscribe(client.submit("kept").await.unwrap().op);
    let kept_position = subscription.next_record().await.unwrap().position;
    FAR_REGION.into_iter().for_each(|id| cluster.stop_replica(id).unwrap());
    operator.detach_far_region().await.unwrap();
    client.submit("lost").await.unwrap();
    let lost_position = subscription.next_record().await.unwrap().position;
    MAIN_REGION.into_iter().for_each(|id| cluster.stop_replica(id).unwrap());
    FAR_REGION.into_iter().for_each(|id| cluster.start_replica(id).unwrap());

    cluster.connect_operator().await.unwrap().fail_over().await.unwrap();

    client.read("").await.unwrap();
    while client.submit("new").await.unwrap().op <= lost_position.op {}
    for mut subscription in [subscription, client.subscribe(lost_position.to_next())] {
        let result = subscription.next_record().await;
        assert!(matches!(result, Err(ClientError::RolledBack { .. })), "{result:?}");
    }
    let record = client.subscribe(kept_position.to_next()).next_record().await.unwrap();
    assert_eq!(record.body, "new");
}

/// Fifteen replacements of three replicas use up the new ids, so the last three reuse some.
#[tokio::test(flavor = "multi_thread")]
async fn every_replica_is_replaced_at_a_new_address() {
    let mut cluster = create_cluster(3);
    cluster.start_stopped_replicas().unwrap();
    let (load, operator) = (Load::start(&cluster).await, cluster.connect_operator().await.unwrap());
    let mut voters = [0, 1, 2].map(ReplicaId);
    for index in 0..15 {
        let old = voters[index % 3];
        let new = add_current_standby(&mut cluster, &operator, index as u8 % 3).await;
        operator.change_voters(&[new], &[old], false).await.unwrap();
        operator.remove_standby(old).await.unwrap();
        // It stops by itself, unless it misses the news before its peers stop dialing it.
        let _ = cluster.stop_replica(old);
        std::fs::remove_dir_all(cluster.get_data_directory(old)).unwrap();
        voters[index % 3] = new;
    }
    assert_eq!(voters, [0, 1, 2].map(ReplicaId));
    assert_eq!(operator.get_membership().await.unwrap().get_epoch(), Epoch(45));

    cluster.stop_all_replicas().unwrap();
    voters.into_iter().for_each(|id| cluster.start_replica(id).unwrap());
    load.stop_and_verify(&voters).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn dead_replica_is_replaced_and_stops_when_it_returns() {
    let mut cluster = create_cluster(3);
    cluster.start_stopped_replicas().unwrap();
    let (load, operator) = (Load::start(&cluster).await, cluster.connect_operator().await.unwrap());
    let (dead, old_config) = (ReplicaId(0), cluster.get_config().clone());
    cluster.wait_until_ready().unwrap();
    cluster.stop_replica(dead).unwrap();
    let new = add_current_standby(&mut cluster, &operator, 0).await;
    operator.change_voters(&[new], &[dead], false).await.unwrap();
    operator.remove_standby(dead).await.unwrap();

    // The other first members keep the file that does not list the new one.
    *cluster.get_config_mut() = old_config;
    cluster.start_replica(dead).unwrap();
    let error = wait_for_error(&mut cluster, dead).await;
    assert!(matches!(error, ReplicaError::Fatal(FatalError::Removed { .. })), "{error}");
    cluster.stop_replica(ReplicaId(1)).unwrap();
    cluster.start_replica(ReplicaId(1)).unwrap();
    cluster.wait_until_ready().unwrap();
    cluster.stop_replica(ReplicaId(2)).unwrap();
    load.stop_and_verify(&[ReplicaId(1), new]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_grows_from_one_voter_to_five_and_shrinks_to_another() {
    let mut cluster = create_cluster(1);
    cluster.start_stopped_replicas().unwrap();
    let (load, operator) = (Load::start(&cluster).await, cluster.connect_operator().await.unwrap());
    let mut ids = vec![ReplicaId(0)];
    for zone in [1, 2, 0, 1] {
        ids.push(add_current_standby(&mut cluster, &operator, zone).await);
    }
    assert_eq!(operator.change_voters(&ids, &[], false).await.unwrap().get_voter_count(), 5);

    let get_refusal = |result: Result<_, _>| match result {
        Err(ClientError::Operator(OperatorError::ChangeRefused(refusal))) => refusal,
        other => panic!("expected a refusal, got {other:?}"),
    };
    let removal = get_refusal(operator.remove_standby(ids[0]).await);
    assert_eq!(removal, InvalidMembership::RemovedVoter(ids[0]).into());
    let demotion = get_refusal(operator.change_voters(&[], &ids[..4], false).await);
    assert_eq!(demotion, ChangeRefusal::TooFewVoters { voters: vec![ids[4]] });
    let demotion = get_refusal(operator.change_voters(&[], &ids[1..3], false).await);
    assert_eq!(demotion, ChangeRefusal::ZoneMajority);
    let client = cluster.connect_client().await.unwrap();
    let error = client.change_voters(&[], &ids[..1], false).await.unwrap_err();
    assert!(matches!(error, ClientError::Operator(OperatorError::NotPermitted)), "{error}");

    operator.change_voters(&[], &ids[..4], true).await.unwrap();
    for &id in &ids[..4] {
        operator.remove_standby(id).await.unwrap();
    }
    load.stop_and_verify(&ids[4..]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn primary_may_fail_after_a_lost_zone_is_demoted() {
    let mut cluster = create_cluster(6);
    let protocol = &mut cluster.get_config_mut().protocol;
    (protocol.demotion_timeout_ms, protocol.promotion_delay_ms) = (500, 200);
    cluster.start_stopped_replicas().unwrap();
    let (load, operator) = (Load::start(&cluster).await, cluster.connect_operator().await.unwrap());
    let wait_for_voters = async |cluster: &TestCluster<_>, expected: &[u8]| {
        wait_until("an epoch with the expected voters has started", || {
            cluster.iter_replicas().map(|(_, replica)| replica.get_status()).all(|status| {
                status.membership.get_voters().iter().map(|id| id.0).eq(expected.iter().copied())
                    && status.head.epoch == status.membership.get_epoch()
                    && status.wait_reason.is_none()
            })
        })
        .await
    };
    wait_for_voters(&cluster, &[0, 1, 2, 3, 4, 5]).await;

    [2, 5].into_iter().for_each(|id| cluster.stop_replica(ReplicaId(id)).unwrap());
    wait_for_voters(&cluster, &[0, 1, 3, 4]).await;
    cluster.stop_primary().unwrap();
    operator.read("").await.unwrap();

    cluster.start_stopped_replicas().unwrap();
    wait_for_voters(&cluster, &[0, 1, 2, 3, 4, 5]).await;
    load.stop_and_verify(&[2, 5].map(ReplicaId)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn zone_that_was_demoted_without_a_joint_vote_gets_one() {
    let mut cluster = create_cluster(6);
    for replica in (0..6).map(ReplicaId) {
        let directory = cluster.get_data_directory(replica);
        let mut identity = vsrlog::read_log(directory).unwrap().get_identity().unwrap().clone();
        let mut record = MembershipRecord::from(identity.membership);
        [2, 5].into_iter().for_each(|index| record.members[index].role = MemberRole::Demoted);
        identity.membership = record.try_into().unwrap();
        std::fs::remove_dir_all(directory).unwrap();
        let disk = FileDisk::open(directory).unwrap();
        format_directory(&disk, &identity, Default::default()).unwrap();
    }
    [0, 1, 3, 4].into_iter().for_each(|id| cluster.start_replica(ReplicaId(id)).unwrap());
    wait_until("an epoch with tie-breakers has started", || {
        cluster.iter_replicas().map(|(_, replica)| replica.get_status()).all(|status| {
            status.membership.get_tie_breakers().count_replicas() == 2
                && status.head.epoch == status.membership.get_epoch()
        })
    })
    .await;
    let client = cluster.connect_client().await.unwrap();
    commit_requests(&client, 0, 1).await;

    [0, 3].into_iter().for_each(|id| cluster.stop_replica(ReplicaId(id)).unwrap());
    [2, 5].into_iter().for_each(|id| cluster.start_replica(ReplicaId(id)).unwrap());
    commit_requests(&client, 1, 1).await;
}

/// Answers with the active version.
struct VersionEcho(u32);

impl StateMachine for VersionEcho {
    fn get_name() -> &'static str {
        "test"
    }

    fn apply(&mut self, context: &ApplyContext, _: &[u8]) -> Vec<u8> {
        assert!(context.version <= self.0);
        vec![context.version as u8]
    }

    fn read(&self, _: &[u8]) -> Vec<u8> {
        Vec::new()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        vsrlog::capture_value(())
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        checkpoint.read_value()
    }

    fn get_version(&self) -> u32 {
        self.0
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn new_version_is_activated_after_the_last_restart_and_refuses_the_old_binary() {
    let mut cluster = TestCluster::start(3, || VersionEcho(1)).unwrap();
    let client = cluster.connect_client().await.unwrap();
    for id in [0, 1, 2].map(ReplicaId) {
        cluster.wait_until_ready().unwrap();
        assert_eq!(client.submit("").await.unwrap().body[..], [1]);
        cluster.stop_replica(id).unwrap();
        cluster.start_replica_with(id, ReplicaOptions::default(), VersionEcho(2)).unwrap();
    }
    let id = ReplicaId(0);
    let is_activated = || {
        let status = cluster.get_replica(id).get_status();
        status.head.epoch == Epoch(1) && status.synced_op == status.head.op
    };
    wait_until("the version is activated", is_activated).await;
    assert_eq!(client.submit("").await.unwrap().body[..], [2]);

    cluster.stop_replica(id).unwrap();
    let checksums = compute_checksums(cluster.get_data_directory(id));
    let error = cluster.start_replica(id).unwrap_err().to_string();
    assert!(error.contains("version 2, and this binary supports versions up to 1"), "{error}");
    assert_eq!(compute_checksums(cluster.get_data_directory(id)), checksums);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rollback_tolerance_of_one_configuration_file_binds_all_replicas_until_it_is_set() {
    let mut cluster = TestCluster::create(6, RequestCounter::default).unwrap();
    // The expected quorums are those of six voters, however long the replicas take to stop in turn.
    cluster.get_config_mut().protocol.demotion_timeout_ms = 0;
    cluster.start_replica(ReplicaId(3)).unwrap();
    cluster.get_config_mut().protocol.rollback_tolerance = 0;
    cluster.start_stopped_replicas().unwrap();
    cluster.wait_until_ready().unwrap();
    let restart_four_replicas = |cluster: &mut TestCluster<_>| {
        for (id, tolerance) in (0..).map(ReplicaId).zip([0, 0, 0, 1]) {
            cluster.get_config_mut().protocol.rollback_tolerance = tolerance;
            cluster.start_replica(id).unwrap();
        }
    };

    // With the value of the other files, four restarted replicas would start a view.
    let _runtime_directory = reboot_machines(&mut cluster);
    restart_four_replicas(&mut cluster);
    wait_until("all replicas wait for five votes", || {
        cluster.iter_replicas().map(|(_, replica)| replica.get_status().wait_reason).all(|reason| {
            matches!(
                reason,
                Some(vsrlog::status::WaitReason::VotesAfterRestart { required_count: 5, .. })
            )
        })
    })
    .await;
    cluster.start_stopped_replicas().unwrap();
    cluster.connect_operator().await.unwrap().set_rollback_tolerance(0).await.unwrap();
    wait_until("every replica has the new value", || {
        let mut statuses = cluster.iter_replicas().map(|(_, replica)| replica.get_status());
        statuses.all(|status| {
            status.is_ready() && status.head.epoch == Epoch(1) && status.synced_op == status.head.op
        })
    })
    .await;
    let _runtime_directory = reboot_machines(&mut cluster);
    restart_four_replicas(&mut cluster);
    cluster.connect_client().await.unwrap().submit("four suffice").await.unwrap();
}

async fn store_tolerance_of_zero(cluster: &TestCluster<RequestCounter>) {
    cluster.connect_operator().await.unwrap().set_rollback_tolerance(0).await.unwrap();
}

/// Starts `voter_count` voters with a rollback tolerance of 0, and stops two backups, whose ids it returns.
async fn start_and_stop_two(voter_count: u8) -> (TestCluster<RequestCounter>, [ReplicaId; 2]) {
    let mut cluster = TestCluster::create(voter_count, RequestCounter::default).unwrap();
    cluster.get_config_mut().protocol.demotion_timeout_ms = 0;
    cluster.start_stopped_replicas().unwrap();
    store_tolerance_of_zero(&cluster).await;
    let primary = cluster.wait_until_ready().unwrap();
    let stopped = [1, 2].map(|offset| ReplicaId((primary.0 + offset) % voter_count));
    stopped.into_iter().for_each(|id| cluster.stop_replica(id).unwrap());
    wait_until("the primary has no link to a stopped backup", || {
        let linked_replicas = cluster.get_replica(primary).get_status().linked_replicas;
        !stopped.iter().any(|id| linked_replicas.contains(id))
    })
    .await;
    (cluster, stopped)
}

/// Asks each running replica, because the status of its handle may be outdated.
async fn assert_heads_in_epoch(
    cluster: &TestCluster<RequestCounter>,
    client: &vsrlog::Client,
    epoch: vsrlog_format::types::Epoch,
) {
    for (id, _) in cluster.iter_replicas() {
        assert!(client.get_status(id).await.unwrap().head.epoch >= epoch, "replica {id}");
    }
}

/// The primary has links to both backups, as it has right after they stop, so it may accept the change.
#[tokio::test(flavor = "multi_thread")]
async fn rollback_tolerance_that_two_hung_disks_do_not_store_is_not_reported_as_raised() {
    let mut cluster = TestCluster::create(5, RequestCounter::default).unwrap();
    cluster.get_config_mut().protocol.demotion_timeout_ms = 0;
    let faults = [(); 5].map(|()| FaultSwitch::default());
    for (id, fault) in (0..).map(ReplicaId).zip(&faults) {
        let options = create_faulty_options(cluster.get_data_directory(id), fault);
        cluster.start_replica_with(id, options, RequestCounter::default()).unwrap();
    }
    let operator = cluster.connect_operator().await.unwrap();
    store_tolerance_of_zero(&cluster).await;
    let primary = cluster.wait_until_ready().unwrap();
    let set_faults = |fault| {
        for offset in [1, 2] {
            *faults[(primary.to_index() + offset) % 5].lock().unwrap() = fault;
        }
    };

    set_faults(Some(Fault::Hang));
    let short_timeout_operator = operator.with_timeout(std::time::Duration::from_secs(2));
    let result = short_timeout_operator.set_rollback_tolerance(1).await;
    set_faults(None);

    let error = result.unwrap_err();
    let tolerance = operator.get_membership().await.unwrap().find_rollback_tolerance();
    println!("the stored tolerance is {tolerance:?} after the error: {error}");
    assert!(tolerance == Some(0) || error.get_execution() == vsrlog::Execution::Unknown);
}

/// A rollback can reach the epoch in which the stopped standbys were voters.
#[tokio::test(flavor = "multi_thread")]
async fn rollback_tolerance_is_not_raised_without_former_voters() {
    let (mut cluster, stopped) = start_and_stop_two(7).await;
    let operator = cluster.connect_operator().await.unwrap().with_fewer_copies_allowed();
    operator.change_voters(&[], &stopped, true).await.unwrap();

    let short_timeout_operator = operator.with_timeout(std::time::Duration::from_secs(2));
    short_timeout_operator.set_rollback_tolerance(1).await.unwrap_err();
    assert_eq!(operator.get_membership().await.unwrap().find_rollback_tolerance(), Some(0));

    cluster.start_stopped_replicas().unwrap();
    let epoch = operator.set_rollback_tolerance(1).await.unwrap().get_epoch();
    assert_heads_in_epoch(&cluster, &operator, epoch).await;
}

/// Two stopped voters of five, and one that returns to an earlier snapshot, are a quorum under a tolerance of 0.
#[tokio::test(flavor = "multi_thread")]
async fn rollback_tolerance_is_raised_only_if_that_many_rollbacks_cannot_undo_it() {
    let (mut cluster, stopped) = start_and_stop_two(5).await;
    let operator = cluster.connect_operator().await.unwrap();
    let short_timeout_operator = operator.with_timeout(std::time::Duration::from_secs(2));

    short_timeout_operator.set_rollback_tolerance(1).await.unwrap_err();
    assert_eq!(operator.get_membership().await.unwrap().find_rollback_tolerance(), Some(0));

    cluster.start_stopped_replicas().unwrap();
    let epoch = operator.set_rollback_tolerance(1).await.unwrap().get_epoch();
    assert_heads_in_epoch(&cluster, &operator, epoch).await;

    // A repetition cannot know that the first call has completed. Lowering the value needs no further voter.
    cluster.stop_replica(stopped[0]).unwrap();
    short_timeout_operator.set_rollback_tolerance(1).await.unwrap_err();
    operator.set_rollback_tolerance(0).await.unwrap();
}

/// The suspicion timeout keeps the stopped backups linked, so only the client can notice them.
#[tokio::test(flavor = "multi_thread")]
async fn rollback_tolerance_is_not_stored_before_the_primary_notices_stopped_members() {
    let mut cluster = TestCluster::create(5, RequestCounter::default).unwrap();
    cluster.get_config_mut().protocol.suspicion_timeout_ms = 3_000;
    cluster.start_stopped_replicas().unwrap();
    store_tolerance_of_zero(&cluster).await;
    let primary = cluster.wait_until_ready().unwrap();
    let operator = cluster.connect_operator().await.unwrap();
    operator.get_membership().await.unwrap();
    let stopped = [1, 2].map(|offset| ReplicaId((primary.0 + offset) % 5));
    stopped.into_iter().for_each(|id| cluster.stop_replica(id).unwrap());

    let short_timeout_operator = operator.with_timeout(std::time::Duration::from_secs(2));
    let error = short_timeout_operator.set_rollback_tolerance(1).await.unwrap_err();

    assert_eq!(operator.get_membership().await.unwrap().find_rollback_tolerance(), Some(0));
    assert_eq!(error.get_execution(), vsrlog::Execution::NotExecuted, "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn voter_that_missed_a_replacement_connects_to_the_new_member() {
    let mut cluster = create_cluster(3);
    cluster.start_stopped_replicas().unwrap();
    cluster.wait_until_ready().unwrap();
    let operator = cluster.connect_operator().await.unwrap();
    let ([old, other, stale], old_config) =
        ([0, 1, 2].map(ReplicaId), cluster.get_config().clone());
    cluster.stop_replica(stale).unwrap();
    let new = add_current_standby(&mut cluster, &operator, 0).await;
    operator.change_voters(&[new], &[old], true).await.unwrap();
    operator.submit("first").await.unwrap();
    [old, other].into_iter().for_each(|id| cluster.stop_replica(id).unwrap());

    *cluster.get_config_mut() = old_config;
    cluster.start_replica(stale).unwrap();

    // The restart leaves it unverified, so the two cannot commit yet.
    let is_linked = || cluster.get_replica(new).get_status().linked_replicas.contains(&stale);
    wait_until("the new member has a link to the stale voter", is_linked).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn connector_creates_clients_after_every_configured_replica_was_replaced() {
    let mut cluster = create_cluster(1);
    cluster.start_stopped_replicas().unwrap();
    let connector = vsrlog::Connector::new(cluster.get_config(), Default::default()).unwrap();
    let first_client = connector.connect().await.unwrap();
    let operator = cluster.connect_operator().await.unwrap();
    let new = add_current_standby(&mut cluster, &operator, 0).await;
    operator.change_voters(&[new], &[ReplicaId(0)], true).await.unwrap();
    first_client.submit("first").await.unwrap();
    cluster.stop_replica(ReplicaId(0)).unwrap();

    let second_client = connector.connect().await.unwrap();

    assert_eq!(get_count(&second_client.submit("second").await.unwrap()), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_replica_with_the_highest_id_stops_when_it_returns() {
    let mut cluster = create_cluster(1);
    cluster.start_stopped_replicas().unwrap();
    let operator = cluster.connect_operator().await.unwrap();
    let removed = add_current_standby(&mut cluster, &operator, 1).await;
    cluster.stop_replica(removed).unwrap();
    operator.remove_standby(removed).await.unwrap();
    cluster.stop_all_replicas().unwrap();
    let old_config = cluster.get_config().clone();
    cluster.get_config_mut().replicas[removed.to_index()].is_removed = true;
    cluster.start_replica(ReplicaId(0)).unwrap();

    *cluster.get_config_mut() = old_config;
    cluster.start_replica(removed).unwrap();
    let stop = cluster.get_replica(removed).wait_async();
    let result = tokio::time::timeout(vsrlog::testing::TEST_TIMEOUT, stop).await;
    assert!(result.expect("the removed replica still runs").is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn rollback_tolerance_above_one_is_refused() {
    for (voter_count, tolerance) in [(1, 2), (2, 2), (3, 2), (6, 2)] {
        let cluster = TestCluster::start(voter_count, RequestCounter::default).unwrap();
        let operator = cluster.connect_operator().await.unwrap();

        let error = operator.set_rollback_tolerance(tolerance).await.unwrap_err();

        assert!(error.to_string().contains(&format!("at most {}", tolerance - 1)), "{error}");
        assert_eq!(operator.get_membership().await.unwrap().find_rollback_tolerance(), None);
        operator.set_rollback_tolerance(tolerance - 1).await.unwrap();
    }
}
