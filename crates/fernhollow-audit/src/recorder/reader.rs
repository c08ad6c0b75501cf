//! The readers: one for each replica, and one with the default routing.
//!
//! Each keeps sending while its replica is isolated, paused or recovering, so that an answer that
//! comes too early is recorded.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::Result;
use fastrand::Rng;
use fernhollow::{AccountState, LedgerClient, Summary, TransferState};
use vsrlog::{OpNumber, ReplicaId};

use super::{Recorder, sleep_ms};
use crate::digest::hash_transfer;
use crate::history::{Answer, Consistency, Decision, Event, Read};
use crate::workload::{MAX_BATCH_SIZE, create_account, sample_account_id};

const MAX_READ_INTERVAL_MS: u64 = 40;
const IDS_PER_READ: usize = 8;
/// The request `get_summary` of `fernhollow::wire`, for the calls that `LedgerClient` lacks.
const SUMMARY_REQUEST: &[u8] = &[1, 5, 0, 0, 0, 0, 0, 0];
const REPLY_HEADER_SIZE: usize = 40;
const MAX_PAST_READ_COUNT: usize = 256;
/// One read in this many repeats a past one.
const REPEATED_READ_INTERVAL: u8 = 50;
const FINAL_REPEATED_READ_COUNT: usize = 4;

#[derive(Clone)]
struct PastRead {
    op: u64,
    ids: Vec<u128>,
    states: Vec<Option<AccountState>>,
}

/// A uniform sample of the reads so far.
#[derive(Default)]
pub(super) struct PastReads {
    reads: Vec<PastRead>,
    added_count: usize,
}

impl PastReads {
    fn add_read(&mut self, read: PastRead) {
        self.added_count += 1;
        if self.reads.len() < MAX_PAST_READ_COUNT {
            self.reads.push(read);
        } else if let Some(slot) =
            self.reads.get_mut(Rng::with_seed(read.op).usize(..self.added_count))
        {
            *slot = read;
        }
    }
}

pub(super) enum Query {
    Summary,
    Accounts(Vec<u128>),
    Transfers(Vec<u128>),
    /// The accounts at the latest op, read after `delay_ms`.
    PastAccounts {
        ids: Vec<u128>,
        delay_ms: u64,
    },
}

pub(super) async fn run_reader(
    recorder: Arc<Recorder>,
    replica: Option<ReplicaId>,
    mut rng: Rng,
) -> Result<()> {
    let client = recorder.create_client()?;
    while recorder.is_loading() {
        sleep_ms(rng.u64(..=MAX_READ_INTERVAL_MS)).await;
        let highest_op = recorder.highest_op.load(Ordering::SeqCst);
        if highest_op == 0 {
            continue;
        }
        if rng.u8(..REPEATED_READ_INTERVAL) == 0 {
            let read = rng.choice(&recorder.past_reads.lock().unwrap().reads).cloned();
            let (recorder, client) = (recorder.clone(), client.clone());
            tokio::spawn(async move { repeat_read(&recorder, &client, replica, &read?).await });
        }
        let (consistency, query) = sample_query(&recorder, highest_op, &mut rng);
        let (recorder, client) = (recorder.clone(), client.clone());
        tokio::spawn(
            async move { record_read(&recorder, &client, replica, consistency, query).await },
        );
    }
    Ok(())
}

fn sample_query(recorder: &Recorder, highest_op: u64, rng: &mut Rng) -> (Consistency, Query) {
    let account_count = recorder.options.accounts;
    let ids = (0..IDS_PER_READ).map(|_| sample_account_id(rng, account_count)).collect();
    match rng.u8(..40) {
        0 => (Consistency::ExactOp, Query::PastAccounts { ids, delay_ms: rng.u64(..50) }),
        1..4 => (Consistency::MinimumOp(0), Query::Summary),
        4..10 => (Consistency::MinimumOp(highest_op), Query::Summary),
        10..20 => (Consistency::Linearizable, Query::Summary),
        20..30 => (Consistency::Linearizable, Query::Accounts(ids)),
        _ => {
            let ids = (0..IDS_PER_READ).filter_map(|_| {
                let seed = recorder.writes.sample_earlier_seed(rng)?;
                Some(seed.get_transfer_id(rng.u16(..seed.size)))
            });
            (Consistency::Linearizable, Query::Transfers(ids.collect()))
        }
    }
}

/// Reads the summary, every account and some past balances from `member`.
pub(super) async fn read_final_state(
    recorder: &Arc<Recorder>,
    client: &LedgerClient,
    member: ReplicaId,
) -> Result<()> {
    let condition = format!("replica {} answers the final reads", member.0);
    let read = |query| record_read(recorder, client, Some(member), Consistency::Final, query);
    recorder.retry_until(&condition, || read(Query::Summary)).await?;
    let account_count = recorder.options.accounts;
    for first_index in (0..account_count).step_by(MAX_BATCH_SIZE) {
        let indexes = (first_index..account_count).take(MAX_BATCH_SIZE);
        let ids: Vec<_> = indexes.map(|index| create_account(index).id).collect();
        recorder.retry_until(&condition, || read(Query::Accounts(ids.clone()))).await?;
    }
    let mut past_reads = recorder.past_reads.lock().unwrap().reads.clone();
    past_reads.sort_by_key(|read| read.op);
    for read in past_reads.iter().step_by(past_reads.len() / FINAL_REPEATED_READ_COUNT + 1) {
        recorder
            .retry_until(&condition, || repeat_read(recorder, client, Some(member), read))
            .await?;
    }
    Ok(())
}

