//! A new cluster from a backup or from surviving directories checks its replay against the digests in their log.

use std::path::Path;
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, Mutex};

use vsrlog::backup::{BackupOptions, Repository, Survivors, create_backup, restore_backup};
use vsrlog::status::WaitReason;
use vsrlog::testing::TestCluster;
use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, CheckpointWriter, Config, Replica, ReplicaId,
    Snapshot, StateMachine, View,
};

use crate::fixture::{create_directory, get_count, wait_for_error, wait_until};
use crate::positions::{connect_client, create_locations};
use crate::survivors::take_checkpoint;

const REPLICA: ReplicaId = ReplicaId(0);

/// Adds the first byte of each request less `fee`, and replies with the total.
#[derive(Default)]
pub(crate) struct Total {
    total: u64,
    fee: u8,
    /// A snapshot of a total from 100 waits until this channel closes, and then stops the replica.
    failure_trigger: Option<Arc<Mutex<Receiver<()>>>>,
}

impl StateMachine for Total {
    fn get_name() -> &'static str {
        "test"
    }

    fn apply(&mut self, _context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.total += u64::from(request[0] - self.fee);
        self.read(&[])
    }

    fn read(&self, _query: &[u8]) -> Vec<u8> {
        self.total.to_le_bytes().to_vec()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        let Some(trigger) = self.failure_trigger.clone().filter(|_| self.total >= 100) else {
            return vsrlog::capture_value(self.total);
        };
        Box::new(move |_: &mut CheckpointWriter<'_>| {
            trigger.lock().unwrap().recv().unwrap_err();
            Err(CheckpointError::Fatal("injected failure".to_owned()))
        })
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        checkpoint.read_value().map(|total| self.total = total)
    }
}

/// Returns a stopped cluster whose last request, of 100, is covered by a digest and by no checkpoint.
/// `backup_directory` gets a backup that starts directly after the reply to that request.
pub(crate) async fn create_crashed_cluster(
    has_checkpoint: bool,
    backup_directory: Option<&Path>,
) -> TestCluster<Total> {
    let mut cluster = TestCluster::create(1, Total::default).unwrap();
    let (sender, receiver) = channel();
    let failure_trigger = Some(Arc::new(Mutex::new(receiver)));
    let create_machine = |_| Total { failure_trigger: failure_trigger.clone(), ..Total::default() };
    cluster.start_stopped_replicas_with(create_machine).unwrap();
    let client = cluster.connect_client().await.unwrap();
    if has_checkpoint {
        take_checkpoint(&cluster, client.submit(vec![0]).await.unwrap().op).await;
    }
    // The entry after the request has its digest.
    let op = client.submit(vec![100]).await.unwrap().op + 1;
    if let Some(location) = backup_directory {
        let mut options = BackupOptions::default();
        options.commit = Some((View(0), op));
        create_backup(
            cluster.get_config(),
            cluster.get_data_directory(REPLICA),
            location,
            &options,
        )
        .unwrap();
    }
    drop(sender);
    wait_for_error(&mut cluster, REPLICA).await;
    cluster
}

pub(crate) fn start_with_fee(config: &Config, fee: u8) -> Replica {
    Replica::start(config, REPLICA, Default::default(), Total { fee, ..Total::default() }).unwrap()
}

#[tokio::test]
async fn changed_logic_is_refused_until_it_is_reverted_or_accepted() {
    for (has_checkpoint, is_accepted) in [(false, false), (true, false), (true, true)] {
        let (cluster, directory) =
            (create_crashed_cluster(has_checkpoint, None).await, create_directory());
        let paths = [cluster.get_data_directory(REPLICA).to_owned()];
        let source_directories = Survivors::read_directories(cluster.get_config(), &paths).unwrap();
        let config =
            source_directories.create_cluster(directory.path(), &create_locations(1)).unwrap();
        assert_changed_logic_is_refused(config, is_accepted).await;
    }
}

#[tokio::test]
async fn changed_logic_is_refused_after_a_restore_until_it_is_reverted_or_accepted() {
    for (has_checkpoint, is_accepted, is_online) in
        [(false, false, true), (true, true, true), (true, false, false)]
    {
        let directory = create_directory();
        let location = directory.path().join("backups");
        let cluster = create_crashed_cluster(has_checkpoint, is_online.then_some(&location)).await;
        if !is_online {
            let source = cluster.get_data_directory(REPLICA);
            create_backup(cluster.get_config(), source, &location, &BackupOptions::default())
                .unwrap();
        }
        let (repository, target) =
            (Repository::open(location).unwrap(), directory.path().join("restored"));
        let (config, _) = restore_backup(&repository, None, target, &create_locations(1)).unwrap();
        assert_changed_logic_is_refused(config, is_accepted).await;
    }
}

pub(crate) async fn keep_state(config: &Config) {
    let operator = connect_client(&config.to_operator_config()).await;
    operator.keep_state(REPLICA).await.unwrap();
}

/// Asserts that a replay with a fee is refused, and that one without a fee, or an accepted one, then succeeds.
async fn assert_changed_logic_is_refused(config: Config, is_accepted: bool) {
    let replica = start_with_fee(&config, 7);
    wait_until("the replay is refused", || {
        matches!(replica.get_status().wait_reason, Some(WaitReason::Outvoted { .. }))
    })
    .await;
    if is_accepted {
        keep_state(&config).await;
    }
    drop(replica);

    let fee = if is_accepted { 7 } else { 0 };
    let _replica = start_with_fee(&config, fee);
    let answer = connect_client(&config).await.read("").await.unwrap();
    assert_eq!(get_count(&answer), 100 - u64::from(fee));
}
