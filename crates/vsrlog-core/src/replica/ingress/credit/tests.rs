use super::*;

const BATCH_BYTES: usize = 256 << 10;

struct Fixture {
    issuer: CreditIssuer,
    now: Instant,
    load: Load,
    /// By connection: the window in its last message.
    windows: BTreeMap<u64, u64>,
    refused_connections: Vec<u64>,
}

/// The connections from 10,000 on have a second certificate.
fn create_client(connection: u64) -> ClientAddress {
    let identity = u128::from(connection / 10_000 * 2).into();
    ClientAddress { connection: ConnectionId(connection), identity }
}

impl Fixture {
    fn new() -> Self {
        let issuer = CreditIssuer::new(&ProtocolConfig::default());
        let (now, load, windows, refused_connections) = Default::default();
        Self { issuer, now, load, windows, refused_connections }
    }

    fn request_batches(&mut self, connections: impl IntoIterator<Item = u64>) {
        self.request_credit(connections, BATCH_BYTES, 30_000);
    }

    fn request_credit(
        &mut self,
        connections: impl IntoIterator<Item = u64>,
        size: usize,
        timeout_ms: u64,
    ) {
        let (min_bytes, timeout_us) = (size as u64, 1_000 * timeout_ms);
        let request = CreditRequest { id: 1, min_bytes, max_bytes: 0, timeout_us };
        for connection in connections {
            self.issuer.handle_credit_request(self.now, create_client(connection), request);
        }
    }

    fn register_clients(&mut self, connections: impl IntoIterator<Item = u64>) {
        for connection in connections {
            self.issuer.handle_registration(self.now, ConnectionId(connection));
        }
    }

    /// Completes `size` bytes that arrived `latency_ms` ago.
    fn complete_bytes(&mut self, size: usize, latency_ms: u64) {
        let arrival_time = Instant(self.now.0 - 1_000_000 * latency_ms);
        self.issuer.record_completion(self.now, size, self.issuer.create_arrival(arrival_time));
    }

    /// Returns the connections that get a grant after `delay_ms`.
    fn issue_after(&mut self, delay_ms: u64) -> Vec<u64> {
        self.now = self.now + Duration::from_millis(delay_ms);
        self.issuer.issue_credit(self.now, self.load);
        let messages: Vec<_> = std::iter::from_fn(|| self.issuer.poll_message()).collect();
        self.windows.extend(messages.iter().map(|(id, credit)| (id.0, credit.window_bytes)));
        let refusals = messages.iter().filter(|(_, credit)| credit.is_refusal());
        self.refused_connections.extend(refusals.map(|(id, _)| id.0));
        messages.iter().filter(|(_, credit)| credit.granted_bytes > 0).map(|(id, _)| id.0).collect()
    }
}

#[test]
fn grants_keep_their_order_and_grow_with_the_completed_bytes() {
    let mut fixture = Fixture::new();
    fixture.request_batches(0..40);
    assert_eq!(fixture.issue_after(0), [0, 1, 2, 3]);
    fixture.request_batches((4..40).rev());
    (0..4).for_each(|id| fixture.issuer.record_arrival(fixture.now, ConnectionId(id), BATCH_BYTES));
    fixture.load.pending_bytes = 4 * BATCH_BYTES;
    assert_eq!(fixture.issue_after(10), []);

    fixture.complete_bytes(4 * BATCH_BYTES, 0);
    fixture.load.pending_bytes = 0;
    assert!(fixture.issue_after(0).into_iter().eq(4..12));
}

#[test]
fn requests_without_credit_leave_half_of_the_throughput_to_the_grants() {
    let mut fixture = Fixture::new();
    fixture.load.pending_bytes = 100 << 20;
    fixture.request_batches(0..40);
    let mut grant_count = 0;
    for _ in 0..20 {
        fixture.complete_bytes(BATCH_BYTES, 0);
        grant_count += fixture.issue_after(10).len();
    }
    assert_eq!(grant_count, 10);
}

#[test]
fn dead_clients_delay_a_live_one_by_the_request_timeout_at_most() {
    let mut fixture = Fixture::new();
    fixture.request_batches(0..=1000);
    while !fixture.issue_after(100).contains(&1000) {
        assert!(fixture.now - Instant(0) <= REQUEST_TIMEOUT + 3 * TARGET_QUEUE_DELAY);
        fixture.request_batches([1000]);
    }
}

#[test]
fn released_grant_goes_to_the_next_client_and_a_repeated_request_gets_its_grant_again() {
    let mut fixture = Fixture::new();
    fixture.request_batches(0..6);
    fixture.issue_after(0);
    fixture.request_batches([2]);
    for (connection, id) in [(0, 1), (1, 7)] {
        let release = CreditRequest::create_release(id);
        fixture.issuer.handle_credit_request(fixture.now, create_client(connection), release);
    }
    assert_eq!(fixture.issue_after(1), [2, 4]);
}