/// Asks for the accounts of `read` at its op again, and reports both answers.
async fn repeat_read(
    recorder: &Recorder,
    client: &LedgerClient,
    replica: Option<ReplicaId>,
    PastRead { op, ids, states: expected }: &PastRead,
) -> Option<()> {
    match client.with_read_replica(replica).lookup_accounts_at(OpNumber(*op), ids).await {
        Ok(reply) => {
            let (replica, expected) = (replica.map(|replica| replica.0), expected.clone());
            let event = Event::RepeatedRead { replica, op: *op, expected, states: reply.results };
            recorder.run.send_event(event).await;
            Some(())
        }
        Err(error) => {
            recorder.check_for_deletion(&error).await;
            None
        }
    }
}

/// Reports one read if it is answered, and then returns its op.
pub(super) async fn record_read(
    recorder: &Arc<Recorder>,
    client: &LedgerClient,
    replica: Option<ReplicaId>,
    consistency: Consistency,
    query: Query,
) -> Option<u64> {
    let _guard = recorder.register_call();
    let client = client.with_read_replica(replica);
    let start = recorder.get_time();
    let (OpNumber(op), answer) = match (query, consistency) {
        (Query::Summary, Consistency::MinimumOp(op)) => {
            let log_client = client.get_log_client();
            let reply = match (replica, op) {
                (None, 0) => log_client.read_stale(SUMMARY_REQUEST).await.ok()?,
                _ => log_client.read_at(replica, OpNumber(op), SUMMARY_REQUEST).await.ok()?,
            };
            (reply.op, Answer::Summary(decode_summary(&reply.body)))
        }
        (Query::Summary, _) => {
            let reply = client.get_summary().await.ok()?;
            (reply.op, Answer::Summary(reply.summary))
        }
        (Query::Accounts(ids), _) => {
            let reply = client.lookup_accounts(&ids).await.ok()?;
            if ids.len() <= IDS_PER_READ {
                let read =
                    PastRead { op: reply.op.0, ids: ids.clone(), states: reply.results.clone() };
                recorder.past_reads.lock().unwrap().add_read(read);
            }
            (reply.op, Answer::Accounts { ids, states: reply.results })
        }
        (Query::Transfers(ids), _) => {
            let reply = client.lookup_transfers(&ids).await.ok()?;
            if reply.results.contains(&TransferState::Deleted) {
                let call = format!("a lookup of {ids:?} returned {:?}", reply.results);
                recorder.run.send_event(Event::Deletion { call }).await;
            }
            let states = reply.results.into_iter().map(convert_state).collect();
            (reply.op, Answer::Transfers { ids, states })
        }
        (Query::PastAccounts { ids, delay_ms }, _) => {
            // The op is chosen under the guard, so that no barrier lets the replay pass it.
            let op = OpNumber(recorder.highest_op.load(Ordering::SeqCst));
            sleep_ms(delay_ms).await;
            // The call takes many steps, each with a timeout of its own.
            let timeout = std::time::Duration::from_secs(recorder.options.read_timeout_s);
            let reply = tokio::time::timeout(timeout, client.lookup_accounts_at(op, &ids)).await;
            let states = reply.ok()?.ok()?.results;
            (op, Answer::Accounts { ids, states })
        }
    };
    let (replica, end) = (replica.map(|replica| replica.0), recorder.get_time());
    recorder
        .run
        .send_event(Event::Read(Read { replica, consistency, start, end, op, answer }))
        .await;
    Some(op)
}

fn convert_state(state: TransferState) -> Option<Decision> {
    let TransferState::Found { op, item_index, result, timestamp_ns, transfer, .. } = state else {
        return None;
    };
    let transfer_hash = hash_transfer(&transfer);
    Some(Decision { op: op.0, item_index, result, timestamp_ns, transfer_hash })
}

/// Missing bytes count as zeros, so a short reply differs from the replay.
fn decode_summary(body: &[u8]) -> Summary {
    let mut bytes = body.iter().skip(REPLY_HEADER_SIZE);
    let mut read_field = |size: usize| {
        bytes
            .by_ref()
            .take(size)
            .zip(0..)
            .map(|(byte, i)| u128::from(*byte) << (8 * i))
            .sum::<u128>()
    };
    Summary {
        total_debits: read_field(16),
        total_credits: read_field(16),
        account_count: read_field(8) as u64,
        batch_count: read_field(8) as u64,
        transfer_count: read_field(8) as u64,
        ok_transfer_count: read_field(8) as u64,
        remembered_id_count: read_field(8) as u64,
        balance_digest: read_field(8) as u64,
    }
}
