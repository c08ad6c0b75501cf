//! The consumers: two exports and a subscription that follow the whole log.
//!
//! Their calls are cancelled at random, which must lose nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;
use fernhollow::{ExportedTransfer, LedgerClient, LedgerError};
use tokio::time::timeout;
use vsrlog::{CallError, ClientError, OpNumber, Record, ReplicaId};

use super::{Recorder, sleep_ms};
use crate::digest::Digest;
use crate::history::{Consumer, Event, StreamItem};

const CANCELLATION_DELAYS_MS: [u64; 3] = [2, 50, 500];
/// How long `Consumer::ResumedExport` stays with one replica.
const RESUME_INTERVAL: Duration = Duration::from_millis(700);
const CREATE_TRANSFERS_OPERATION: u8 = 2;

/// Runs `consumer` until it has passed `final_op`.
pub(super) async fn run_consumer(
    recorder: Arc<Recorder>,
    consumer: Consumer,
    final_op: Arc<AtomicU64>,
    mut rng: Rng,
) -> Result<()> {
    let client = recorder.create_client()?;
    let mut next_op = OpNumber(1);
    let mut export = client.export_transfers(next_op);
    let mut subscription = client.get_log_client().subscribe(next_op);
    let mut resume_time = (consumer == Consumer::ResumedExport).then(Instant::now);
    while next_op.0 <= final_op.load(Ordering::SeqCst) {
        if resume_time.is_some_and(|time| time.elapsed() > RESUME_INTERVAL) {
            // After the load it stays with any replica, so that it finishes on a slow machine too.
            let replica = rng.choice(&recorder.replicas).copied().filter(|_| recorder.is_loading());
            export = client.with_read_replica(replica).export_transfers(export.get_next_op());
            resume_time = replica.map(|_| Instant::now());
        }
        let delay = Duration::from_millis(
            CANCELLATION_DELAYS_MS[rng.usize(..CANCELLATION_DELAYS_MS.len())],
        );
        let result = if consumer == Consumer::Subscription {
            let Ok(result) = timeout(delay, subscription.next_batch()).await else { continue };
            result
                .map(|records| records.iter().filter_map(digest_record).collect())
                .map_err(LedgerError::Client)
        } else {
            let Ok(result) = timeout(delay, export.next_batch()).await else { continue };
            result.map(|batch| batch.chunk_by(is_same_request).map(create_item).collect())
        };
        let items: Vec<_> = match result {
            Ok(items) => items,
            Err(LedgerError::Client(ClientError::Call(CallError::Trimmed { first_op }))) => {
                export = client.export_transfers(first_op);
                subscription = client.get_log_client().subscribe(first_op);
                vec![StreamItem::Trimmed { first_op: first_op.0 }]
            }
            Err(_) => {
                sleep_ms(10).await;
                continue;
            }
        };
        for item in items {
            next_op.0 = match item {
                StreamItem::Request { op, .. } => op + 1,
                StreamItem::Trimmed { first_op } => first_op,
            };
            recorder.run.send_event(Event::Stream { consumer, item }).await;
        }
    }
    if consumer == Consumer::Export {
        recorder.exported_op.store(next_op.0 - 1, Ordering::SeqCst);
    }
    Ok(())
}

/// Exports the whole history from `member`, after [`Consumer::Export`] has ended.
pub(super) async fn record_final_export(
    recorder: Arc<Recorder>,
    client: LedgerClient,
    member: ReplicaId,
) -> Result<()> {
    let last_op = OpNumber(recorder.exported_op.load(Ordering::SeqCst));
    let mut export = client.with_read_replica(Some(member)).export_transfers(OpNumber(1));
    let (mut digest, mut progress_time) = (Digest::default(), Instant::now());
    loop {
        match export.next_batch_until(last_op).await {
            Ok(None) => break,
            Ok(Some(batch)) => {
                for rows in batch.chunk_by(is_same_request) {
                    digest.add_request(rows[0].op.0, rows[0].timestamp_ns, digest_rows(rows));
                }
                progress_time = Instant::now();
            }
            Err(error) if progress_time.elapsed() > recorder.run.get_recovery_timeout() => {
                let condition = format!("replica {member} continues its export: {error}");
                return Err(recorder.run.report_timeout(&condition).await);
            }
            Err(error) => {
                recorder.check_for_deletion(&error).await;
                sleep_ms(10).await;
            }
        }
    }
    recorder.run.send_event(Event::FinalExport { replica: member.0, digest }).await;
    Ok(())
}

/// Rows of one op with different timestamps become two requests, which no replay has.
fn is_same_request(first: &ExportedTransfer, second: &ExportedTransfer) -> bool {
    (first.op, first.timestamp_ns) == (second.op, second.timestamp_ns)
}

fn digest_rows(rows: &[ExportedTransfer]) -> Digest {
    let mut digest = Digest::default();
    rows.iter().for_each(|row| digest.add_exported(row));
    digest
}

fn create_item(rows: &[ExportedTransfer]) -> StreamItem {
    let (op, timestamp_ns) = (rows[0].op.0, rows[0].timestamp_ns);
    StreamItem::Request { op, timestamp_ns, digest: digest_rows(rows) }
}

/// Returns `None` for a request without transfers. A malformed one gets an empty digest.
fn digest_record(record: &Record) -> Option<StreamItem> {
    (record.body.get(1) == Some(&CREATE_TRANSFERS_OPERATION)).then(|| StreamItem::Request {
        op: record.position.op.0,
        timestamp_ns: record.timestamp.0,
        digest: digest_request(&record.body).unwrap_or_default(),
    })
}

/// Hashes the ids and amounts of a request, which "Packed items" in `fernhollow::wire` specifies.
fn digest_request(mut bytes: &[u8]) -> Option<Digest> {
    let item_count = u32::from_le_bytes(bytes.split_off(..8)?[4..].try_into().ok()?) as usize;
    let side_bitmap = bytes.split_off(..(2 * item_count).div_ceil(8))?;
    let reference_count: usize = side_bitmap.iter().map(|byte| byte.count_ones() as usize).sum();
    bytes.split_off(..2 * reference_count)?;
    for _account_id_half in 0..2 {
        read_column(&mut bytes, (2 * item_count).checked_sub(reference_count)?)?;
    }
    let low_halves = read_column(&mut bytes, item_count)?;
    let high_halves = read_column(&mut bytes, item_count)?;
    let amounts = read_column(&mut bytes, item_count)?;
    let mut digest = Digest::default();
    for ((low, high), amount) in low_halves.into_iter().zip(high_halves).zip(amounts) {
        digest.add_submitted(u128::from(high) << 64 | u128::from(low), amount);
    }
    Some(digest)
}

fn read_column(bytes: &mut &[u8], count: usize) -> Option<Vec<u64>> {
    let descriptor = usize::from(*bytes.split_off_first()?);
    let (size, width) = (descriptor / 16, descriptor % 16);
    let mut value = [0; 8];
    value.get_mut(width..size)?.copy_from_slice(bytes.split_off(..size - width)?);
    let read_value = |_| {
        value[..width].copy_from_slice(bytes.split_off(..width)?);
        Some(u64::from_le_bytes(value))
    };
    (0..count).map(read_value).collect()
}
