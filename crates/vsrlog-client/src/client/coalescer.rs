//! Merges concurrent small calls into one request.
//!
//! With nothing in flight, a call is sent at once by its caller. Otherwise it joins the open batch,
//! which a task sends as soon as it runs and fewer than [`MAX_IN_FLIGHT_COUNT`] batches are in
//! flight, or else after [`MAX_OPEN_DURATION`]. So a batch is whatever accumulated meanwhile, and grows
//! with the load. Batches are submitted under the mutex, which keeps the order of the calls.

use std::collections::VecDeque;
use std::fmt;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::time::Sleep;
use vsrlog_client_core::{CallError, Execution, Reply};
use vsrlog_format::timeline::TimelineId;
use vsrlog_format::types::OpNumber;

use super::driver::Driver;
use super::process::OwnerProcess;
use super::{Call, Client, ClientError};

/// The open batch waits for a reply only when this many are unanswered.
const MAX_IN_FLIGHT_COUNT: usize = 8;
/// The longest such wait. The timeout of a batch starts when it is sent, so that none of its calls fails early.
const MAX_OPEN_DURATION: Duration = Duration::from_millis(20);
/// A batch of this size is sent at once: a larger one saves little and takes longer to transmit.
const FULL_BATCH_BYTES: usize = 128 << 10;

/// Merges concurrent calls into requests that consist of a header and an array of items.
///
/// The state machine sees one request and returns one reply, in which each caller finds the results
/// of its own items. Calls execute in the order in which they are made, and an idle coalescer adds
/// no delay. Clones share their batches.
#[derive(Clone)]
pub struct Coalescer {
    owner: Arc<SharedOwner>,
    timeout: Duration,
}

/// The reply to the request that contained a call.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct CoalescedReply {
    /// The request's op number.
    pub op: OpNumber,
    /// The timeline of that op.
    pub timeline: TimelineId,
    /// The reply to the whole request.
    pub body: Bytes,
    /// The index of the call's first item in the request.
    pub first_index: usize,
    /// The number of items in the whole request.
    pub item_count: usize,
}

/// Turns a header and the concatenated items of the merged calls into a request.
pub type RequestEncoder = fn(header: &[u8], items: &[u8]) -> Bytes;

/// Tells the task when the last clone of the coalescer is gone.
struct SharedOwner(Arc<Shared>);

struct Shared {
    client: Client,
    max_item_count: usize,
    max_request_bytes: usize,
    /// `None` sends the header and the items as they are.
    encode_request: Option<RequestEncoder>,
    send_batch: fn(&Client, Bytes) -> Call,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    open_batch: Option<OpenBatch>,
    /// A [deferred call](Coalescer::submit_deferred) and the batches after it, which count as in flight.
    waiting_batches: VecDeque<WaitingBatch>,
    /// The batches that the task has not taken yet.
    sent_batches: VecDeque<SentBatch>,
    in_flight_count: usize,
    task_waker: Option<Waker>,
    is_abandoned: bool,
    has_task_ended: bool,
}

struct OpenBatch {
    request: Vec<u8>,
    header_size: usize,
    /// The size up to which further calls may join.
    max_bytes: usize,
    item_count: usize,
    /// Present once the batch has had to wait for a reply.
    send_timer: Option<Pin<Box<Sleep>>>,
    timeout: Duration,
    completer: Completer,
    _guard: OpenBatchGuard,
}

/// Counts an open batch in its driver until the batch is submitted or discarded.
struct OpenBatchGuard(Arc<Driver>);

impl OpenBatchGuard {
    fn new(driver: &Arc<Driver>) -> Self {
        driver.open_batch_count.fetch_add(1, Ordering::SeqCst);
        Self(Arc::clone(driver))
    }
}

impl Drop for OpenBatchGuard {
    fn drop(&mut self) {
        self.0.open_batch_count.fetch_sub(1, Ordering::SeqCst);
        self.0.completion_signal.notify_waiters();
    }
}

/// Counts a waiting batch in its driver, which has no capacity meanwhile.
struct WaitingBatchGuard(Arc<Driver>);

