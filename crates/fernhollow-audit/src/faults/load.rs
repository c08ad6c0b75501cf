//! Faults of the clients.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;

use super::{Fault, Scheduler};
use crate::print_event;

pub(super) const FAULTS: &[Fault] = &[("late ids", delay_ids)];
/// These run only if they are named.
pub(super) const PLANTED_FAULTS: &[Fault] = &[("planted gap", suspend_writers)];

/// With the timeout of a write, it must stay within the shortest id window that a run may have.
const MAX_ID_DELAY_MS: u64 = 30_000;
const PLANTED_GAP: Duration = Duration::from_secs(3);
/// Twice the gap whose logs are kept, because a reply that reaches the checker late can split it.
const MIN_OBSERVED_GAP_MS: u64 = 2_000;

/// Gives new batches ids from the past, in no order, as if they had waited in queues.
fn delay_ids(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let max_delay_ms = rng.u64(1_000..=MAX_ID_DELAY_MS);
    scheduler.run.max_id_delay_ms.store(max_delay_ms, Ordering::Relaxed);
    for _ in 0..3 {
        scheduler.hold_fault(rng, format_args!("ids are up to {max_delay_ms} ms old"))?;
    }
    scheduler.run.max_id_delay_ms.store(0, Ordering::Relaxed);
    Ok(())
}

/// Stops all replies without the checker's knowledge, which tests that it notices. It counts only the time
/// in which status samples show a quorum, so the fault repeats until a busy machine has yielded enough of them.
fn suspend_writers(scheduler: &Scheduler, _: &mut Rng) -> Result<()> {
    scheduler.sleep_until(Instant::now() + PLANTED_GAP)?;
    let _suspension = scheduler.run.writer_gate.blocking_write();
    let longest_gap_ms = &scheduler.run.longest_gap_ms;
    longest_gap_ms.store(0, Ordering::Relaxed);
    scheduler.wait_until("the checker sees the planted gap", || {
        print_event(format_args!("fault for {PLANTED_GAP:?}: no write is sent"));
        std::thread::sleep(PLANTED_GAP);
        longest_gap_ms.load(Ordering::Relaxed) >= MIN_OBSERVED_GAP_MS
    })
}
