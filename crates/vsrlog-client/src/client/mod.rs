//! The async client: the sans-I/O client of `vsrlog-core`, a transport and a timer.

mod coalescer;
mod connector;
mod cursor;
mod deployment;
mod driver;
mod error;
mod far_region;
mod fetch_size;
mod lineage;
mod local_link;
mod long_poll;
mod membership;
mod operator;
mod passed_time;
mod poller;
mod position;
mod process;
mod read_ahead;
mod revocation;
mod router;
mod runtime;
mod subscription;
mod typed;
mod watch;
mod watch_hub;

use std::fmt;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::oneshot;
use vsrlog_client_core::{CallError, CallId, Execution, ReadTarget, Reply};
use vsrlog_core::ReplicaStatus;
use vsrlog_format::entry::Body;
use vsrlog_format::message::{HEADER_SIZE, Message};
use vsrlog_format::types::{OpNumber, ReplicaId, StateMachineName};

pub use self::coalescer::{CoalescedCall, CoalescedReply, Coalescer, RequestEncoder};
pub use self::connector::{ClientOptions, Connector};
pub use self::cursor::StreamCursor;
pub use self::deployment::{CatalogSession, DeploymentClient, GroupOptions, reject_answer};
use self::driver::{CallKind, Driver};
pub use self::error::ClientError;
use self::lineage::TimelineCache;
pub use self::local_link::LocalLink;
pub use self::long_poll::LongPoll;
pub(crate) use self::poller::PollTarget;
use self::poller::{Poller, TimeLimit};
pub use self::position::{ParsePositionError, Position};
pub use self::router::{RouteFuture, RouteSource, Router};
use self::runtime::ClientRuntime;
pub use self::runtime::Wait;
pub(crate) use self::subscription::{FetchedRecords, Source};
pub use self::subscription::{Record, Subscription};
pub use self::typed::{TypedClient, TypedReply};
pub use self::watch::{Event, Watch};
use self::watch_hub::WatchHub;
use crate::config::Config;

/// A session with a cluster. It finds a near replica, retries and reconnects by itself.
///
/// Clones share the session. Calls may be made from any thread, and many may be incomplete at once.
/// The session ends at [`Client::close`], or when the last clone and the last [`Call`] are dropped.
///
/// In the child of a `fork`, calls fail with [`ClientError::Inherited`]. Connect again there.
#[derive(Clone)]
pub struct Client {
    owner: Arc<DriverOwner>,
    timeout: Duration,
    /// The only state machine to which this handle sends requests and queries.
    state_machine: Option<StateMachineName>,
    allows_fewer_copies: bool,
    allows_history_loss: bool,
}

/// Closes the driver, which its task and its transport would otherwise keep alive.
struct DriverOwner {
    driver: Arc<Driver>,
    max_request_bytes: usize,
    watch_hub: WatchHub,
    timeline_cache: TimelineCache,
}

impl Drop for DriverOwner {
    fn drop(&mut self) {
        self.driver.close();
    }
}

impl Client {
    /// Connects with the default options. See [`Connector::connect`].
    pub async fn connect(config: &Config) -> Result<Self, ClientError> {
        Self::connect_with_options(config.clone(), Default::default()).await
    }

    async fn connect_with_options(
        config: Config,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        let create_connector = move || Connector::new(&config, options);
        match ClientRuntime::find_current() {
            Some(_) => Connector::create_off_thread(create_connector).await?.connect().await,
            None => create_connector()?.connect().await,
        }
    }

