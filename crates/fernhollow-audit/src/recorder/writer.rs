//! The writers: pipelined sessions that submit batches on a schedule, whatever the replies do.
//!
//! Some have timeouts that are too short, and some close their sessions with calls pending, so that
//! unknown outcomes are frequent. One batch in twenty repeats the ids of another session's batch.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use fernhollow::{LedgerClient, WriteBatch};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use vsrlog_harness::Schedule;
use vsrlog_harness::scenario::{Load, Scenario};

use super::{LoadOptions, Recorder, sleep_ms};
use crate::get_unix_time;
use crate::history::{Event, Outcome, Position, Write};
use crate::workload::{Batch, BatchSeed, IdSource, MAX_BATCH_SIZE, Repetition, mix_bits};

pub(super) const WRITER_COUNT: usize = 20;
/// The smallest size, the largest size and the percentage of each class of batches.
const BATCH_SIZES: [(u32, u32, f64); 3] = [(1, 4, 80.0), (5, 200, 19.0), (1_000, 8_000, 1.0)];
const MAX_BURST_LENGTH: usize = 5;
const SHORT_TIMEOUTS_MS: [u64; 4] = [3, 20, 100, 1_000];
/// How many seconds of load may be unanswered. Writers then wait, and make up for it later.
const MAX_BACKLOG_S: u64 = 5;
/// One batch in this many has payments.
const PAYMENT_INTERVAL: u64 = 7;
/// At a low rate, the holds of the earliest of this many batches of payments are expiring.
const HOLD_SOURCE_COUNT: usize = 16;
const RECENT_SEED_COUNT: usize = 64;
/// This many long-lived seeds are kept, which reaches beyond the id window.
const OLD_SEED_COUNT: usize = 8_192;

pub(super) struct WriteState {
    next_session: AtomicU64,
    backlog_permits: Arc<Semaphore>,
    seeds: Mutex<Seeds>,
    /// The failed writes that no lookup has found yet.
    pub(super) unresolved_writes: Mutex<Vec<Write>>,
}

#[derive(Default)]
struct Seeds {
    next_number: u64,
    recent: VecDeque<BatchSeed>,
    old: VecDeque<BatchSeed>,
    hold_sources: VecDeque<IdSource>,
}

impl WriteState {
    pub(super) fn new(options: &LoadOptions) -> Self {
        let permit_count = (options.transfers_per_s * MAX_BACKLOG_S) as usize + MAX_BATCH_SIZE;
        Self {
            next_session: AtomicU64::new(0),
            backlog_permits: Arc::new(Semaphore::new(permit_count)),
            seeds: Mutex::default(),
            unresolved_writes: Mutex::default(),
        }
    }

    /// Samples the seed of an earlier batch, which usually is one that may still be in flight.
    pub(super) fn sample_earlier_seed(&self, rng: &mut Rng) -> Option<BatchSeed> {
        let seeds = self.seeds.lock().unwrap();
        let candidates = if rng.u8(..8) == 0 { &seeds.old } else { &seeds.recent };
        rng.choice(candidates).copied()
    }

    fn create_seed(&self, size: u16, max_delay_ms: u64) -> BatchSeed {
        let mut seeds = self.seeds.lock().unwrap();
        let (number, time_ms) = (seeds.next_number, get_unix_time().as_millis() as u64);
        let id_delay_ms = (mix_bits(number) % (max_delay_ms + 1)) as u16;
        let mut seed = BatchSeed { number, time_ms, id_delay_ms, size, hold_source: None };
        if number.is_multiple_of(PAYMENT_INTERVAL) {
            seeds.hold_sources.push_front(seed.get_id_source());
            seeds.hold_sources.truncate(HOLD_SOURCE_COUNT);
            seed.hold_source = Rng::with_seed(number).choice(&seeds.hold_sources).copied();
        }
        seeds.next_number += 1;
        seeds.recent.push_front(seed);
        seeds.recent.truncate(RECENT_SEED_COUNT);
        if seed.is_long_lived() {
            seeds.old.push_front(seed);
            seeds.old.truncate(OLD_SEED_COUNT);
        }
        seed
    }
}

/// Returns the endless schedule of the writer with `index`. Writers add the repeated ids themselves.
fn create_schedule(recorder: &Recorder, index: usize) -> Schedule {
    let load = Load {
        transfers_per_s: recorder.options.transfers_per_s as f64,
        batch_sizes: BATCH_SIZES.to_vec(),
        duplicate_fraction: 0.0,
        ..Load::default()
    };
    let seed = recorder.run.get_seed();
    let scenario = Scenario { seed, duration_s: f64::INFINITY, load, ..Scenario::default() };
    Schedule::new(&scenario, index, WRITER_COUNT)
}

