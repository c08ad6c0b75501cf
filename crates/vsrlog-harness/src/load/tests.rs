use std::ops::RangeInclusive;

use tokio::sync::{mpsc, watch};

use super::*;
use crate::driver::{LookupReply, WriteReply};
use crate::records::{Batch, Decision, Summary, TransferState};

/// Withholds every reply until `is_released` is set.
struct StalledDriver {
    is_released: watch::Receiver<bool>,
}

fn create_read_error() -> DriverError {
    DriverError { message: "reads are unavailable".to_owned(), may_have_executed: false }
}

impl Driver for StalledDriver {
    type Request = usize;

    fn get_state_machine_name() -> &'static str {
        unreachable!("the load creates no group")
    }

    fn prepare_request(batch: &Batch) -> usize {
        batch.count_items()
    }

    fn submit_request(
        &self,
        item_count: usize,
    ) -> impl Future<Output = Result<WriteReply, DriverError>> + Send + use<> {
        let mut is_released = self.is_released.clone();
        async move {
            is_released.wait_for(|&is_released| is_released).await.unwrap();
            Ok(WriteReply { op: 1, timestamp_ns: 0, result_codes: vec![0; item_count] })
        }
    }

    async fn lookup_accounts(
        &self,
        _: Option<ReplicaId>,
        _: &[u128],
    ) -> Result<LookupReply, DriverError> {
        Err(create_read_error())
    }

    async fn lookup_past_accounts(
        &self,
        _: ReplicaId,
        _: u64,
        _: &[u128],
    ) -> Result<LookupReply, DriverError> {
        Err(create_read_error())
    }

    async fn export_transfers(
        &self,
        _: Option<ReplicaId>,
        _: RangeInclusive<u64>,
        _: mpsc::Sender<Vec<Decision>>,
    ) -> Result<(), DriverError> {
        Err(create_read_error())
    }

    async fn lookup_transfers(
        &self,
        _: ReplicaId,
        _: &[u128],
    ) -> Result<Vec<TransferState>, DriverError> {
        Err(create_read_error())
    }

    async fn read_statement(
        &self,
        _: u128,
        _: usize,
    ) -> Result<(u64, Vec<crate::records::StatementRow>), DriverError> {
        Err(create_read_error())
    }

    async fn count_open_holds(&self) -> Result<u64, DriverError> {
        Err(create_read_error())
    }

    async fn get_summary(&self, _: ReplicaId) -> Result<Summary, DriverError> {
        Err(create_read_error())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whole_schedule_is_sent_and_timed_although_nothing_replies() {
    let text = "warmup_s = 0\nduration_s = 0.3\nload = { clients = 3, batch_sizes = [[1, 3, 1]] }";
    let scenario = Arc::new(Scenario::parse(text).unwrap());
    let (release, is_released) = watch::channel(false);
    let recorder = Recorder::start_thread(3);
    let create_driver = || StalledDriver { is_released: is_released.clone() };
    let (phase, mut time_base) = (scenario.list_phases()[0], TimeBase::default());
    let load = Arc::new(OpenLoop {
        scenario: Arc::clone(&scenario),
        workload: Arc::new(Workload::new(&scenario)),
        clients: (0..3).map(|index| recorder.wrap_driver(index, create_driver())).collect(),
        share: Share::WHOLE,
        replica_count: 1,
        phase,
        origin: time_base.start_phase(phase),
        time_base,
        threads: Arc::new(ClientThreads::start_threads(2).unwrap()),
    });
    let request_count = load.send_requests().await;
    let released = load.origin.elapsed();
    release.send_replace(true);
    while recorder.get_progress().completed_requests < request_count {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }

    let timings = recorder.finish_recording().timings;
    assert!(timings.iter().all(|timing| timing.completed >= released));
    assert_eq!(count_shards(&scenario), 2);
    let schedules = (0..2).flat_map(|shard| Schedule::new(&scenario, shard, 2));
    let mut expected: Vec<_> = schedules.map(|arrival| arrival.intended).collect();
    let mut recorded: Vec<_> = timings.iter().map(|timing| timing.intended).collect();
    expected.sort();
    recorded.sort();
    assert!(recorded.len() > 20_000 && recorded == expected);
}

#[test]
fn preload_covers_all_accounts_and_then_twenty_hours_of_ids() {
    let scenario = Scenario::parse("load = { accounts = 8001, id_history = 32_000 }").unwrap();
    let batches: Vec<_> = list_preload_batches(&scenario).collect();
    assert_eq!(batches[1], BatchDescription::Accounts { first_index: 8000, count: 1 });
    let ages_h = batches[2..].iter().map(|batch| match *batch {
        BatchDescription::OldTransfers { first_time_ms: id_time_ms, count: 8000, .. } => {
            (get_unix_time().as_millis() as u64 - id_time_ms) / 3_600_000
        }
        _ => panic!("expected a full batch of transfers, got {batch:?}"),
    });
    assert_eq!(ages_h.collect::<Vec<_>>(), [20, 15, 10, 5]);
}

#[test]
fn id_history_ascends_evenly_over_the_last_20_hours() {
    let scenario = Scenario::parse("load = { accounts = 10, id_history = 20_000 }").unwrap();
    let workload = Workload::new(&scenario);
    let batches = list_preload_batches(&scenario).map(|batch| workload.generate_batch(&batch));
    let transfers = batches.flat_map(|batch| batch.get_transfers().to_vec());
    let times_ms: Vec<_> = transfers.map(|transfer| (transfer.id >> 80) as u64).collect();
    assert_eq!(times_ms.len(), 20_000);
    assert!(times_ms.windows(2).all(|pair| pair[1] == pair[0] + 3600));
    assert!(u128::from(times_ms[19_999]) < get_unix_time().as_millis());
}

#[test]
fn id_times_of_a_past_phase_do_not_change() {
    let scenario =
        Scenario::parse("warmup_s = 0\nfaults = [{ at_s = 0.001, kind = 'restore' }]").unwrap();
    let (phases, mut time_base) = (scenario.list_phases(), TimeBase::default());
    time_base.start_phase(phases[0]);
    let first_time = time_base.to_unix_time(Duration::ZERO);
    std::thread::sleep(Duration::from_millis(20));
    time_base.start_phase(phases[1]);
    assert_eq!(time_base.to_unix_time(Duration::ZERO), first_time);
    assert!(time_base.to_unix_time(phases[1].start) >= first_time + Duration::from_millis(20));
}
