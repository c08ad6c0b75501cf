//! Tests of state machines in an embedded store.

mod catch_up;
mod cluster;
mod damage;
mod events;
#[expect(dead_code, reason = "the tests use only its state machine")]
#[path = "../../examples/job_queue.rs"]
mod job_queue;
mod map;
mod power_loss;
mod spill;
mod values;
mod wrapper;

use std::time::Duration;

use vsrlog::store::Stored;
use vsrlog::testing::{Rng, Workload, check_conformance, simulate_application};
use vsrlog::{CallError, decode_output, encode_input};

use crate::job_queue::{JobQueue, Lease, Reply, Request};
use crate::map::{Map, MapWorkload};

#[derive(Default)]
struct QueueWorkload(Vec<Lease>);

impl Workload<Stored<JobQueue>> for QueueWorkload {
    fn create_request(&mut self, rng: &mut Rng) -> Vec<u8> {
        let request = match rng.u8(..4) {
            0 | 1 => Request::Add("job ".repeat(rng.usize(..3000))),
            2 if !self.0.is_empty() => {
                Request::Complete(self.0.swap_remove(rng.usize(..self.0.len())))
            }
            _ => Request::Claim(Duration::from_millis(1 << rng.u8(..16))),
        };
        encode_input(&request).unwrap()
    }

    fn create_query(&mut self, _: &mut Rng) -> Vec<u8> {
        encode_input(&()).unwrap()
    }

    fn record_reply(&mut self, _: &[u8], result: Result<vsrlog::Reply, CallError>) {
        if let Ok(Ok(Reply::Claimed(lease, _))) = result.map(|reply| decode_output(&reply.body)) {
            self.0.push(lease);
        }
    }
}

#[test]
fn job_queue_conforms() {
    check_conformance(1, Stored::<JobQueue>::default, QueueWorkload::default()).unwrap();
}

#[test]
fn tables_equal_a_map_in_memory() {
    for seed in 0..3 {
        check_conformance(seed, Stored::<Map>::default, MapWorkload::with_model()).unwrap();
    }
}

#[test]
fn stores_survive_the_faults_of_the_simulator() {
    assert!(simulate_application(0..20, Stored::<Map>::default, MapWorkload::default).unwrap() > 0);
    assert!(
        simulate_application(20..30, Stored::<JobQueue>::default, QueueWorkload::default).unwrap()
            > 0
    );
}