impl WaitingBatchGuard {
    fn new(driver: &Arc<Driver>) -> Self {
        driver.waiting_batch_count.fetch_add(1, Ordering::SeqCst);
        Self(Arc::clone(driver))
    }
}

impl Drop for WaitingBatchGuard {
    fn drop(&mut self) {
        self.0.waiting_batch_count.fetch_sub(1, Ordering::SeqCst);
        self.0.completion_signal.notify_waiters();
    }
}

struct WaitingBatch {
    _guard: WaitingBatchGuard,
    request: Pin<Box<dyn Future<Output = Result<Bytes, ClientError>> + Send>>,
    item_count: usize,
    start_time: Instant,
    timeout: Duration,
    /// The task creates it, because the caller may be outside the runtime.
    timer: Option<Pin<Box<Sleep>>>,
    completer: Completer,
}

impl WaitingBatch {
    fn get_remaining_time(&self) -> Duration {
        self.timeout.saturating_sub(self.start_time.elapsed())
    }

    fn has_timed_out(&mut self, context: &mut Context<'_>) -> bool {
        let duration = self.get_remaining_time();
        let timer = self.timer.get_or_insert_with(|| Box::pin(tokio::time::sleep(duration)));
        timer.as_mut().poll(context).is_ready()
    }
}

struct SentBatch {
    call: Call,
    item_count: usize,
    completer: Completer,
}

/// The reply to a batch and its item count, shared by its calls.
#[derive(Default)]
struct Completion {
    result: OnceLock<Result<(Reply, usize), ClientError>>,
    wakers: Mutex<Vec<Waker>>,
}

/// Completes a batch when it is dropped, so that no call outlives the runtime of the task.
#[derive(Default)]
struct Completer(Arc<Completion>);

impl Drop for Completer {
    fn drop(&mut self) {
        let Completion { result, wakers } = &*self.0;
        result.get_or_init(|| Err(CallError::Closed { execution: Execution::Unknown }.into()));
        let wakers = std::mem::take(&mut *lock_mutex(wakers));
        wakers.into_iter().for_each(Waker::wake);
    }
}

impl Coalescer {
    /// Creates a coalescer that merges calls up to `max_item_count` items and the cluster's request
    /// size limit. It uses the session and the timeout of `client`.
    pub fn new(client: Client, max_item_count: usize) -> Self {
        Self::with_limits(client, max_item_count, usize::MAX, None)
    }

    /// Like [`Coalescer::new`], but passes each request through `encoder`, for example to compress
    /// it. The size limit applies both before and after that.
    pub fn with_encoder(client: Client, max_item_count: usize, encoder: RequestEncoder) -> Self {
        Self::with_limits(client, max_item_count, usize::MAX, Some(encoder))
    }

    /// `max_request_bytes` is the state machine's limit, which applies in addition to the cluster's.
    pub(crate) fn with_limits(
        client: Client,
        max_item_count: usize,
        max_request_bytes: usize,
        encode_request: Option<RequestEncoder>,
    ) -> Self {
        Self::start_task(client, max_item_count, max_request_bytes, encode_request, Client::submit)
    }

    /// Like [`Coalescer::with_encoder`], but sends queries with [`Client::read`] instead of requests. A query is sent
    /// after each of its calls has started, so it is linearizable for all of them.
    pub fn for_reads(client: Client, max_item_count: usize, encoder: RequestEncoder) -> Self {
        Self::start_task(client, max_item_count, usize::MAX, Some(encoder), Client::read)
    }

    fn start_task(
        client: Client,
        max_item_count: usize,
        max_request_bytes: usize,
        encode_request: Option<RequestEncoder>,
        send_batch: fn(&Client, Bytes) -> Call,
    ) -> Self {
        let max_request_bytes = max_request_bytes.min(client.get_max_request_bytes());
        let state = Mutex::default();
        let shared =
            Shared { client, max_item_count, max_request_bytes, encode_request, send_batch, state };
        let (timeout, shared) = (shared.client.timeout, Arc::new(shared));
        if !shared.get_process().is_inherited() {
            let mut task = Task { shared: Arc::clone(&shared), batches: VecDeque::new() };
            let runtime = &shared.client.owner.driver.runtime;
            runtime.handle.spawn(poll_fn(move |context| task.poll_batches(context)));
        }
        Self { owner: Arc::new(SharedOwner(shared)), timeout }
    }

