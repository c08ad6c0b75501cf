//! Merging of concurrent calls.

use std::time::{Duration, Instant};

use vsrlog::testing::{TEST_TIMEOUT, TestCluster};
use vsrlog::{CallError, ClientError, Coalescer, Connector, Execution, LogClient, PlainLog, Wait};

use crate::fixture::{RequestCounter, create_client_options};

/// The size of the count that precedes the request in a reply of `RequestCounter`.
const COUNT_SIZE: usize = 8;

#[test]
fn calls_of_each_thread_keep_their_order_headers_and_items() {
    let cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let coalescer = Coalescer::new(cluster.connect_client().wait().unwrap(), 100);
    let run_thread = |thread_index: u8| {
        let create_call = |number: u16| {
            let header = [u8::from(number.is_multiple_of(500))];
            let item = [thread_index, number as u8, (number >> 8) as u8];
            let items = item.repeat(1 + usize::from(number % 3));
            (coalescer.submit(&header, items.len() / 3, &items), header, items)
        };
        let calls: Vec<_> = (0..5000).map(create_call).collect();
        let mut positions = Vec::new();
        for (call, header, items) in calls {
            let reply = call.wait().unwrap();
            let (actual_header, all_items) = reply.body[COUNT_SIZE..].split_at(1);
            assert_eq!((actual_header, all_items.len()), (&header[..], 3 * reply.item_count));
            assert!(all_items[3 * reply.first_index..].starts_with(&items));
            assert!(reply.item_count <= 100);
            positions.push((reply.op, reply.first_index));
        }
        assert!(positions.is_sorted_by(|earlier, later| earlier < later));
    };
    std::thread::scope(|scope| {
        (0..4).for_each(|index| drop(scope.spawn(move || run_thread(index))))
    });
}

#[tokio::test]
async fn idle_call_goes_alone_and_a_burst_is_encoded_once_even_if_its_callers_leave() {
    let cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    let coalescer = Coalescer::with_encoder(client, 100, |header, items| {
        [header, &items.to_ascii_uppercase()].concat().into()
    });
    // The runtime has one thread, so the coalescer's task cannot run between these calls.
    let [first, second, third] = [b"a", b"b", b"c"].map(|item| coalescer.submit(b"h", 1, item));
    drop((second, coalescer));
    assert_eq!(first.await.unwrap().body[COUNT_SIZE..], *b"hA");
    let reply = third.await.unwrap();
    assert_eq!((&reply.body[COUNT_SIZE..], reply.first_index), (&b"hBC"[..], 1));
}

#[test]
fn calls_fail_at_their_own_timeout_and_when_the_runtime_ends() {
    let cluster = TestCluster::create(1, RequestCounter::default).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let connector = Connector::new(cluster.get_config(), create_client_options()).unwrap();
    let client = runtime.block_on(async { connector.connect_in_background().unwrap() });
    let coalescer = Coalescer::new(client, 100);

    let pending_call = coalescer.submit(b"", 1, b"a");
    let call = coalescer.with_timeout(Duration::from_millis(10)).submit(b"", 1, b"b");
    let error = call.wait().unwrap_err();
    assert!(matches!(error, ClientError::Call(CallError::Timeout { .. })), "{error}");
    assert_eq!(error.get_execution(), Execution::NotExecuted);

    drop(runtime);
    for call in [pending_call, coalescer.submit(b"", 1, b"c")] {
        let error = call.wait().unwrap_err();
        assert!(matches!(error, ClientError::Call(CallError::Closed { .. })), "{error}");
    }
}

#[test]
fn producer_that_waits_for_capacity_is_never_refused() {
    let mut cluster = TestCluster::create(1, PlainLog::default).unwrap();
    cluster.get_config_mut().protocol.max_request_bytes = 10_000;
    cluster.start_stopped_replicas().unwrap();
    let mut options = create_client_options();
    options.limits.max_pending_bytes = 50_000;
    let connector = Connector::new(cluster.get_config(), options).unwrap();
    let log = LogClient::new(connector.connect().wait().unwrap());
    let append_record = |number: usize| {
        log.wait_for_capacity().wait();
        log.append(vec![0; number * 37 % 9000])
    };
    let appends: Vec<_> = (0..1000).map(append_record).collect();
    let positions: Vec<_> = appends.into_iter().map(|append| append.wait().unwrap()).collect();
    assert!(positions.is_sorted());
}

