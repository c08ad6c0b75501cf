//! Barriers, which tell the checker that it has every call up to an op.
//!
//! A linearizable read returns an op. Any call at or before that op had started by then, so the
//! recorder waits for those calls. It then looks up the marker id of each failed write: these
//! lookups are later than the read, so they find every failed write that executed up to the op.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use fernhollow::{LedgerClient, Transfer, TransferResult, TransferState};
use tokio::sync::Mutex;
use vsrlog::OpNumber;

use super::reader::{Query, record_read};
use super::{Recorder, sleep_ms};
use crate::history::{Consistency, Event, Outcome, Position};

const BARRIER_INTERVAL_MS: u64 = 1_000;
const LOOKUP_SIZE: usize = 1_000;
/// A failed write counts as absent if a lookup this long after its error does not find it, although
/// the cluster has worked for much of that time. If it executes later still, `AtMostOnce` fails.
const ABSENCE_DELAY: Duration = Duration::from_secs(60);
const ABSENCE_BARRIER_COUNT: usize = 10;

pub(super) async fn run_barriers(recorder: Arc<Recorder>) -> Result<()> {
    let client = recorder.create_client()?;
    let mut barrier_times = [Duration::ZERO; ABSENCE_BARRIER_COUNT];
    while recorder.is_loading() {
        sleep_ms(BARRIER_INTERVAL_MS).await;
        let absence_time = barrier_times[0].min(recorder.get_time().saturating_sub(ABSENCE_DELAY));
        record_barrier(&recorder, &client, absence_time).await?;
        barrier_times.rotate_left(1);
        barrier_times[ABSENCE_BARRIER_COUNT - 1] = recorder.get_time();
    }
    Ok(())
}

/// Sends a barrier. A write that failed before `absence_time` and is not found is reported as absent.
pub(super) async fn record_barrier(
    recorder: &Arc<Recorder>,
    client: &LedgerClient,
    absence_time: Duration,
) -> Result<()> {
    let read_summary =
        || record_read(recorder, client, None, Consistency::Linearizable, Query::Summary);
    let op = recorder.retry_until("a summary is read", read_summary).await?;
    recorder.highest_op.fetch_max(op, Ordering::SeqCst);
    recorder.wait_for_started_calls().await;

    let writes = std::mem::take(&mut *recorder.writes.unresolved_writes.lock().unwrap());
    for writes in writes.chunks(LOOKUP_SIZE) {
        let ids: Vec<_> = writes.iter().map(|write| write.batch.get_marker_id()).collect();
        let look_up_ids = || async { client.lookup_transfers(&ids).await.ok() };
        let states = recorder.retry_until("the failed writes are looked up", look_up_ids).await?;
        for (mut write, state) in writes.iter().cloned().zip(states.results) {
            if let TransferState::Found { op, item_index, .. } = state
                && let Outcome::Error { position, .. } = &mut write.outcome
            {
                *position = Some(Position { op: op.0, item_index });
            } else if write.end >= absence_time {
                recorder.writes.unresolved_writes.lock().unwrap().push(write);
                continue;
            }
            recorder.run.send_event(Event::Write(write)).await;
        }
    }
    record_expiries(recorder, client, op).await?;
    recorder.run.send_event(Event::Barrier { op }).await;
    Ok(())
}

/// Reports what the ledger's deadlines have caused from the last barrier up to `op`, which no reply shows.
async fn record_expiries(recorder: &Recorder, client: &LedgerClient, op: u64) -> Result<()> {
    let first_op = recorder.barrier_op.fetch_max(op, Ordering::SeqCst) + 1;
    let export = Mutex::new(client.export_transfers(OpNumber(first_op)));
    let fetch_batch = || async { export.lock().await.next_batch_until(OpNumber(op)).await.ok() };
    let (mut expiries, mut refused_release_ids) = (Vec::new(), Vec::new());
    while let Some(rows) = recorder.retry_until("the expiries are exported", fetch_batch).await? {
        expiries.extend(rows.iter().filter(|row| row.transfer.has_flag(Transfer::EXPIRED)));
        let refusals = rows.iter().filter(|row| row.result == Some(TransferResult::PendingNotOpen));
        refused_release_ids.extend(refusals.map(|row| row.transfer.id));
    }
    recorder.run.send_event(Event::Expiries { expiries, refused_release_ids }).await;
    Ok(())
}