    /// Returns a clone whose calls fail after `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { owner: Arc::clone(&self.owner), timeout }
    }

    /// Submits `items`, the encoding of `item_count` items, without waiting for the returned future
    /// to be polled. A call is never split. It shares a request, which starts with `header`, only
    /// with adjacent calls that have the same header and timeout. A call without items shares none,
    /// because its `first_index` would be that of another call.
    ///
    /// Like [`Client::submit`], it fails if the client is full; see [`Client::wait_for_capacity`].
    pub fn submit(&self, header: &[u8], item_count: usize, items: &[u8]) -> CoalescedCall {
        self.submit_parts(header, item_count, &[items])
    }

    /// Submits `request` unchanged as a request of its own, after all earlier calls.
    pub fn submit_alone(&self, request: impl Into<Bytes>) -> Call {
        let shared = &*self.owner.0;
        if shared.get_process().is_inherited() {
            return (shared.send_batch)(&shared.client, request.into());
        }
        let mut state = lock_mutex(&shared.state);
        let waker = if state.open_batch.is_some() { state.task_waker.take() } else { None };
        shared.send_open_batch(&mut state);
        drop(state);
        waker.into_iter().for_each(Waker::wake);
        (shared.send_batch)(&shared.client.with_timeout(self.timeout), request.into())
    }

    /// Submits the result of `request` as a request of its own. Later calls wait for that, except those of
    /// [`Coalescer::submit_alone`]. `request` must not own this coalescer.
    pub(crate) fn submit_deferred(
        &self,
        request: impl Future<Output = Result<Bytes, ClientError>> + Send + 'static,
    ) -> CoalescedCall {
        let shared = &*self.owner.0;
        let process = shared.get_process().clone();
        if let Err(error) = process.check_process(Execution::NotExecuted) {
            return CoalescedCall::from_error(error);
        }
        let mut state = lock_mutex(&shared.state);
        if state.has_task_ended {
            let execution = Execution::NotExecuted;
            return CoalescedCall::from_error(CallError::Closed { execution });
        }
        shared.send_open_batch(&mut state);
        let completer = Completer::default();
        let completion = Arc::clone(&completer.0);
        let (request, start_time, timeout) = (Box::pin(request), Instant::now(), self.timeout);
        let batch = WaitingBatch {
            _guard: WaitingBatchGuard::new(&shared.client.owner.driver),
            request,
            item_count: 0,
            start_time,
            timeout,
            timer: None,
            completer,
        };
        state.waiting_batches.push_back(batch);
        state.in_flight_count += 1;
        let waker = state.task_waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
        CoalescedCall { completion, first_index: 0, waker_index: None, process }
    }

    /// Like [`Coalescer::submit`], for items that are the concatenation of `parts`.
    pub fn submit_parts(&self, header: &[u8], item_count: usize, parts: &[&[u8]]) -> CoalescedCall {
        let shared = &*self.owner.0;
        let process = shared.get_process().clone();
        if let Err(error) = process.check_process(Execution::NotExecuted) {
            return CoalescedCall::from_error(error);
        }
        let size: usize = parts.iter().map(|part| part.len()).sum();
        let max_bytes = shared.max_request_bytes;
        if header.len() + size > max_bytes {
            let (size, limit) = (header.len() + size, max_bytes);
            return CoalescedCall::from_error(CallError::RequestTooLarge { size, limit });
        }
        let mut state = lock_mutex(&shared.state);
        if state.has_task_ended {
            let execution = Execution::NotExecuted;
            return CoalescedCall::from_error(CallError::Closed { execution });
        }
        let can_join = |batch: &OpenBatch| {
            batch.request[..batch.header_size] == *header
                && batch.timeout == self.timeout
                && batch.item_count.min(item_count) > 0
                && batch.request.len() + size <= batch.max_bytes
                && batch.item_count.saturating_add(item_count) <= shared.max_item_count
        };
        if !state.open_batch.as_ref().is_some_and(can_join) {
            shared.send_open_batch(&mut state);
        }
        let is_new = state.open_batch.is_none();
        let batch = state.open_batch.get_or_insert_with(|| {
            let mut request = Vec::with_capacity(header.len() + size);
            request.extend_from_slice(header);
            // `max_item_count` leaves room for the encoder only within the configured limit.
            let session_limit = shared.client.owner.driver.find_max_request_bytes();
            OpenBatch {
                max_bytes: session_limit
                    .filter(|&limit| limit < max_bytes)
                    .map_or(max_bytes, |limit| limit / 2),
                request,
                header_size: header.len(),
                item_count: 0,
                send_timer: None,
                timeout: self.timeout,
                completer: Completer::default(),
                _guard: OpenBatchGuard::new(&shared.client.owner.driver),
            }
        });
        let (completion, first_index) = (Arc::clone(&batch.completer.0), batch.item_count);
        parts.iter().for_each(|part| batch.request.extend_from_slice(part));
        batch.item_count += item_count;
        if batch.request.len() >= FULL_BATCH_BYTES || state.in_flight_count == 0 {
            shared.send_open_batch(&mut state);
        }
        if (is_new || state.open_batch.is_none())
            && let Some(waker) = state.task_waker.take()
        {
            drop(state);
            waker.wake();
        }
        CoalescedCall { completion, first_index, waker_index: None, process }
    }
}