    /// Returns the time after which a call fails.
    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Returns a clone whose calls fail after `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Returns a clone whose requests, reads and subscriptions fail with
    /// [`ClientError::WrongStateMachine`], before they are sent, unless the cluster's state machine has
    /// this [name](vsrlog_executor::state_machine::StateMachine::get_name).
    pub fn with_state_machine(&self, name: &str) -> Self {
        Self { state_machine: Some(StateMachineName::new(name)), ..self.clone() }
    }

    /// Tells this client and its clones which requests
    /// [free space](vsrlog_executor::state_machine::StateMachine::frees_space). While full disks refuse the requests before
    /// such a deletion, those fail as at their timeout, so that the deletion can proceed. After
    /// [`Self::with_state_machine`], this has an effect only if the cluster has that state machine.
    pub fn set_deletion_filter(&self, is_deletion: fn(&[u8]) -> bool) {
        self.owner.driver.set_deletion_filter(self.state_machine, is_deletion);
    }

    /// Submits a request, without waiting for the returned future to be polled. Requests execute at
    /// most once, in the order of the calls to this method.
    ///
    /// The call fails with [`CallError::QueueFull`] while incomplete calls hold
    /// [`max_pending_bytes`](crate::tuning::ClientConfig::max_pending_bytes). [`Client::enqueue`] waits.
    pub fn submit(&self, request: impl Into<Bytes>) -> Call {
        self.start_call(CallKind::Request, request.into())
    }

    /// Waits until the client has room for `request`, submits it, and returns the call. A producer
    /// that awaits this method slows down to the cluster's rate. The timeout applies separately to
    /// the wait and to the call.
    pub async fn enqueue(&self, request: impl Into<Bytes>) -> Call {
        let request = request.into();
        let driver = &self.owner.driver;
        if driver.process.is_inherited() {
            return self.submit(request);
        }
        let start_time = std::time::Instant::now();
        // The mutex is fair, so small requests cannot starve a large one.
        let _guard = driver.enqueue_lock.lock().await;
        loop {
            let completion = driver.completion_signal.notified();
            let remaining_time = self.timeout.saturating_sub(start_time.elapsed());
            let is_final = remaining_time.is_zero() || request.len() > self.owner.max_request_bytes;
            if is_final || driver.has_capacity(request.len()) {
                // A concurrent `submit` may have taken the room.
                let call = self.submit(request.clone());
                let is_full = matches!(
                    call.state,
                    CallState::Refused(ClientError::Call(CallError::QueueFull { .. }))
                );
                if is_final || !is_full {
                    return call;
                }
            }
            let _ = driver.runtime.limit_time(remaining_time, completion).await;
        }
    }

    /// Waits until the client has room for two requests of the largest size, or is idle: enough for
    /// a lone producer's next call, also through a [`Coalescer`]. After the timeout it returns anyway.
    pub async fn wait_for_capacity(&self) {
        let driver = &self.owner.driver;
        let has_capacity = || driver.has_capacity(2 * (self.owner.max_request_bytes + HEADER_SIZE));
        if has_capacity() {
            return;
        }
        let wait_for_completions = async {
            while let completion = driver.completion_signal.notified()
                && !has_capacity()
            {
                completion.await;
            }
        };
        let _ = driver.runtime.limit_time(self.timeout, wait_for_completions).await;
    }

    /// Runs [`StateMachine::read`](vsrlog_executor::state_machine::StateMachine::read) on a near replica, or on another one
    /// if that does not answer. The result reflects every request that completed, in any
    /// client, before this call.
    pub fn read(&self, query: impl Into<Bytes>) -> Call {
        self.start_call(CallKind::Read(ReadTarget::Any), query.into())
    }

    /// Like [`Client::read`], with the same guarantee, but only `replica` answers.
    pub fn read_from(&self, replica: ReplicaId, query: impl Into<Bytes>) -> Call {
        self.start_call(CallKind::Read(ReadTarget::Replica(replica)), query.into())
    }

    /// Runs [`StateMachine::read`](vsrlog_executor::state_machine::StateMachine::read) on any one replica. This needs no
    /// quorum and saves a round trip. The state is a committed one, but may be arbitrarily old, also
    /// older than that of an earlier read; [`Reply::op`] identifies it.
    pub fn read_stale<Q: Into<Bytes>>(
        &self,
        query: Q,
    ) -> impl Future<Output = Result<Reply, ClientError>> + Send + use<Q> {
        self.read_at(None, OpNumber(0), query)
    }

    /// Like [`Client::read_stale`], but waits for a state that includes `min_op`, at `replica` or,
    /// for `None`, at any replica. With the op of an earlier reply, the read never goes back: if
    /// a restore has discarded that op, it fails with [`CallError::LostHistory`].
    pub fn read_at<Q: Into<Bytes>>(
        &self,
        replica: Option<ReplicaId>,
        min_op: OpNumber,
        query: Q,
    ) -> impl Future<Output = Result<Reply, ClientError>> + Send + use<Q> {
        let poll_target = PollTarget::StaleRead { min_op, query: query.into() };
        let mut poller = Poller::new(self.clone(), replica, TimeLimit::Reply);
        poller.start_poll(&poll_target);
        std::future::poll_fn(move |context| poller.poll_reply(context, &poll_target))
    }

    /// Returns the committed requests of all clients from `from` on, which is an op or a
    /// [`Position`]. They come from the write-ahead log, which reaches back
    /// [`log_retention_mib`](crate::StorageConfig::log_retention_mib) before a replica's checkpoint.
    pub fn subscribe(&self, from: impl Into<Position>) -> Subscription {
        // An op has at most one request, so a position after that does not need the op, which may be trimmed.
        let from = from.into();
        let start = if from.index > 0 { from.to_next_op() } else { from };
        Subscription::new(self.clone(), Source::REQUESTS, start)
    }

    /// Asks `replica` for its status. This needs neither a session nor a quorum.
    pub fn get_status(
        &self,
        replica: ReplicaId,
    ) -> impl Future<Output = Result<ReplicaStatus, ClientError>> + Send + use<> {
        let call = self.start_call(CallKind::Status(replica), Bytes::new());
        let driver = Arc::clone(&self.owner.driver);
        async move {
            let reply = tokio::select! {
                biased;
                reply = call => reply?,
                error = driver.wait_for_incompatibility(CallKind::Status(replica)) => return Err(error),
            };
            serde_json::from_slice(&reply.body)
                .map_err(|error| ClientError::InvalidStatus { replica, message: error.to_string() })
        }
    }

    /// Returns the size limit of a request or query, from the configuration.
    pub fn get_max_request_bytes(&self) -> usize {
        self.owner.max_request_bytes
    }

    /// Fails the incomplete calls of all clones, and waits briefly until the cluster has been told
    /// to free the session. A session that is not closed stays in the cluster until it expires.
    pub async fn close(&self) {
        self.owner.driver.close();
        self.owner.driver.wait_until_stopped().await;
    }

    #[doc(hidden)]
    pub fn attach_local_link(
        &self,
        link: LocalLink,
        receiver: UnboundedReceiver<Message>,
        state_machine: StateMachineName,
    ) {
        self.owner.driver.identify_cluster(state_machine);
        self.owner.driver.attach_local_link(link, receiver);
    }

    fn start_call(&self, kind: CallKind, bytes: Bytes) -> Call {
        let (size, limit) = (bytes.len(), self.owner.max_request_bytes);
        let result = if size > limit {
            Err(CallError::RequestTooLarge { size, limit }.into())
        } else {
            self.owner.driver.start_call(kind, Body::new(bytes), self.timeout, self.state_machine)
        };
        let state = match result {
            Ok((id, receiver)) => {
                CallState::Pending { owner: Arc::clone(&self.owner), kind, id, receiver }
            }
            Err(error) => CallState::Refused(error),
        };
        Call { state }
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Client").field("timeout", &self.timeout).finish_non_exhaustive()
    }
}

/// A call that has started. It needs no particular runtime to be awaited.
///
/// Dropping it cancels the call. A request that has already been sent may still execute.
#[must_use = "dropping a call cancels it"]
pub struct Call {
    state: CallState,
}

enum CallState {
    Pending {
        owner: Arc<DriverOwner>,
        kind: CallKind,
        id: CallId,
        receiver: oneshot::Receiver<Result<Reply, CallError>>,
    },
    Refused(ClientError),
    Complete,
}

impl Call {
    /// Returns the id of an accepted call whose result has not been returned.
    fn find_id(&self) -> Option<CallId> {
        let CallState::Pending { id, .. } = self.state else { return None };
        Some(id)
    }
}

impl Future for Call {
    type Output = Result<Reply, ClientError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let result = match &mut self.state {
            CallState::Pending { owner, kind, id, receiver } => {
                owner.driver.process.check_process(Execution::Unknown)?;
                let result = ready!(Pin::new(receiver).poll(context));
                let result =
                    result.unwrap_or(Err(CallError::Closed { execution: Execution::Unknown }));
                result.map_err(|error| owner.driver.explain_error(*kind, *id, error))
            }
            CallState::Refused(error) => Err(error.clone()),
            CallState::Complete => panic!("a Call was polled after it had completed"),
        };
        self.state = CallState::Complete;
        Poll::Ready(result)
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        if let CallState::Pending { owner, id, .. } = &self.state {
            owner.driver.cancel_call(*id);
        }
    }
}

impl fmt::Debug for Call {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Call").finish_non_exhaustive()
    }
}
