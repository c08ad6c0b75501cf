//! Submits the writes of a client in the order of their calls.
//!
//! Small batches of transfers are coalesced. A batch of scattered old ids that are on disk is preceded
//! by `prefetch_transfers` requests, one at a time, between which the replicas serve other clients. A
//! thread waits for those, and later writes wait in its backlog. The child of a `fork` has no such
//! thread, so it neither locks the backlog nor waits for it.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use forkguard::Guard;
use tokio::sync::oneshot;
use vsrlog::calls::CoalescedCall;
use vsrlog::{Call, CallError, Client, ClientError, Coalescer, Execution, OpNumber};
use zerocopy::{FromBytes, IntoBytes};

use super::SubmittedItems;
use super::old_ids::{prefetch_stored_ids, split_old_ids};
use crate::records::Transfer;
use crate::wire::{compute_max_batch_size, encode_transfers};

/// A larger batch gains little from company, and is encoded without a copy.
const MAX_COALESCED_BATCH_SIZE: usize = 1_000;

/// Clones share the order of their writes.
#[derive(Clone, Debug)]
pub(super) struct Writer {
    client: Client,
    coalescer: Coalescer,
    max_coalesced_size: usize,
    /// It exists while its thread runs.
    backlog: Arc<Mutex<Option<Backlog>>>,
    process: Guard,
}

type Backlog = VecDeque<WaitingWrite>;

/// The capacity of a waiting write. Either its caller takes it, to report its timeout, or the thread, to
/// submit the write.
type Reservation = Arc<Mutex<Option<Call>>>;

#[derive(Debug)]
struct WaitingWrite {
    /// It has the timeout of the caller, which runs from `start_time`.
    client: Client,
    start_time: Instant,
    reservation: Reservation,
    prefetched_ids: Vec<u128>,
    request: Bytes,
    call_sender: oneshot::Sender<Call>,
}

/// A write that has its position in the order of the client's writes.
pub(super) enum PendingWrite {
    Coalesced(CoalescedCall),
    Alone(Call),
    Waiting(Reservation, oneshot::Receiver<Call>, Guard),
    Failed(ClientError),
}

/// The reply to the request that contained a batch.
pub(super) struct WriteReply {
    pub(super) op: OpNumber,
    pub(super) body: Bytes,
    pub(super) request_item_count: usize,
    /// The items of the batch in that request.
    pub(super) item_indexes: Range<usize>,
}

fn encode_coalesced_transfers(_header: &[u8], records: &[u8]) -> Bytes {
    let records = records.chunks_exact(size_of::<Transfer>());
    let transfers =
        records.map(|record| Transfer::read_from_bytes(record).expect("the size is exact"));
    encode_transfers(&transfers.collect::<Vec<_>>()).into()
}

