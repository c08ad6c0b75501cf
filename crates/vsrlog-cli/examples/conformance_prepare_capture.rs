//! `docs/state-machines.md` says that `prepare_capture` precedes each `capture`. `check_conformance` never calls it.
//!
//! Expected: a state machine that relies on that order passes, and one with a nondeterministic `prepare_capture` fails.
//! `CONTROL=1` moves the same work into `capture`.

use std::process::ExitCode;

use vsrlog::testing::{Rng, Workload, check_conformance};
use vsrlog::{ApplyContext, Checkpoint, CheckpointError, Snapshot, StateMachine, capture_value};

/// Counts requests, and adds `pending_count` to `flushed_count` before each checkpoint.
#[derive(Default)]
struct BufferedCounter {
    flushed_count: u64,
    pending_count: u64,
    is_control: bool,
    is_nondeterministic: bool,
}

impl BufferedCounter {
    fn flush_count(&mut self) {
        self.flushed_count += std::mem::take(&mut self.pending_count);
        if self.is_nondeterministic {
            self.flushed_count += Rng::new().u64(..1 << 32);
        }
    }
}

impl StateMachine for BufferedCounter {
    fn get_name() -> &'static str {
        "buffered-counter"
    }

    fn apply(&mut self, _context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        // The nondeterministic variant buffers nothing, so that `flush_count` is its only defect.
        self.pending_count += u64::from(!self.is_nondeterministic);
        self.read(request)
    }

    fn read(&self, _query: &[u8]) -> Vec<u8> {
        (self.flushed_count + self.pending_count).to_le_bytes().to_vec()
    }

    fn prepare_capture(&mut self, _context: &ApplyContext) {
        if !self.is_control {
            self.flush_count();
        }
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        if self.is_control {
            self.flush_count();
        }
        capture_value(self.flushed_count)
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        (self.flushed_count, self.pending_count) = (checkpoint.read_value()?, 0);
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

fn main() -> ExitCode {
    let is_control = std::env::var("CONTROL").is_ok_and(|value| value == "1");
    let mut has_wrong_result = false;
    for is_nondeterministic in [false, true] {
        let create_counter =
            move || BufferedCounter { is_control, is_nondeterministic, ..Default::default() };
        let result = check_conformance(1, create_counter, Increments);
        println!("is_nondeterministic={is_nondeterministic}: {result:?}");
        has_wrong_result |= result.is_err() != is_nondeterministic;
    }
    ExitCode::from(u8::from(has_wrong_result))
}
