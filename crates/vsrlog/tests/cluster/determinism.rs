//! State machines that give different results on different replicas.

use std::collections::HashMap;
use std::fs;
use std::time::Instant;

use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, Client, Divergence, FatalError, ReplicaError,
    ReplicaId, Snapshot, StateMachine,
};

use crate::fixture::{Cluster, TEST_TIMEOUT, get_count, wait_for_error, wait_until};

/// Counts each distinct request, and answers with the number of all requests. Its snapshot has the
/// iteration order of the map.
#[derive(Default)]
struct HashedCounts {
    counts: HashMap<Vec<u8>, u64>,
    /// Appended to the reply to the request "diverge".
    local_value: u8,
}

impl StateMachine for HashedCounts {
    fn apply(&mut self, _context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        *self.counts.entry(request.to_vec()).or_default() += 1;
        let mut reply = self.read(&[]);
        reply.extend((request == b"diverge").then_some(self.local_value));
        reply
    }

    fn read(&self, _query: &[u8]) -> Vec<u8> {
        self.counts.values().sum::<u64>().to_le_bytes().to_vec()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        vsrlog::capture_value(self.counts.clone())
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        checkpoint.read_value().map(|counts| self.counts = counts)
    }
}

/// Submits requests until `is_satisfied`, and advances `count` by their number.
async fn submit_until(client: &Client, count: &mut u64, is_satisfied: impl Fn() -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !is_satisfied() {
        assert!(Instant::now() < deadline, "timed out after {count} requests");
        *count += 1;
        let reply = client.submit(vec![*count as u8 % 64; 16 << 10]).await.unwrap();
        assert_eq!(get_count(&reply), *count);
    }
}

#[tokio::test]
async fn serialized_hash_map_is_reported_and_the_cluster_keeps_working() {
    let mut cluster = Cluster::create(3);
    cluster.config.storage.checkpoint_interval_mib = Some(1);
    cluster.config.storage.log_retention_mib = 0;
    cluster.start_machines(|_| HashedCounts::default());
    let (client, mut count) = (cluster.connect_client().await, 0);
    submit_until(&client, &mut count, || {
        let mut statuses = cluster.replicas.values().map(|replica| replica.get_status());
        statuses.all(|status| status.divergence.is_some() && status.trimmed_op.0 > 0)
    })
    .await;
    let divergence = cluster.replicas[&ReplicaId(0)].get_status().divergence.unwrap();
    assert!(matches!(divergence, Divergence::Checkpoint { .. }), "{divergence}");
    assert!(divergence.to_string().contains("HashMap"), "{divergence}");

    // Only one peer has the chunks of any checkpoint.
    cluster.stop_replica(ReplicaId(2));
    fs::remove_dir_all(cluster.get_data_directory(ReplicaId(2))).unwrap();
    cluster.start_machines(|_| HashedCounts::default());
    cluster.assert_count(&client, count).await;
    let checkpoint_count = || cluster.replicas[&ReplicaId(2)].get_status().checkpoint_count;
    submit_until(&client, &mut count, || checkpoint_count() >= 2).await;
    cluster.assert_count(&client, count).await;
}

#[tokio::test]
async fn replica_with_other_replies_than_the_majority_stops_and_names_the_ops() {
    let mut cluster = Cluster::create(3);
    let create_machine =
        |id: ReplicaId| HashedCounts { local_value: id.0 / 2, ..Default::default() };
    cluster.start_machines(create_machine);
    let client = cluster.connect_client().await;
    client.submit("").await.unwrap();
    cluster.assert_count(&client, 1).await;
    let op = client.submit("diverge").await.unwrap().op;

    let error = wait_for_error(&cluster.replicas.remove(&ReplicaId(2)).unwrap()).await;
    let ReplicaError::Fatal(FatalError::Diverged(Divergence::Replies { first_op, last_op })) =
        error
    else {
        panic!("unexpected error: {error}");
    };
    assert!((first_op..=last_op).contains(&op), "{error}");
    assert!(error.to_string().contains("StateMachine::apply"), "{error}");
    client.submit("").await.unwrap();
    cluster.assert_count(&client, 3).await;
}

#[tokio::test]
async fn replies_without_a_majority_are_reported_by_every_replica() {
    let mut cluster = Cluster::create(3);
    cluster.start_machines(|id| HashedCounts { local_value: id.0, ..Default::default() });
    let client = cluster.connect_client().await;
    let op = client.submit("diverge").await.unwrap().op;
    for replica in cluster.replicas.values() {
        wait_until("the divergence is reported", || {
            matches!(replica.get_status().divergence, Some(Divergence::Replies { first_op, last_op })
                if (first_op..=last_op).contains(&op))
        })
        .await;
    }
    cluster.assert_count(&client, 1).await;
}
