//! Timers of a typed state machine, on a cluster and in the testing kit.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use vsrlog::testing::{Rng, Rule, TestCluster, Workload, check_conformance, simulate_application};
use vsrlog::{ApplyContext, Deadline, TypedClient, TypedStateMachine, Wait, encode_input};

/// Starts a timer for each request, and counts those that have fired.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Alarms {
    deadlines: BTreeSet<(Deadline, u64)>,
    fired_count: u64,
    has_random_count: bool,
}

impl TypedStateMachine for Alarms {
    const NAME: &'static str = "alarms";

    type Request = Duration;
    type Reply = u64;
    type Query = ();
    type Answer = u64;

    fn apply_request(&mut self, context: &ApplyContext, delay: Duration) -> u64 {
        self.deadlines.insert((context.compute_deadline(delay), context.op.0));
        self.fired_count
    }

    fn answer_query(&self, (): ()) -> u64 {
        self.fired_count
    }

    fn find_earliest_deadline(&self) -> Option<Deadline> {
        self.deadlines.first().map(|&(deadline, _)| deadline)
    }

    fn handle_deadline(&mut self, context: &ApplyContext) {
        let (deadline, op) = self.deadlines.pop_first().unwrap();
        assert!(context.has_reached(deadline) && context.op.0 > op);
        assert_eq!(context.caller, Default::default());
        self.fired_count += if self.has_random_count { Rng::new().u64(..1 << 32) } else { 1 };
    }
}

struct Delays;

impl Workload<Alarms> for Delays {
    fn create_request(&mut self, rng: &mut Rng) -> Vec<u8> {
        encode_input(&Duration::from_millis(rng.u64(..50))).unwrap()
    }

    fn create_query(&mut self, _rng: &mut Rng) -> Vec<u8> {
        encode_input(&()).unwrap()
    }
}

#[test]
fn conformance_check_fires_timers() {
    for (has_random_count, expected) in [(false, None), (true, Some(Rule::Determinism))] {
        let create_alarms = || Alarms { has_random_count, ..Alarms::default() };
        let result = check_conformance(1, create_alarms, Delays);
        assert_eq!(result.as_ref().err().map(|error| error.rule), expected, "{result:?}");
    }
}

#[test]
fn simulator_fires_timers() {
    for has_random_count in [false, true] {
        let create_alarms = move || Alarms { has_random_count, ..Alarms::default() };
        let result = simulate_application(0..10, create_alarms, || Delays);
        assert_eq!(result.is_err(), has_random_count, "{result:?}");
    }
}

#[test]
fn timers_fire_without_requests_after_a_failover_and_a_restart() {
    let mut cluster = TestCluster::start(3, Alarms::default).unwrap();
    let client = TypedClient::<Alarms>::connect(cluster.get_config()).wait().unwrap();
    client.submit(&Duration::MAX).wait().unwrap();
    for expected_count in 1..=3 {
        let (delay, started_at) = (Duration::from_millis(800), Instant::now());
        client.submit(&delay).wait().unwrap();
        match expected_count {
            1 => {}
            2 => drop(cluster.stop_primary().unwrap()),
            _ => cluster.stop_all_replicas().unwrap(),
        }
        cluster.start_stopped_replicas().unwrap();
        while client.read(&()).wait().unwrap().value != expected_count {
            assert!(started_at.elapsed() < Duration::from_secs(60), "timer {expected_count}");
            std::thread::sleep(Duration::from_millis(1));
        }
        println!("timer {expected_count} of {delay:?} fired after {:?}", started_at.elapsed());
        assert!(started_at.elapsed() >= delay);
    }
}