/// Fails in a child of `process`, where a write has the outcome `execution`.
fn check_process(process: &Guard, execution: Execution) -> Result<(), ClientError> {
    if process.clone().detected_fork() { Err(ClientError::Inherited { execution }) } else { Ok(()) }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Writer {
    pub(super) fn new(client: Client) -> Self {
        let max_batch_size = compute_max_batch_size(client.get_max_request_bytes());
        Self {
            client: client.clone(),
            coalescer: Coalescer::with_encoder(client, max_batch_size, encode_coalesced_transfers),
            max_coalesced_size: max_batch_size.min(MAX_COALESCED_BATCH_SIZE),
            backlog: Arc::default(),
            process: Guard::default(),
        }
    }

    pub(super) fn with_timeout(&self, timeout: Duration) -> Self {
        let (client, coalescer) =
            (self.client.with_timeout(timeout), self.coalescer.with_timeout(timeout));
        Self { client, coalescer, ..self.clone() }
    }

    /// Submits a batch whose size is valid.
    pub(super) fn submit_transfers(
        &self,
        transfers: &[Transfer],
    ) -> (PendingWrite, SubmittedItems) {
        let submit_alone = |prefetched_ids| {
            let request = Bytes::from(encode_transfers(transfers));
            (self.submit_request(request.clone(), prefetched_ids), SubmittedItems::Request(request))
        };
        if split_old_ids(transfers, |transfer| transfer.id).len() > 1 {
            return submit_alone(transfers.iter().map(|transfer| transfer.id).collect());
        }
        // An open chain would continue in the batch of the next caller.
        let is_open = transfers.last().is_some_and(|last| last.flags & Transfer::LINKED != 0);
        if !is_open
            && transfers.len() <= self.max_coalesced_size
            && self.lock_backlog().is_ok_and(|backlog| backlog.is_none())
        {
            let call = self.coalescer.submit(&[], transfers.len(), transfers.as_bytes());
            return (PendingWrite::Coalesced(call), SubmittedItems::Transfers(transfers.to_vec()));
        }
        submit_alone(Vec::new())
    }

    /// Submits `request` as an op of its own, once the replicas have `prefetched_ids` in memory.
    pub(super) fn submit_request(&self, request: Bytes, prefetched_ids: Vec<u128>) -> PendingWrite {
        let mut backlog = match self.lock_backlog() {
            Ok(backlog) => backlog,
            Err(error) => return PendingWrite::Failed(error),
        };
        if backlog.is_none() {
            if prefetched_ids.is_empty() {
                return PendingWrite::Alone(self.coalescer.submit_alone(request));
            }
            let (writer, builder) = (self.clone(), std::thread::Builder::new());
            let builder = builder.name("ledger-backlog".into());
            if let Err(error) = builder.spawn(move || writer.submit_backlog()) {
                return PendingWrite::Failed(ClientError::ThreadSpawn(error.into()));
            }
        }
        let backlog = backlog.get_or_insert_default();
        let (call_sender, call_receiver) = oneshot::channel();
        let (client, start_time) = (self.client.clone(), Instant::now());
        let reservation = match client.reserve_capacity(request.clone()) {
            Ok(call) => Arc::new(Mutex::new(Some(call))),
            Err(error) => return PendingWrite::Failed(error),
        };
        backlog.push_back(WaitingWrite {
            client,
            start_time,
            reservation: reservation.clone(),
            prefetched_ids,
            request,
            call_sender,
        });
        PendingWrite::Waiting(reservation, call_receiver, self.process.clone())
    }

    fn submit_backlog(&self) {
        while let Some(write) = self.take_write() {
            let WaitingWrite { client, start_time, prefetched_ids, .. } = write;
            let get_remaining_time = || client.get_timeout().saturating_sub(start_time.elapsed());
            // A prefetch affects only speed, so it leaves half of the time to the request, which
            // reports its own error.
            let request_time = get_remaining_time() / 2;
            let get_prefetch_time = || get_remaining_time().saturating_sub(request_time);
            let _ =
                prefetch_stored_ids(&client, &self.coalescer, prefetched_ids, get_prefetch_time);
            let Some(reservation) = lock_mutex(&write.reservation).take() else { continue };
            // The lock keeps a later write from taking the capacity.
            let backlog = self.lock_backlog();
            drop(reservation);
            let coalescer = self.coalescer.with_timeout(get_remaining_time());
            let call = coalescer.submit_alone(write.request);
            drop(backlog);
            let _ = write.call_sender.send(call);
        }
    }

    /// Removes the next write from the backlog, or else ends the backlog.
    fn take_write(&self) -> Option<WaitingWrite> {
        let mut backlog = self.lock_backlog().ok()?;
        backlog.take_if(|backlog| backlog.is_empty());
        backlog.as_mut()?.pop_front()
    }

    fn lock_backlog(&self) -> Result<MutexGuard<'_, Option<Backlog>>, ClientError> {
        check_process(&self.process, Execution::NotExecuted)?;
        Ok(lock_mutex(&self.backlog))
    }
}

impl PendingWrite {
    /// Waits for the reply to a batch of `item_count` items.
    pub(super) async fn receive_reply(self, item_count: usize) -> Result<WriteReply, ClientError> {
        let reply = match self {
            Self::Coalesced(call) => {
                let reply = call.await?;
                return Ok(WriteReply {
                    op: reply.op,
                    body: reply.body,
                    request_item_count: reply.item_count,
                    item_indexes: reply.first_index..reply.first_index + item_count,
                });
            }
            Self::Alone(call) => call.await?,
            Self::Waiting(reservation, mut call_receiver, process) => {
                let receive_call = poll_fn(|context| {
                    check_process(&process, Execution::Unknown)?;
                    let mut reservation = lock_mutex(&reservation);
                    if let Some(call) = &mut *reservation
                        && let Poll::Ready(Err(error)) = Pin::new(call).poll(context)
                    {
                        *reservation = None;
                        return Poll::Ready(Err(error));
                    }
                    let closed = CallError::Closed { execution: Execution::Unknown };
                    Pin::new(&mut call_receiver)
                        .poll(context)
                        .map_err(|_| ClientError::from(closed))
                });
                receive_call.await?.await?
            }
            Self::Failed(error) => return Err(error),
        };
        let (op, body) = (reply.op, reply.body);
        Ok(WriteReply { op, body, request_item_count: item_count, item_indexes: 0..item_count })
    }
}