impl Shared {
    fn get_process(&self) -> &OwnerProcess {
        &self.client.owner.driver.process
    }

    fn send_open_batch(&self, state: &mut State) {
        let Some(batch) = state.open_batch.take() else { return };
        let OpenBatch { request, header_size, item_count, timeout, completer, .. } = batch;
        let request = match self.encode_request {
            Some(encode_request) => {
                encode_request(&request[..header_size], &request[header_size..])
            }
            None => request.into(),
        };
        state.in_flight_count += 1;
        if state.waiting_batches.is_empty() {
            let call = (self.send_batch)(&self.client.with_timeout(timeout), request);
            state.sent_batches.push_back(SentBatch { call, item_count, completer });
        } else {
            let (request, start_time) = (Box::pin(std::future::ready(Ok(request))), Instant::now());
            let batch = WaitingBatch {
                _guard: WaitingBatchGuard::new(&self.client.owner.driver),
                request,
                item_count,
                start_time,
                timeout,
                timer: None,
                completer,
            };
            state.waiting_batches.push_back(batch);
        }
    }

    /// Sends the first waiting batches whose requests are ready, and adds those that have failed to `completers`.
    fn send_waiting_batches(
        &self,
        state: &mut State,
        context: &mut Context<'_>,
        completers: &mut Vec<Completer>,
    ) {
        for mut batch in std::mem::take(&mut state.waiting_batches) {
            let result = match state.waiting_batches.is_empty() {
                true => batch.request.as_mut().poll(context),
                false => Poll::Pending,
            };
            let error = match result {
                Poll::Ready(Ok(request)) => {
                    let client = self.client.with_timeout(batch.get_remaining_time());
                    let (call, WaitingBatch { item_count, completer, .. }) =
                        ((self.send_batch)(&client, request), batch);
                    state.sent_batches.push_back(SentBatch { call, item_count, completer });
                    continue;
                }
                Poll::Ready(Err(error)) => error,
                Poll::Pending if batch.has_timed_out(context) => {
                    CallError::Timeout { execution: Execution::NotExecuted, last_rejection: None }
                        .into()
                }
                Poll::Pending => {
                    state.waiting_batches.push_back(batch);
                    continue;
                }
            };
            let _ = batch.completer.0.result.set(Err(error));
            completers.push(batch.completer);
        }
    }
}

impl Drop for SharedOwner {
    fn drop(&mut self) {
        if self.0.get_process().is_inherited() {
            return;
        }
        let mut state = lock_mutex(&self.0.state);
        state.is_abandoned = true;
        let waker = state.task_waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }
}