#[test]
fn windows_are_bounded_and_move_from_idle_clients_to_one_that_needs_them() {
    let mut fixture = Fixture::new();
    fixture.register_clients(0..100);
    fixture.issue_after(2_000);
    assert_eq!(fixture.windows.values().sum::<u64>(), 16 << 20);
    assert_eq!(fixture.windows[&99], 0);

    fixture.issuer.record_arrival(fixture.now, ConnectionId(0), 1);
    fixture.request_batches([99]);
    assert_eq!(fixture.issue_after(0), [99]);
    fixture.windows.retain(|_, bytes| *bytes > 0);
    assert!(fixture.windows.keys().eq(&[0, 99]));
}

#[test]
fn congestion_revokes_the_windows_and_is_a_backlog_only_during_progress() {
    let mut fixture = Fixture::new();
    fixture.register_clients(0..2);
    fixture.load.pending_bytes = 8 << 20;
    for (delay_ms, has_windows) in [(0, true), (50, true), (50, false)] {
        fixture.issue_after(delay_ms);
        assert!(fixture.windows.values().all(|&bytes| (bytes > 0) == has_windows));
        assert_eq!(fixture.issuer.is_backlogged(fixture.now), !has_windows);
    }
    fixture.issue_after(5_000);
    assert!(!fixture.issuer.is_backlogged(fixture.now));
    fixture.complete_bytes(1, 0);
    fixture.issue_after(1_000);
    assert!(fixture.issuer.is_backlogged(fixture.now));
}

#[test]
fn half_full_queue_allows_each_client_one_small_request() {
    let mut fixture = Fixture::new();
    fixture.load.queued_bytes = 32 << 20;
    fixture.issue_after(0);
    fixture.issuer.record_arrival(fixture.now, ConnectionId(0), 200);
    assert_eq!(fixture.issuer.poll_message().unwrap().1.small_window_bytes, 0);
}

#[test]
fn small_request_and_second_certificate_pass_the_waiters_of_a_bulk_load() {
    let mut fixture = Fixture::new();
    fixture.request_batches(0..40);
    assert_eq!(fixture.issue_after(0), [0, 1, 2, 3]);
    fixture.request_batches([10_000]);
    fixture.request_credit([40, 41], 16 << 10, 30_000);
    assert_eq!(fixture.issue_after(1), [40, 41]);

    fixture.complete_bytes(2 * BATCH_BYTES, 0);
    assert_eq!(fixture.issue_after(0), [4, 10_000]);
}

#[test]
fn short_timeouts_limit_the_grants_after_a_late_request_and_late_calls_are_refused() {
    let mut fixture = Fixture::new();
    fixture.issue_after(100);
    fixture.request_credit([101], 200, 90);
    assert_eq!(fixture.issue_after(0), [101]);
    fixture.issuer.record_arrival(fixture.now, ConnectionId(101), 200);
    fixture.complete_bytes(200, 0);

    // One batch completes in a quarter of the timeout.
    fixture.complete_bytes(4 * BATCH_BYTES, 91);
    fixture.request_credit(0..10, BATCH_BYTES, 90);
    assert_eq!(fixture.issue_after(0), [0, 1]);
    assert_eq!(fixture.issue_after(70), []);

    fixture.complete_bytes(6 * BATCH_BYTES, 70);
    fixture.request_credit([10], BATCH_BYTES, 90);
    assert_eq!(fixture.issue_after(0), [10]);
    assert!(fixture.refused_connections.into_iter().eq(2..10));
}

#[test]
fn short_timeouts_do_not_limit_an_idle_entry_point() {
    let mut fixture = Fixture::new();
    fixture.request_credit(0..24, 40_000, 90);
    assert!(fixture.issue_after(0).into_iter().eq(0..24));
}

#[test]
fn small_requests_need_grants_only_while_they_are_a_backlog() {
    let mut fixture = Fixture::new();
    fixture.load = Load { pending_bytes: 1 << 20, small_bytes: 1 << 20, ..Load::default() };
    for _ in 0..3 {
        fixture.complete_bytes(10_000, 0);
        fixture.issue_after(60);
    }
    fixture.issuer.record_arrival(fixture.now, ConnectionId(0), 200);
    assert_eq!(fixture.issuer.poll_message().unwrap().1.max_small_bytes, 0);

    fixture.request_credit([0], 200, 30_000);
    fixture.issuer.issue_credit(fixture.now, Load::default());
    let (_, credit) = fixture.issuer.poll_message().unwrap();
    assert_eq!(
        (credit.granted_bytes, credit.max_small_bytes),
        (200, fixture.issuer.limits.max_small_bytes)
    );
}