/// Runs the writer with `index` until the load ends.
pub(super) async fn run_writer(recorder: Arc<Recorder>, index: usize, mut rng: Rng) -> Result<()> {
    let (has_short_timeouts, has_short_sessions) = (index % 5 == 1, index % 10 == 2);
    let mut schedule = create_schedule(&recorder, index);
    while recorder.is_loading() {
        let client = recorder.create_client()?;
        let session = recorder.writes.next_session.fetch_add(1, Ordering::SeqCst);
        let session_end = recorder.get_time() + Duration::from_millis(rng.u64(..6_000));
        while recorder.is_loading() && !(has_short_sessions && recorder.get_time() > session_end) {
            // The batches of a burst are sent together, when the last one is due.
            let burst: Vec<_> = schedule.by_ref().take(rng.usize(1..=MAX_BURST_LENGTH)).collect();
            let due_time = recorder.origin + burst[burst.len() - 1].intended;
            tokio::time::sleep_until(due_time.into()).await;
            for arrival in burst {
                let timeout = match rng.choice(SHORT_TIMEOUTS_MS).filter(|_| has_short_timeouts) {
                    Some(timeout_ms) => Duration::from_millis(timeout_ms),
                    None => Duration::from_secs(recorder.options.write_timeout_s),
                };
                let size = arrival.transfer_count as u16;
                let repetition = (recorder.writes.sample_earlier_seed(&mut rng))
                    .filter(|seed| {
                        rng.u8(..20) == 0 && usize::from(seed.size + size) <= MAX_BATCH_SIZE
                    })
                    .map(|seed| Repetition { seed, has_other_amounts: rng.u8(..4) == 0 });
                let call = WriteCall { session, size, repetition, may_share_op: rng.u8(..4) != 0 };
                submit_write(&recorder, &client.with_timeout(timeout), call).await?;
            }
        }
        if has_short_sessions {
            sleep_ms(rng.u64(..4)).await;
        } else {
            recorder.wait_for_started_calls().await;
        }
        client.get_log_client().close().await;
    }
    Ok(())
}

/// Writes until the cluster acknowledges, and returns the op. No earlier write can still be queued
/// in a client, because all of them are closed.
pub(super) async fn submit_last_write(
    recorder: &Arc<Recorder>,
    client: &LedgerClient,
) -> Result<u64> {
    let session = recorder.writes.next_session.fetch_add(1, Ordering::SeqCst);
    let call = WriteCall { session, size: 1, repetition: None, may_share_op: false };
    let attempt = || async { submit_write(recorder, client, call).await.ok()?.await.ok()? };
    recorder.retry_until("the last write is acknowledged", attempt).await
}

#[derive(Clone, Copy)]
struct WriteCall {
    session: u64,
    size: u16,
    repetition: Option<Repetition>,
    may_share_op: bool,
}

/// Starts `call`, and returns the task that reports it and yields the op of its reply.
async fn submit_write(
    recorder: &Arc<Recorder>,
    client: &LedgerClient,
    call: WriteCall,
) -> Result<JoinHandle<Option<u64>>> {
    let permit =
        recorder.writes.backlog_permits.clone().acquire_many_owned(call.size.into()).await?;
    drop(recorder.run.writer_gate.read().await);
    let max_id_delay_ms = recorder.run.max_id_delay_ms.load(Ordering::Relaxed);
    let batch = Batch {
        seed: recorder.writes.create_seed(call.size, max_id_delay_ms),
        repetition: call.repetition,
    };
    let transfers = batch.list_transfers(recorder.options.accounts);
    let guard = recorder.register_call();
    let start = recorder.get_time();
    let reply: Pin<Box<dyn Future<Output = _> + Send>> = if call.may_share_op {
        Box::pin(client.create_transfers(&transfers))
    } else {
        Box::pin(client.submit_batch(WriteBatch::from_transfers(&transfers)?))
    };
    Ok(tokio::spawn(async move {
        let reply = reply.await;
        let recorder = &guard.recorder;
        let (session, end) = (call.session, recorder.get_time());
        drop(permit);
        match reply {
            Ok(reply) => {
                let position = Position { op: reply.op.0, item_index: reply.first_item_index };
                let (timestamp_ns, results) = (reply.time.timestamp_ns, reply.results);
                let outcome = Outcome::Reply { position, timestamp_ns, results };
                recorder.highest_op.fetch_max(position.op, Ordering::SeqCst);
                recorder.reply_time_ms.fetch_max(end.as_millis() as u64, Ordering::Relaxed);
                recorder
                    .run
                    .send_event(Event::Write(Write { session, batch, start, end, outcome }))
                    .await;
                Some(position.op)
            }
            Err(error) => {
                let execution = error.get_execution();
                recorder.run.count_occurrence(format!("write errors `{execution:?}`"));
                let outcome = Outcome::Error { execution, position: None };
                let write = Write { session, batch, start, end, outcome };
                recorder.writes.unresolved_writes.lock().unwrap().push(write);
                None
            }
        }
    }))
}
