//! The conformance check and the simulator accept a correct state machine, and catch planted faults.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};

use vsrlog::testing::{Rng, Rule, Workload, check_conformance, simulate_application};
use vsrlog::{
    ApplyContext, CallError, Checkpoint, CheckpointError, CheckpointWriter, Execution, Reply,
    Snapshot, StateComparison, StateMachine,
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    ReadsClock,
    SerializesHashMap,
    OmitsTotalFromCheckpoint,
    MergesOnRestore,
    SharesStateWithSnapshot,
    ChangesStateInPrepare,
    AppliesPreparedDifferently,
    ConsumesSnapshot,
    ClearsSnapshotAfterSuccess,
    IgnoresStoreError,
    PanicsOnShortRequest,
    BreaksInvariant,
    ReadsClockInLastVersion,
}

/// Counts requests by their first byte, and replies with that count and the total.
struct Histogram {
    fault: Fault,
    counts: Arc<Mutex<BTreeMap<u8, u64>>>,
    total: u64,
    /// What a fault adds to the next reply.
    extra: u64,
}

impl Histogram {
    fn new(fault: Fault) -> Self {
        Self { fault, counts: Arc::default(), total: 0, extra: 0 }
    }

    fn encode_count(&self, key: u8) -> Vec<u8> {
        let count = self.counts.lock().unwrap().get(&key).copied().unwrap_or(0);
        [self.total, count].map(u64::to_le_bytes).concat()
    }
}

impl StateMachine for Histogram {
    fn get_name() -> &'static str {
        "test"
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        assert!(context.version <= self.get_version());
        assert!(self.fault != Fault::PanicsOnShortRequest || !request.is_empty());
        let key = request.first().copied().unwrap_or(0);
        *self.counts.lock().unwrap().entry(key).or_default() += 1;
        self.total += if self.fault == Fault::BreaksInvariant && key == 7 { 2 } else { 1 };
        if self.fault == Fault::ReadsClock || context.version == 3 {
            self.extra = std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64;
        }
        [self.encode_count(key), std::mem::take(&mut self.extra).to_le_bytes().to_vec()].concat()
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.encode_count(query.first().copied().unwrap_or(0))
    }

    fn get_version(&self) -> u32 {
        if self.fault == Fault::ReadsClockInLastVersion { 3 } else { 1 }
    }

    fn prepare(&mut self, _request: &vsrlog::Bytes) -> Option<vsrlog::Prepared> {
        self.extra = u64::from(self.fault == Fault::ChangesStateInPrepare);
        (self.fault == Fault::AppliesPreparedDifferently).then(|| Box::new(()) as _)
    }

    fn apply_prepared(&mut self, _: &ApplyContext, _: &[u8], _: vsrlog::Prepared) -> Vec<u8> {
        Vec::new()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        let fault = self.fault;
        let total = if fault == Fault::OmitsTotalFromCheckpoint { 0 } else { self.total };
        let counts = match fault {
            Fault::SharesStateWithSnapshot => Arc::clone(&self.counts),
            _ => Arc::new(Mutex::new(self.counts.lock().unwrap().clone())),
        };
        let mut is_written = false;
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            let counts = match fault {
                Fault::ConsumesSnapshot => std::mem::take(&mut *counts.lock().unwrap()),
                _ => counts.lock().unwrap().clone(),
            };
            match fault {
                Fault::SerializesHashMap => {
                    let keys = HashMap::<_, _>::from_iter(counts.clone()).into_keys();
                    writer.write_chunk(0, &Vec::from_iter(keys))?;
                    writer.write_value_with_comparison(&(total, counts), StateComparison::Exact)
                }
                Fault::ClearsSnapshotAfterSuccess if is_written => Ok(()),
                Fault::ClearsSnapshotAfterSuccess => writer
                    .write_value_with_comparison(&(total, counts), StateComparison::Exact)
                    .inspect(|()| is_written = true),
                Fault::IgnoresStoreError => writer
                    .write_value_with_comparison(&(total, counts), StateComparison::Exact)
                    .or(Ok(())),
                _ => writer.write_value_with_comparison(&(total, counts), StateComparison::Exact),
            }
        })
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        let (total, mut counts): (u64, BTreeMap<u8, u64>) = checkpoint.read_value()?;
        if self.fault == Fault::MergesOnRestore {
            counts.append(&mut self.counts.lock().unwrap());
        }
        (self.total, self.counts) = (total, Arc::new(Mutex::new(counts)));
        Ok(())
    }
}