fn create_small_connector<S>(cluster: &TestCluster<S>) -> Connector {
    let mut options = create_client_options();
    options.limits.max_pending_bytes = 10_000;
    Connector::new(cluster.get_config(), options).unwrap()
}

#[tokio::test]
async fn idle_client_has_no_capacity_while_a_batch_is_open() {
    let cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let client = create_small_connector(&cluster).connect().await.unwrap();
    let encode_request = |header: &[u8], items: &[u8]| match header {
        b"oversized" => vec![0; 16 << 20].into(),
        _ => items.to_vec().into(),
    };
    let coalescer = Coalescer::with_encoder(client.clone(), 100, encode_request);
    // The refused batch counts as in flight until the coalescer's task runs, so the next stays open.
    drop(coalescer.submit(b"oversized", 1, b"a"));
    let first_call = coalescer.submit(b"first", 1, &[0; 8000]);

    client.wait_for_capacity().await;
    let second_call = coalescer.submit(b"second", 1, &[0; 8000]);

    first_call.await.unwrap();
    second_call.await.unwrap();
}

#[tokio::test]
async fn reads_at_an_op_wait_for_capacity() {
    let cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let client = create_small_connector(&cluster).connect().await.unwrap();
    let op = client.submit("").await.unwrap().op;
    let read_state = || client.read_at(None, op, vec![0; 8000]);

    tokio::try_join!(read_state(), read_state(), read_state()).unwrap();
}

#[tokio::test]
async fn idle_subscriptions_beyond_the_limit_fail_and_delay_no_producer() {
    let cluster = TestCluster::start(1, PlainLog::default).unwrap();
    let client = create_small_connector(&cluster).connect().await.unwrap();
    let log = LogClient::new(client.with_timeout(10 * TEST_TIMEOUT));
    let op = log.append("").await.unwrap().op + 1_000_000;
    let mut tasks = tokio::task::JoinSet::new();
    for _ in 0..500 {
        let mut subscription = log.subscribe(op);
        tasks.spawn(async move { subscription.next_record().await });
    }

    let result = tokio::time::timeout(TEST_TIMEOUT, tasks.join_next()).await;
    let error = result.expect("a subscription is refused").unwrap().unwrap().unwrap_err();
    assert!(matches!(error, ClientError::Call(CallError::QueueFull { .. })), "{error}");

    // A timeout of zero polls the future once.
    let result = tokio::time::timeout(Duration::ZERO, log.wait_for_capacity()).await;
    result.expect("wait_for_capacity returns without a pending request");
    log.append("").await.unwrap();
}

/// Returns a coalescer of a stopped cluster that has the maximum number of batches in flight.
fn create_saturated_coalescer(cluster: &TestCluster<RequestCounter>) -> Coalescer {
    let connector = Connector::new(cluster.get_config(), create_client_options()).unwrap();
    let client = connector.connect_in_background().unwrap().with_timeout(10 * TEST_TIMEOUT);
    let coalescer = Coalescer::new(client, 100);
    (0..20).for_each(|header| drop(coalescer.submit(&[header], 1, b"a")));
    coalescer
}

#[tokio::test]
async fn call_behind_unanswered_batches_fails_at_its_own_timeout() {
    let cluster = TestCluster::create(1, RequestCounter::default).unwrap();
    let timeout = Duration::from_millis(300);
    let coalescer = create_saturated_coalescer(&cluster).with_timeout(timeout);
    drop(coalescer.submit(b"", 1, b"a"));
    // This also blocks the coalescer's task, so the batch stays open.
    std::thread::sleep(timeout / 2);

    let start_time = Instant::now();
    let call = tokio::time::timeout(TEST_TIMEOUT, coalescer.submit(b"", 1, b"b"));
    let error = call.await.expect("the call ignored its timeout").unwrap_err();
    assert!(matches!(error, ClientError::Call(CallError::Timeout { .. })), "{error}");
    assert!(start_time.elapsed() >= timeout, "it failed after {:?}", start_time.elapsed());
}
