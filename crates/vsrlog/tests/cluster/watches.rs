//! Events and watches.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use vsrlog::testing::{Rng, TestCluster};
use vsrlog::{
    ApplyContext, CallError, ClientError, Events, OpNumber, PlainLog, Position, TypedClient,
    TypedStateMachine,
};

const TIMEOUT: Duration = Duration::from_secs(120);

/// Emits an event for each key of a request.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Emitter(Events);

impl TypedStateMachine for Emitter {
    const NAME: &'static str = "emitter";
    type Request = Vec<String>;
    type Reply = ();
    type Query = ();
    type Answer = ();

    fn apply_request(&mut self, context: &ApplyContext, keys: Vec<String>) {
        keys.iter().for_each(|key| self.0.emit_event(context, key, key.to_uppercase()));
    }

    fn answer_query(&self, (): ()) {}

    fn find_events(&self) -> Option<&Events> {
        Some(&self.0)
    }
}

pub(crate) async fn emit_event(client: &TypedClient<Emitter>, key: &str) -> OpNumber {
    client.submit(&vec![key.to_owned()]).await.unwrap().op
}

pub(crate) async fn start_emitter(max_bytes: u64) -> (TestCluster<Emitter>, TypedClient<Emitter>) {
    let cluster =
        TestCluster::start(3, move || Emitter(Events::with_max_bytes(max_bytes))).unwrap();
    let client = TypedClient::new(cluster.connect_client().await.unwrap()).with_timeout(TIMEOUT);
    (cluster, client)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_watch_gets_its_events_once_and_in_order_across_failovers() {
    let (mut cluster, client) = start_emitter(4 << 20).await;
    let prefixes = ["", "a", "aa", "ab", "aba", "b", "bab", "bab", "bb"];
    let tasks = prefixes.map(|prefix| {
        let client = client.clone();
        tokio::spawn(async move {
            let (mut watch, mut events) = (client.watch_events(prefix, OpNumber(0)), Vec::new());
            loop {
                // A cancelled call and a new watch from the position both lose nothing.
                let Ok(event) = timeout(Duration::from_millis(30), watch.next_event()).await else {
                    continue;
                };
                let event = event.unwrap();
                assert_eq!(event.value, event.key.to_ascii_uppercase());
                events.push((event.position, String::from_utf8(event.key.to_vec()).unwrap()));
                if event.key == format!("{prefix}.") {
                    return events;
                } else if events.len() % 7 == 0 {
                    watch = client.watch_events(prefix, watch.get_position());
                }
            }
        })
    });
    let (mut rng, mut expected) = (Rng::with_seed(1), Vec::new());
    for index in 0..=150 {
        // One request has more events than an answer.
        let key_count = if index == 70 { 5000 } else { rng.usize(..3) };
        let mut create_key = |_| (0..rng.usize(..5)).map(|_| rng.char('a'..='b')).collect();
        let keys = match index {
            150 => prefixes.map(|prefix| format!("{prefix}.")).to_vec(),
            _ => (0..key_count).map(&mut create_key).collect(),
        };
        let op = client.submit(&keys).await.unwrap().op;
        expected.extend((0..).map(|index| Position::new(op, index)).zip(keys));
        if index % 50 == 25 {
            cluster.stop_primary().unwrap();
            cluster.start_stopped_replicas().unwrap();
        }
    }
    for (prefix, task) in prefixes.into_iter().zip(tasks) {
        let mut expected =
            Vec::from_iter(expected.iter().filter(|(_, text)| text.starts_with(prefix)).cloned());
        expected.truncate(
            expected.iter().position(|(_, text)| *text == format!("{prefix}.")).unwrap() + 1,
        );
        assert_eq!(timeout(TIMEOUT, task).await.unwrap().unwrap(), expected, "prefix {prefix:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_watches_share_one_poll_and_outlast_dropped_events() {
    let (cluster, client) = start_emitter(64 << 10).await;
    let mut watches = Vec::from_iter(
        (0..1000).map(|index| client.watch_events(format!("{index}/"), OpNumber(0))),
    );
    let wait_until_past = async |watches: &mut [vsrlog::Watch], op: OpNumber| {
        while watches.iter().any(|watch| watch.get_position().op <= op) {
            let calls = watches
                .iter_mut()
                .map(|watch| timeout(Duration::from_millis(10), watch.next_event()));
            assert!(join_all(calls).await.iter().all(Result::is_err));
        }
    };
    let count_reads = || crate::metrics::count_samples(&cluster, "read");
    timeout(TIMEOUT, wait_until_past(&mut watches, client.submit(&vec![]).await.unwrap().op))
        .await
        .unwrap();
    let previous_count = count_reads();
    for _ in 0..10 {
        let op = client.submit(&vec!["other".to_owned(); 500]).await.unwrap().op;
        timeout(TIMEOUT, wait_until_past(&mut watches, op)).await.unwrap();
    }
    assert!(count_reads() - previous_count < 500.0, "{}", count_reads() - previous_count);

    let op = client.submit(&vec!["7/a".to_owned()]).await.unwrap().op;
    assert_eq!(watches[7].next_event().await.unwrap().position, op.into());
    let error = client.watch_events("7/", OpNumber(0)).next_event().await.unwrap_err();
    let ClientError::Call(CallError::Trimmed { first_op }) = error else { panic!("{error}") };
    assert_eq!(client.watch_events("7/", first_op).next_event().await.unwrap().key, "7/a");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn watch_that_is_resumed_late_does_not_fail_an_idle_watch_of_its_client() {
    let (_cluster, client) = start_emitter(16 << 10).await;
    let start_op = emit_event(&client, "other").await;
    let [mut idle, mut late] = ["idle", "late"].map(|prefix| client.watch_events(prefix, start_op));
    assert!(late.next_event().now_or_never().is_none());
    for _ in 0..10 {
        let op = client.submit(&vec!["other".to_owned(); 100]).await.unwrap().op;
        while idle.get_position().op <= op {
            assert!(timeout(Duration::from_millis(10), idle.next_event()).await.is_err());
        }
    }
    let position = idle.get_position();

    // The late watch fails, unless its first call has already registered it.
    let call = async {
        while late.get_position() < position
            && timeout(Duration::from_millis(10), late.next_event()).await.is_err()
        {}
    };
    timeout(TIMEOUT, call).await.unwrap();
    assert!(idle.get_position() >= position);
    emit_event(&client, "idle").await;
    assert_eq!(idle.next_event().await.unwrap().key, "idle");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn watch_of_a_state_machine_without_events_fails() {
    let cluster = TestCluster::start(1, PlainLog::default).unwrap();
    let mut watch = cluster.connect_client().await.unwrap().watch_events("", OpNumber(0));
    let error = watch.next_event().await.unwrap_err().to_string();
    assert!(error.contains("has no events"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn watch_resumes_at_the_op_that_lost_history_names() {
    let (mut cluster, client) = start_emitter(1 << 20).await;
    client.submit(&vec!["kept".to_owned()]).await.unwrap();
    cluster.stop_all_replicas().unwrap();
    let paths = [0, 1].map(|id| cluster.get_data_directory(vsrlog::ReplicaId(id)).to_owned());
    let survivors = vsrlog::backup::Survivors::read_directories(cluster.get_config(), &paths)
        .unwrap()
        .with_unconfirmed_checkpoint_allowed();
    let lost_op = survivors.get_selected().1.op + 5;
    let locations = crate::positions::create_locations(1);
    let config = survivors.create_cluster(cluster.get_directory().join("new"), &locations).unwrap();
    let (id, emitter) = (vsrlog::ReplicaId(0), Emitter::default());
    let _replica = vsrlog::Replica::start(&config, id, Default::default(), emitter).unwrap();
    let client = TypedClient::<Emitter>::new(crate::positions::connect_client(&config).await);
    client.submit(&vec!["new".to_owned()]).await.unwrap();

    let error = client.watch_events("", lost_op).next_event().await.unwrap_err();
    let ClientError::Call(CallError::LostHistory { next_op, .. }) = error else {
        panic!("{error}")
    };
    assert_eq!(client.watch_events("", next_op).next_event().await.unwrap().key, "new");
    client.watch_events("", next_op - 1).next_event().await.unwrap_err();
}