/// Checks that the total never exceeds the number of requests that may have executed.
#[derive(Default)]
struct HistogramWorkload {
    possible_count: u64,
    /// A wrong assumption of an application, which only a run with faults can refute.
    assumes_that_failures_have_no_effect: bool,
}

impl Workload<Histogram> for HistogramWorkload {
    fn create_request(&mut self, rng: &mut Rng) -> Vec<u8> {
        self.possible_count += 1;
        vec![rng.u8(..16)]
    }

    fn create_query(&mut self, rng: &mut Rng) -> Vec<u8> {
        vec![rng.u8(..16)]
    }

    fn check_state(&self, histogram: &Histogram) {
        let sum: u64 = histogram.counts.lock().unwrap().values().sum();
        assert_eq!(sum, histogram.total, "the counts do not add up");
    }

    fn record_reply(&mut self, _request: &[u8], result: Result<Reply, CallError>) {
        match result.map_err(|error| error.get_execution()) {
            Ok(reply) => self.record_answer(&[], Ok(reply)),
            Err(Execution::NotExecuted) => self.possible_count -= 1,
            Err(_) => self.possible_count -= u64::from(self.assumes_that_failures_have_no_effect),
        }
    }

    fn record_answer(&mut self, _query: &[u8], result: Result<Reply, CallError>) {
        let Ok(reply) = result else { return };
        let total = u64::from_le_bytes(*reply.body.first_chunk().unwrap());
        assert!(total <= self.possible_count, "more requests executed than possible");
    }
}

fn find_violated_rule(fault: Fault) -> Option<Rule> {
    let result = check_conformance(1, || Histogram::new(fault), HistogramWorkload::default());
    result.err().map(|error| error.rule)
}

#[test]
fn conformance_check_names_the_rule_that_each_fault_violates() {
    for (fault, expected) in [
        (Fault::None, None),
        (Fault::BreaksInvariant, Some(Rule::Workload)),
        (Fault::ReadsClock, Some(Rule::Determinism)),
        (Fault::ReadsClockInLastVersion, Some(Rule::Determinism)),
        (Fault::SerializesHashMap, Some(Rule::Determinism)),
        (Fault::OmitsTotalFromCheckpoint, Some(Rule::Restore)),
        (Fault::MergesOnRestore, Some(Rule::RestoreOverState)),
        (Fault::SharesStateWithSnapshot, Some(Rule::DelayedCheckpoint)),
        (Fault::ChangesStateInPrepare, Some(Rule::Caches)),
        (Fault::AppliesPreparedDifferently, Some(Rule::Caches)),
        (Fault::ConsumesSnapshot, Some(Rule::StoreErrors)),
        (Fault::ClearsSnapshotAfterSuccess, Some(Rule::StoreErrors)),
        (Fault::IgnoresStoreError, Some(Rule::StoreErrors)),
        (Fault::PanicsOnShortRequest, Some(Rule::MalformedInput)),
    ] {
        assert_eq!(find_violated_rule(fault), expected, "{fault:?}");
    }
}

#[test]
fn debug_form_of_a_conformance_error_states_the_rule() {
    let create_histogram = || Histogram::new(Fault::SerializesHashMap);
    let error = check_conformance(1, create_histogram, HistogramWorkload::default()).unwrap_err();
    assert!(format!("{error:?}").contains("the order of a HashMap"), "{error:?}");
}

