//! A subscriber that blocks. This is a separate test binary, because the subscriber is global.

#[expect(dead_code, reason = "this binary uses a part of the fixture")]
#[path = "cluster/fixture.rs"]
mod fixture;

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use fixture::{RequestCounter, wait_until};
use vsrlog::testing::TestCluster;

static IS_BLOCKED: AtomicBool = AtomicBool::new(false);
static EVENT_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Unblocks the subscriber during a panic, before the cluster joins its threads.
struct UnblockGuard;

impl Drop for UnblockGuard {
    fn drop(&mut self) {
        IS_BLOCKED.store(false, Ordering::SeqCst);
    }
}

fn create_blocking_writer() -> std::io::Sink {
    EVENT_COUNT.fetch_add(1, Ordering::SeqCst);
    while IS_BLOCKED.load(Ordering::SeqCst) {
        std::thread::sleep(Duration::from_millis(1));
    }
    std::io::sink()
}

#[tokio::test]
#[should_panic(expected = "the blocked subscriber prevents the connection")]
async fn standby_joins_while_the_subscriber_blocks() {
    tracing_subscriber::fmt()
        .with_env_filter("vsrlog::replica::peer_thread=info")
        .with_writer(create_blocking_writer)
        .init();
    let mut cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let _guard = UnblockGuard;
    IS_BLOCKED.store(true, Ordering::SeqCst);
    cluster.add_standby(0).await.unwrap();
    wait_until("both replicas log the epoch", || EVENT_COUNT.load(Ordering::SeqCst) >= 2).await;

    let standby = cluster.add_standby(0).await.unwrap();
    let is_ready = || cluster.get_replica(standby).get_status().is_ready();
    let readiness = wait_until("the standby is ready", is_ready);
    let result = tokio::time::timeout(Duration::from_secs(10), readiness).await;

    assert!(result.is_ok(), "the blocked subscriber prevents the connection");
}
