//! A request gains a named field with `default` and `skip_serializing_if`, as `docs/state-machines.md` prescribes.
//! Only the primary is upgraded, and one upgraded client sets the field.
//!
//! Expected: that request is refused or applied, and the cluster keeps serving.
//! `CONTROL=1` leaves the field at its default.

use std::{error::Error, process::ExitCode, time::Duration};

use serde::{Deserialize, Serialize};
use vsrlog::{ApplyContext, ReplicaId, TypedClient, TypedStateMachine, Wait, testing::TestCluster};

#[derive(PartialEq, Serialize, Deserialize)]
struct OldJob {
    id: u64,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct NewJob {
    id: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    priority: Option<u8>,
}

macro_rules! define_state_machine {
    ($name:ident, $request:ty) => {
        #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
        struct $name {
            job_count: u64,
        }

        impl TypedStateMachine for $name {
            const NAME: &'static str = "jobs";

            type Request = $request;
            type Reply = ();
            type Query = ();
            type Answer = u64;

            fn apply_request(&mut self, _context: &ApplyContext, _job: $request) {
                self.job_count += 1;
            }

            fn answer_query(&self, (): ()) -> u64 {
                self.job_count
            }
        }
    };
}

define_state_machine!(OldQueue, OldJob);
define_state_machine!(NewQueue, NewJob);

fn check_for_outage(is_control: bool) -> Result<bool, Box<dyn Error>> {
    let (upgraded_id, timeout) = (ReplicaId(0), Duration::from_secs(10));
    let mut cluster = TestCluster::start(3, OldQueue::default)?;
    cluster.stop_replica(upgraded_id)?;
    cluster.start_stopped_replicas_with(|_| NewQueue::default())?;
    cluster.wait_until_ready()?;
    cluster.connect_operator().wait()?.hand_over_primary(Some(upgraded_id)).wait()?;

    let old_client =
        TypedClient::<OldQueue>::connect(cluster.get_config()).wait()?.with_timeout(timeout);
    let new_client =
        TypedClient::<NewQueue>::connect(cluster.get_config()).wait()?.with_timeout(timeout);
    old_client.submit(&OldJob { id: 1 }).wait()?;
    let job = NewJob { id: 2, priority: (!is_control).then_some(5) };
    println!("request with priority={:?}: {:?}", job.priority, new_client.submit(&job).wait());

    std::thread::sleep(Duration::from_secs(2));
    let result = old_client.submit(&OldJob { id: 3 }).wait();
    println!("next request of the old client: {result:?}");
    Ok(result.is_err())
}

fn main() -> ExitCode {
    match check_for_outage(std::env::var("CONTROL").is_ok_and(|value| value == "1")) {
        Ok(has_outage) => ExitCode::from(u8::from(has_outage)),
        Err(error) => {
            eprintln!("setup failed: {error}");
            ExitCode::from(2)
        }
    }
}