#[test]
fn simulator_accepts_a_correct_application() {
    let create_histogram = || Histogram::new(Fault::None);
    let request_count = simulate_application(0..30, create_histogram, HistogramWorkload::default);
    assert!(request_count.unwrap() > 1000);
}

#[test]
fn simulator_catches_faults_of_the_state_machine() {
    for (fault, expected) in [
        (Fault::ReadsClock, "replicas reply"),
        (Fault::ChangesStateInPrepare, "replicas reply"),
        (Fault::SerializesHashMap, "different checkpoints; look for a HashMap"),
        (Fault::OmitsTotalFromCheckpoint, "do not add up"),
        (Fault::MergesOnRestore, "do not add up"),
    ] {
        let create_histogram = move || Histogram::new(fault);
        let result = simulate_application(0..300, create_histogram, HistogramWorkload::default);
        let error = result.expect_err(expected);
        assert!(error.message.contains(expected), "{fault:?}: {error}");
    }
}

#[test]
fn simulator_refutes_a_wrong_assumption_reproducibly() {
    let create_workload =
        || HistogramWorkload { assumes_that_failures_have_no_effect: true, ..Default::default() };
    let run_seeds = |seeds| {
        simulate_application(seeds, || Histogram::new(Fault::None), create_workload).unwrap_err()
    };
    let error = run_seeds(0..300);
    assert!(error.message.contains("more requests executed than possible"), "{error}");
    assert_eq!(run_seeds(error.seed..error.seed + 1), error);
}

/// Counts requests. Its checkpoint has only the count that `prepare_capture` has flushed.
#[derive(Default)]
struct BufferedCounter {
    flushed_count: u64,
    pending_count: u64,
    last_op: vsrlog::OpNumber,
    has_random_flush: bool,
}

impl BufferedCounter {
    fn record_op(&mut self, context: &ApplyContext) {
        assert!(std::mem::replace(&mut self.last_op, context.op) < context.op, "an op is reused");
    }
}

impl StateMachine for BufferedCounter {
    fn get_name() -> &'static str {
        "buffered-counter"
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.record_op(context);
        // The random flush must be the only defect.
        self.pending_count += u64::from(!self.has_random_flush);
        self.read(request)
    }

    fn read(&self, _query: &[u8]) -> Vec<u8> {
        (self.flushed_count + self.pending_count).to_le_bytes().to_vec()
    }

    fn prepare_capture(&mut self, context: &ApplyContext) {
        self.record_op(context);
        assert_eq!(context.caller, Default::default());
        self.flushed_count += std::mem::take(&mut self.pending_count);
        if self.has_random_flush {
            self.flushed_count += Rng::new().u64(..1 << 32);
        }
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        vsrlog::capture_value(self.flushed_count)
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        let (flushed_count, has_random_flush) = (checkpoint.read_value()?, self.has_random_flush);
        *self = Self { flushed_count, has_random_flush, ..Self::default() };
        Ok(())
    }
}

struct Increments;

impl Workload<BufferedCounter> for Increments {
    fn create_request(&mut self, _rng: &mut Rng) -> Vec<u8> {
        vec![1]
    }

    fn create_query(&mut self, _rng: &mut Rng) -> Vec<u8> {
        Vec::new()
    }
}

#[test]
fn conformance_check_calls_prepare_capture() {
    for (has_random_flush, expected) in [(false, None), (true, Some(Rule::Determinism))] {
        let create_counter = || BufferedCounter { has_random_flush, ..Default::default() };
        let result = check_conformance(1, create_counter, Increments);
        assert_eq!(result.as_ref().err().map(|error| error.rule), expected, "{result:?}");
    }
}

#[test]
fn simulator_calls_prepare_capture() {
    for has_random_flush in [false, true] {
        let create_counter = move || BufferedCounter { has_random_flush, ..Default::default() };
        let result = simulate_application(0..10, create_counter, || Increments);
        assert_eq!(result.is_err(), has_random_flush, "{result:?}");
    }
}