impl fmt::Debug for Coalescer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Coalescer").field("timeout", &self.timeout).finish_non_exhaustive()
    }
}

/// Sends the open batch and distributes the replies.
struct Task {
    shared: Arc<Shared>,
    batches: VecDeque<SentBatch>,
}

impl Task {
    fn poll_batches(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let mut completers = Vec::new();
        loop {
            let mut state = lock_mutex(&self.shared.state);
            self.shared.send_waiting_batches(&mut state, context, &mut completers);
            state.in_flight_count -= completers.len();
            let poll_send_timer = |batch: &mut OpenBatch| {
                let start_timer = || Box::pin(tokio::time::sleep(MAX_OPEN_DURATION));
                batch.send_timer.get_or_insert_with(start_timer).as_mut().poll(context).is_ready()
            };
            if state.in_flight_count < MAX_IN_FLIGHT_COUNT
                || state.open_batch.as_mut().is_some_and(poll_send_timer)
            {
                self.shared.send_open_batch(&mut state);
            }
            // The batch that was just closed has no timer yet.
            if state.waiting_batches.back().is_some_and(|batch| batch.timer.is_none()) {
                context.waker().wake_by_ref();
            }
            self.batches.append(&mut state.sent_batches);
            state.task_waker = Some(context.waker().clone());
            let is_finished = state.is_abandoned && state.in_flight_count == 0;
            drop(state);
            // Callers wake only now, so that the next call of a lone caller finds the coalescer idle.
            completers.clear();
            if is_finished {
                return Poll::Ready(());
            }
            // Replies arrive in order, but a later batch may be refused or time out first.
            for _ in 0..self.batches.len() {
                let mut batch = self.batches.pop_front().expect("the loop counts the batches");
                let call = tokio::task::unconstrained(&mut batch.call);
                match std::pin::pin!(call).poll(context) {
                    Poll::Ready(result) => {
                        let result = result.map(|reply| (reply, batch.item_count));
                        let _ = batch.completer.0.result.set(result);
                        completers.push(batch.completer);
                    }
                    Poll::Pending => self.batches.push_back(batch),
                }
            }
            if completers.is_empty() {
                return Poll::Pending;
            }
        }
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        let ended_state = State { has_task_ended: true, ..State::default() };
        let state = std::mem::replace(&mut *lock_mutex(&self.shared.state), ended_state);
        drop(state);
    }
}

/// A call of a [`Coalescer`]. Dropping it does not cancel it.
#[must_use = "only the result tells whether the call executed"]
pub struct CoalescedCall {
    completion: Arc<Completion>,
    first_index: usize,
    waker_index: Option<usize>,
    process: OwnerProcess,
}

impl CoalescedCall {
    pub(crate) fn from_error(error: impl Into<ClientError>) -> Self {
        let completion = Completion { result: Err(error.into()).into(), ..Completion::default() };
        let process = OwnerProcess::default();
        Self { completion: Arc::new(completion), first_index: 0, waker_index: None, process }
    }
}

impl Future for CoalescedCall {
    type Output = Result<CoalescedReply, ClientError>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let Self { completion, first_index, waker_index, process } = self.get_mut();
        process.check_process(Execution::Unknown)?;
        let Some(result) = completion.result.get().or_else(|| {
            // The result is set before the wakers are taken, so under the mutex one of them is seen.
            let mut wakers = lock_mutex(&completion.wakers);
            let result = completion.result.get();
            match *waker_index {
                _ if result.is_some() => {}
                Some(index) => wakers[index].clone_from(context.waker()),
                None => {
                    *waker_index = Some(wakers.len());
                    wakers.push(context.waker().clone());
                }
            }
            result
        }) else {
            return Poll::Pending;
        };
        let (Reply { op, body, timeline }, item_count) = result.clone()?;
        Poll::Ready(Ok(CoalescedReply {
            op,
            timeline,
            body,
            first_index: *first_index,
            item_count,
        }))
    }
}

impl fmt::Debug for CoalescedCall {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("CoalescedCall").finish_non_exhaustive()
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
