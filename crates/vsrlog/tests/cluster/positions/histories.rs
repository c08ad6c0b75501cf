//! Consumers of every kind, while the history forks through seeded rollbacks of all disks, and through restores.
//!
//! Every item is unique, so the model needs no timeline. A consumer's items must always be a prefix of one history. It
//! must reach the end of the current one, or get an error if it has an item that this history lacks.
//! `HISTORY_SEED_COUNT=100` runs more seeds.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::timeout;
use vsrlog::backup::{BackupOptions, Repository, create_backup, restore_backup};
use vsrlog::encoding::decode_input;
use vsrlog::testing::{Rng, TEST_TIMEOUT, TestCluster};
use vsrlog::{
    CallError, Client, ClientError, LogClient, PlainLog, Position, Replica, ReplicaId,
    StateMachine, Subscription, TypedClient, Watch,
};

use super::rollbacks::{copy_disks, roll_back_disks};
use super::{connect_client, create_locations};
use crate::fixture::create_directory;
use crate::watches::Emitter;

const STEP_COUNT: usize = 30;
const CONSUMER_COUNT: usize = 12;
const MAX_SNAPSHOT_COUNT: usize = 4;
/// The wait of an open stream at the end of the log, in which it passes the ops without items.
const IDLE_DURATION: Duration = Duration::from_millis(60);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Records,
    PointReads,
    Requests,
    Events,
}

enum Stream {
    Subscription(Box<Subscription>),
    Watch(Box<Watch>),
}

/// The items of each history. The last one is current.
struct Model(Vec<Vec<String>>);

impl Model {
    fn get_log(&self) -> &Vec<String> {
        self.0.last().unwrap()
    }
}

struct Consumer {
    kind: Kind,
    items: Vec<String>,
    /// The position after `items`, as an application would store it.
    stored_position: String,
    stream: Option<Stream>,
}

impl Consumer {
    fn new(kind: Kind) -> Self {
        Self { kind, items: Vec::new(), stored_position: "1".to_owned(), stream: None }
    }

    async fn receive_item(&mut self, client: &Client, model: &Model) -> Result<(), ClientError> {
        let start: Position = self.stored_position.parse().unwrap();
        let log = || LogClient::new(client.clone());
        let open_stream = || match self.kind {
            Kind::Records | Kind::PointReads => Stream::Subscription(log().subscribe(start).into()),
            Kind::Requests => Stream::Subscription(client.subscribe(start).into()),
            Kind::Events => Stream::Watch(client.watch_events("item", start).into()),
        };
        let (position, bytes) = match self.stream.get_or_insert_with(open_stream) {
            _ if self.kind == Kind::PointReads => {
                let record =
                    log().read_records(start, 1).await?.pop().expect("it has skipped items");
                (record.position, record.body)
            }
            Stream::Subscription(stream) => {
                stream.next_record().await.map(|it| (it.position, it.body))?
            }
            Stream::Watch(watch) => watch.next_event().await.map(|it| (it.position, it.key))?,
        };
        self.items.push(match self.kind {
            Kind::Requests => decode_input::<Vec<String>>(&bytes).unwrap().remove(0),
            _ => String::from_utf8(bytes.to_vec()).unwrap(),
        });
        let is_prefix = model.0.iter().any(|log| log.starts_with(&self.items));
        assert!(is_prefix, "it has skipped items after {start}: {:?}", self.items);
        self.stored_position = position.to_next().to_string();
        Ok(())
    }

    /// Reads up to the end of the log, or else returns `None` after the error that a lost item calls for.
    async fn read_log(mut self, client: &Client, model: &Model) -> Option<Self> {
        while self.items != *model.get_log() {
            let result = timeout(TEST_TIMEOUT, self.receive_item(client, model)).await;
            let has_lost_item = !model.get_log().starts_with(&self.items);
            match result.expect("it has neither an item nor an error") {
                Ok(()) | Err(ClientError::Call(CallError::Timeout { .. })) => {}
                Err(ClientError::RolledBack { .. }) if has_lost_item => return None,
                Err(error) => panic!("{:?} at {}: {error}", self.kind, self.stored_position),
            }
        }
        if self.kind != Kind::PointReads
            && let Ok(result) = timeout(IDLE_DURATION, self.receive_item(client, model)).await
        {
            // It may have fetched an item of an earlier history.
            result.unwrap();
        }
        Some(self)
    }
}

/// Writes `items`, or an op without an item if there are none.
async fn write_items(client: &Client, kind: Kind, items: &[String]) {
    let emitter = TypedClient::<Emitter>::new(client.clone());
    match kind {
        Kind::Records | Kind::PointReads => {
            _ = LogClient::new(client.clone()).append_batch(items).await.unwrap()
        }
        Kind::Events => _ = emitter.submit(&[items, &["other".to_owned()]].concat()).await.unwrap(),
        Kind::Requests => {
            for item in items {
                emitter.submit(&vec![item.clone()]).await.unwrap();
            }
        }
    }
}

