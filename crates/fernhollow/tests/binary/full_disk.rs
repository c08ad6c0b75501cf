//! The ledger with the default configuration on disks that its history fills.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use fernhollow::{Ledger, Transfer, generate_transfer_id};
use vsrlog::backup::{BackupOptions, Repository, create_backup, restore_backup};
use vsrlog::{
    ApplyContext, ArchiveConfig, Checkpoint, CheckpointError, Client, Replica, ReplicaId, Snapshot,
    StateMachine, Wait, read_log,
};
use vsrlog_harness::SmallFileSystem;

use crate::disk_fixture::DISK_FULL_ERROR;
use crate::fixture::{TIMEOUT, TestCluster, wait_until};

/// Submits transfers until the disks are full, and returns the number of those that were confirmed.
async fn fill_disks(cluster: &TestCluster, disks: &[SmallFileSystem]) -> i128 {
    cluster.create_initial_balance();
    let ledger = cluster.connect_ledger().await.with_timeout(Duration::from_secs(3));
    let (mut transfer_count, mut reply_time) = (0, Instant::now());
    loop {
        assert!(reply_time.elapsed() < TIMEOUT, "nothing commits, and no replica is full");
        assert!(transfer_count < 96 << 20, "the disks hold more than one transfer per byte");
        let transfer = Transfer {
            debit_account_id: 1,
            credit_account_id: 2,
            amount: 1,
            ledger: 1,
            ..Default::default()
        };
        let transfers: Vec<_> =
            (0..8_000).map(|_| Transfer { id: generate_transfer_id(), ..transfer }).collect();
        match ledger.create_transfers(&transfers).await {
            Ok(_) => (transfer_count, reply_time) = (transfer_count + 8_000, Instant::now()),
            Err(error) if error.to_string().contains(DISK_FULL_ERROR) => {
                disks.iter().for_each(|disk| disk.fill().unwrap());
                // A refusal is transient if a running checkpoint frees enough of the log.
                if cluster.find_full_replica().is_some() {
                    return transfer_count;
                }
            }
            Err(_) => {}
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn deletion_of_the_history_frees_full_disks() {
    let (cluster, disks) = TestCluster::create_on_small_disks(&[48; 3]);
    let processes = cluster.start_replicas();
    let transfer_count = fill_disks(&cluster, &disks).await;
    assert!(transfer_count > 500_000, "the disks are full after {transfer_count} transfers");
    drop(processes);
    let processes = cluster.launch_replicas();
    let balance = cluster.get_balance("2");
    assert!(balance >= 100 + transfer_count);

    let last_op = cluster.get_status()["commit"].as_u64().unwrap();
    // The window keeps the ids of the last 10 s in any case.
    wait_until("the history is freed", || {
        cluster.run_client(&format!("delete-history --before-op {last_op} --shorten-id-window"));
        std::thread::sleep(Duration::from_secs(2));
        let status = cluster.get_status();
        (status["replicas"][0]["status"]["history"]["total_bytes"].as_u64()? < 4 << 20)
            .then_some(())
    });

    cluster.run_client("transfer --from 1 --to 2 --amount 5");
    assert_eq!(cluster.get_balance("2"), balance + 5);
    cluster.wait_until_ready(&processes, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn added_archive_frees_full_disks() {
    let (mut cluster, disks) = TestCluster::create_on_small_disks(&[48]);
    let processes = cluster.start_replicas();
    fill_disks(&cluster, &disks).await;
    drop(processes);
    // A budget keeps the ids of the last 10 s, and of the period of 4 s before them.
    tokio::time::sleep(Duration::from_secs(15)).await;

    let archive_directory = cluster.get_directory().join("archive");
    std::fs::create_dir(&archive_directory).unwrap();
    let archive = ArchiveConfig::new(archive_directory.to_str().unwrap(), 8);
    cluster.edit_config(|config| {
        config.archive = Some(archive);
        vsrlog::mark_archive(config).unwrap();
    });
    let processes = cluster.launch_replicas();

    wait_until("the archived history is freed", || {
        let history = &cluster.get_status()["replicas"][0]["status"]["history"];
        (history["archived_bytes"].as_u64()? > 16 << 20
            && history["local_bytes"].as_u64()? < 12 << 20)
            .then_some(())
    });
    cluster.run_client("transfer --from 1 --to 2 --amount 5");
    cluster.wait_until_ready(&processes, 1);
}

/// Each of these transfers takes about 7 bytes in its request, and 45 in the checkpoint.
#[tokio::test(flavor = "multi_thread")]
async fn reserve_holds_the_checkpoint_of_invalid_transfers() {
    // This disk has a checkpoint interval of 116 batches. Their log and the reserve's margin are 24 MiB.
    let (cluster, disks) = TestCluster::create_on_small_disks(&[512]);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let (ledger, first_id) = (cluster.connect_ledger().await, generate_transfer_id() >> 32 << 32);
    // After this idle checkpoint the history has a segment, so the next one is minutes away. A requested
    // checkpoint could wait for it, and so follow the first batch.
    cluster.wait_for_checkpoint(ledger.get_summary().await.unwrap().time.write_op);
    let mut first_op = None;
    for batch_index in 0..112 {
        let build_invalid =
            |index| Transfer { id: first_id + batch_index * 8_000 + index, ..Default::default() };
        let transfers: Vec<_> = (0..8_000).map(build_invalid).collect();
        first_op.get_or_insert(ledger.create_transfers(&transfers).await.unwrap().op.0);
    }
    // The reserve grows before each write of the log.
    let last_op = ledger.create_transfers(&[Transfer::default()]).await.unwrap().op;
    let status = cluster.get_status();
    let checkpoint_op = status["replicas"][0]["status"]["checkpoint"]["head"]["op"].as_u64();
    assert!(
        checkpoint_op.unwrap() < first_op.unwrap(),
        "checkpoint {checkpoint_op:?} has invalid transfers from {first_op:?}"
    );
    let operator = Client::connect(&cluster.config.to_operator_config()).await.unwrap();

    disks[0].fill().unwrap();
    operator.request_checkpoint().await.unwrap();

    cluster.wait_for_checkpoint(last_op.0);
}

/// A ledger that applies no request until `start_signal` is set.
struct DelayedLedger {
    ledger: Ledger,
    start_signal: Arc<OnceLock<()>>,
}

impl StateMachine for DelayedLedger {
    fn get_name() -> &'static str {
        Ledger::get_name()
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        wait_until("start_signal is set", || self.start_signal.get());
        self.ledger.apply(context, request)
    }

    fn finish_request(&mut self) {
        self.ledger.finish_request();
    }

    fn get_excess_checkpoint_bytes(&self) -> u64 {
        self.ledger.get_excess_checkpoint_bytes()
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.ledger.read(query)
    }

    fn has_fixed_logic() -> bool {
        true
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        unreachable!("the requests are smaller than the checkpoint interval")
    }

    fn restore(&mut self, _: &Checkpoint) -> Result<(), CheckpointError> {
        unreachable!("the replica has no checkpoint")
    }
}

/// Known issue: the state machine reports the excess of a request only after applying it.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the reserve is smaller than the checkpoint")]
async fn reserve_holds_the_checkpoint_of_invalid_transfers_that_are_logged_and_not_applied() {
    const BATCH_COUNT: u64 = 120;
    let (cluster, _disks) = TestCluster::create_on_small_disks(&[256]);
    let start_signal = Arc::new(OnceLock::new());
    let ledger =
        DelayedLedger { ledger: Ledger::new().unwrap(), start_signal: start_signal.clone() };
    let replica =
        Replica::start(&cluster.config, ReplicaId(0), Default::default(), ledger).unwrap();
    let first_id = generate_transfer_id() >> 32 << 32;
    let mut calls = Vec::new();
    // A client without replies sends only its first window, so each batch has its own client.
    let mut clients = Vec::new();
    for _ in 0..BATCH_COUNT {
        clients.push(cluster.connect_ledger().await);
    }
    let first_op = replica.get_status().commit;
    for (batch_index, client) in (0..).zip(&clients) {
        let build_invalid =
            |index| Transfer { id: first_id + batch_index * 8_000 + index, ..Default::default() };
        calls.push(client.create_transfers(&(0..8_000).map(build_invalid).collect::<Vec<_>>()));
    }
    let reserve_bytes = wait_until("the batches are committed", || {
        let status = replica.get_status();
        (status.commit >= first_op + BATCH_COUNT).then_some(status.disk?.reserve_bytes)
    });
    start_signal.set(()).unwrap();
    replica.shutdown_async().await.unwrap();

    // The raw fields of an invalid transfer take 38 bytes.
    let checkpoint_bytes = BATCH_COUNT * 8_000 * 38;
    assert!(
        reserve_bytes >= checkpoint_bytes,
        "the reserve is smaller than the checkpoint: {reserve_bytes} < {checkpoint_bytes} bytes"
    );
}

#[test]
fn cluster_that_is_restored_with_an_empty_log_to_the_smallest_disk_serves_reads() {
    let mut cluster = TestCluster::create(1);
    cluster.trim_log_early();
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    cluster.take_checkpoint().wait();
    drop(processes);
    let (source, backup) =
        (&cluster.config.replicas[0].data_directory, cluster.get_directory().join("backup"));
    let options = BackupOptions::default().with_state_machine::<Ledger>();
    create_backup(&cluster.config, source, &backup, &options).unwrap();
    let last_op = Some(read_log(source).unwrap().get_checkpoint().head.op);
    let repository = Repository::open(&backup).unwrap().with_state_machine::<Ledger>();
    let locations = repository.list_locations().unwrap();

    let disk = SmallFileSystem::mount(16).unwrap();
    let padding_path = disk.get_path().join("padding");
    let mut padding_size = (16 << 20) - (128 << 10);
    std::fs::write(&padding_path, vec![1; padding_size]).unwrap();
    let padding = std::fs::File::options().write(true).open(padding_path).unwrap();
    let config = loop {
        match restore_backup(&repository, last_op, disk.get_path().join("new"), &locations) {
            Ok((config, _)) => break config,
            Err(error) => assert!(padding_size > 8 << 20, "{error}"),
        }
        padding_size -= 32 << 10;
        padding.set_len(padding_size as u64).unwrap();
    };
    assert_eq!(read_log(&config.replicas[0].data_directory).unwrap().count(), 0);
    disk.fill().unwrap();
    cluster.edit_config(|current| *current = config);
    let _processes = cluster.launch_replicas();

    assert_eq!(cluster.get_balance("2"), 100);
}