/// Returns how often a consumer with items has lost none in a rollback, and how often one has got an error.
async fn run_seed<S: StateMachine + Default + Send + 'static>(
    seed: u64,
    kinds: &[Kind],
) -> [usize; 2] {
    println!("seed {seed}");
    let mut rng = Rng::with_seed(seed);
    let mut cluster = TestCluster::start(3, S::default).unwrap();
    let reader = cluster.connect_client().await.unwrap();
    let (mut model, mut consumers, mut snapshots) = (Model(vec![vec![]]), Vec::new(), Vec::new());
    let [mut intact_count, mut error_count] = [0; 2];
    let mut has_new_snapshot = false;
    for step in 0..STEP_COUNT {
        consumers.resize_with(CONSUMER_COUNT, || Consumer::new(kinds[rng.usize(..kinds.len())]));
        // A rollback directly after its snapshot may discard only ops without items.
        let is_new_snapshot = std::mem::take(&mut has_new_snapshot) && rng.u8(..4) > 0;
        match if is_new_snapshot { 2 } else { rng.u8(..8) } {
            0 | 1 | 5 if step > 0 => {
                has_new_snapshot = true;
                snapshots.push((copy_disks(&mut cluster), model.get_log().clone()));
                snapshots.drain(..snapshots.len().saturating_sub(MAX_SNAPSHOT_COUNT));
            }
            // The snapshot may be of a history that an earlier rollback has discarded.
            2 | 3 if !snapshots.is_empty() => {
                let (directory, log) = &snapshots[if is_new_snapshot {
                    snapshots.len() - 1
                } else {
                    rng.usize(..snapshots.len())
                }];
                roll_back_disks(&mut cluster, directory);
                let is_intact = |it: &&Consumer| !it.items.is_empty() && log.starts_with(&it.items);
                intact_count += consumers.iter().filter(is_intact).count();
                model.0.push(log.clone());
            }
            4 => {
                cluster.stop_primary().unwrap();
                cluster.start_stopped_replicas().unwrap();
            }
            _ => {}
        }
        let writer = cluster.connect_client().await.unwrap();
        let max_item_count = if has_new_snapshot && rng.u8(..3) > 0 { 0 } else { 2 };
        for write_index in 0..rng.usize(..8) {
            let indexes = 0..rng.usize(..=max_item_count);
            let items = Vec::from_iter(indexes.map(|it| format!("item {step} {write_index} {it}")));
            write_items(&writer, kinds[0], &items).await;
            model.0.last_mut().unwrap().extend(items);
        }
        writer.close().await;
        consumers.iter_mut().filter(|_| rng.u8(..6) == 0).for_each(|it| it.stream = None);
        let readers = Vec::from_iter(consumers.extract_if(.., |_| rng.u8(..3) > 0));
        let results = join_all(readers.into_iter().map(|it| it.read_log(&reader, &model))).await;
        error_count += results.iter().filter(|result| result.is_none()).count();
        consumers.extend(results.into_iter().flatten());
    }
    [intact_count, error_count]
}

async fn run_seeds<S: StateMachine + Default + Send + 'static>(kinds: &[Kind]) {
    let seed_count = std::env::var("HISTORY_SEED_COUNT").map_or(2, |count| count.parse().unwrap());
    let mut totals = [0; 2];
    for seed in 0..seed_count {
        let counts = run_seed::<S>(seed, kinds).await;
        totals = [totals[0] + counts[0], totals[1] + counts[1]];
    }
    println!(
        "{} consumers were intact after a rollback, and {} got an error",
        totals[0], totals[1]
    );
    assert!(totals.iter().all(|&total| total > 0), "the seeds lack one of these outcomes");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn consumers_of_records_stay_in_one_history() {
    run_seeds::<PlainLog>(&[Kind::Records, Kind::Records, Kind::PointReads]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn consumers_of_requests_stay_in_one_history() {
    run_seeds::<Emitter>(&[Kind::Requests]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn consumers_of_events_stay_in_one_history() {
    run_seeds::<Emitter>(&[Kind::Events]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn position_of_another_restore_is_refused_although_the_random_gaps_are_close() {
    let (cluster, directory) =
        (TestCluster::start(1, PlainLog::default).unwrap(), create_directory());
    let kept =
        LogClient::new(cluster.connect_client().await.unwrap()).append("kept").await.unwrap();
    let (backup, mut options) = (directory.path().join("backup"), BackupOptions::default());
    options.commit = Some((cluster.get_replica(ReplicaId(0)).get_status().view, kept.op));
    let data_directory = cluster.get_data_directory(ReplicaId(0));
    create_backup(cluster.get_config(), data_directory, &backup, &options).unwrap();
    let (repository, mut other_position) = (Repository::open(backup).unwrap(), None);
    for name in ["first", "second"] {
        let target = directory.path().join(name);
        let (config, _) =
            restore_backup(&repository, Some(kept.op), target, &create_locations(1)).unwrap();
        let _replica =
            Replica::start(&config, ReplicaId(0), Default::default(), PlainLog::default()).unwrap();
        let log = LogClient::new(connect_client(&config).await);
        let position = log.append(name).await.unwrap();
        for start in [kept.to_next(), kept.to_next_op()] {
            assert_eq!(log.subscribe(start).next_record().await.unwrap().body, name);
            assert_eq!(log.read_records(start, 1).await.unwrap()[0].body, name);
            assert!(log.get_client().resolve_position(start).await.unwrap() <= position);
        }
        let Some(other) = other_position.replace(position) else { continue };
        // These are the ops that the other restore would have with a close gap.
        for op in [position.op, position.op + 1_000] {
            let start = Position { op, ..other }.to_next();
            for result in [
                log.subscribe(start).next_record().await.map(drop),
                log.read_records(start, 1).await.map(drop),
                log.get_client().resolve_position(start).await.map(drop),
            ] {
                assert!(matches!(result, Err(ClientError::RolledBack { .. })), "{result:?}");
            }
        }
    }
}
