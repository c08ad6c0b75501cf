//! The thread and the port of a replica that waits before its start.

use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use vsrlog_format::types::{ClusterId, ReplicaId};
use vsrlog_transport::{
    ConnectionError, Credentials, FormationEvent, FormationListener, FormationRequest,
    TransportError,
};

use super::messages::{Caller, Report, Request};
use super::{FormationError, FormationState};
use crate::Config;
use crate::peer_addresses::PeerAddresses;

pub(super) const LOG_INTERVAL: Duration = Duration::from_secs(60);
const PEER_QUERY_INTERVAL: Duration = Duration::from_millis(500);
/// The time for the last response to leave, before the port is closed.
const CLOSE_DELAY: Duration = Duration::from_millis(20);

pub(super) enum Event {
    Request(FormationRequest),
    /// The result of a query of another replica: its cluster, if it is reachable and has one.
    PeerQueried(ReplicaId, Option<PeerCluster>),
    /// A running replica of this cluster has dialed.
    PeerDialed(ClusterId),
    /// Occurs periodically, also without peers.
    Timer,
}

#[derive(Clone, Copy)]
pub(super) struct PeerCluster {
    pub(super) id: ClusterId,
    /// See [`Report::has_started_view`].
    pub(super) has_started_view: bool,
}

pub(super) struct Listener {
    /// The queue closes when the future of [`run_on_thread`] is dropped, because that owns the only strong sender.
    sender: mpsc::WeakSender<Event>,
    events: mpsc::Receiver<Event>,
}

/// Runs `action`, which may block, on a new thread.
pub(super) async fn run_on_thread<T: Send + 'static>(
    action: impl FnOnce(Listener) -> Result<T, FormationError> + Send + 'static,
) -> Result<T, FormationError> {
    let (sender, events) = mpsc::channel(1);
    let listener = Listener { sender: sender.downgrade(), events };
    let (result_sender, result) = oneshot::channel();
    let thread = (std::thread::Builder::new().name("vsr-formation".to_owned()))
        .spawn(move || drop(result_sender.send(action(listener))))
        .map_err(TransportError::Thread)?;
    let result = result.await.expect("the formation thread does not panic");
    // The replica may need every thread that its limit allows.
    let _ = thread.join();
    result
}

impl Listener {
    /// Listens on the port of `replica`, and queries its peers, until `handle_event` returns a value or an error.
    /// Running replicas and clients get `refusal`.
    ///
    /// The network has a runtime of its own, so that it runs during writes, and so that its end frees the port.
    pub(super) fn handle_events<T>(
        self,
        config: &Config,
        replica: ReplicaId,
        refusal: ConnectionError,
        mut handle_event: impl FnMut(Event) -> Result<Option<T>, FormationError>,
    ) -> Result<T, FormationError> {
        let Self { sender, mut events } = self;
        config.validate()?;
        config.check_rollback_tolerance()?;
        let paths = &config.replicas[replica.to_index()];
        let credentials =
            Credentials::load(&config.authority_certificate, &paths.certificate, &paths.key)?;
        let addresses = PeerAddresses::resolve_configured(config, Some(replica))?.list_addresses();
        let address = config.resolve_listen_address(replica, &addresses)?;
        let runtime = (tokio::runtime::Builder::new_multi_thread().worker_threads(1))
            .enable_all()
            .build()
            .map_err(TransportError::Thread)?;
        let listener =
            runtime.block_on(async { FormationListener::bind(address, &credentials, refusal) })?;
        let (stop_sender, stop_signal) = oneshot::channel::<()>();
        let forwarder = runtime.spawn(forward_events(listener, sender.clone(), stop_signal));
        for peer in config.iter_replica_ids().filter(|&peer| peer != replica) {
            runtime.spawn(query_peer(config.clone(), peer, credentials.clone(), sender.clone()));
        }
        runtime.spawn(async move {
            while send_event(&sender, Event::Timer).await.is_some() {
                tokio::time::sleep(PEER_QUERY_INTERVAL).await;
            }
        });
        let result = std::iter::from_fn(|| events.blocking_recv())
            .find_map(|event| handle_event(event).transpose());
        drop(stop_sender);
        let _ = runtime.block_on(forwarder);
        result.unwrap_or(Err(FormationError::Cancelled))
    }
}

async fn send_event(sender: &mpsc::WeakSender<Event>, event: Event) -> Option<()> {
    sender.upgrade()?.send(event).await.ok()
}

async fn forward_events(
    mut listener: FormationListener,
    sender: mpsc::WeakSender<Event>,
    stop_signal: oneshot::Receiver<()>,
) {
    let forward = async {
        while let Some(event) = listener.receive_event().await {
            let event = match event {
                FormationEvent::Request(request) => Event::Request(request),
                FormationEvent::ReplicaDialed(cluster_id) => Event::PeerDialed(cluster_id),
            };
            send_event(&sender, event).await;
        }
    };
    futures_util::future::select(std::pin::pin!(forward), stop_signal).await;
    tokio::time::sleep(CLOSE_DELAY).await;
    listener.close().await;
}

async fn query_peer(
    config: Config,
    peer: ReplicaId,
    credentials: Credentials,
    sender: mpsc::WeakSender<Event>,
) -> Option<()> {
    let caller = Caller { config: &config, credentials };
    loop {
        let cluster = match caller.fetch_report(peer, &Request::GetState).await {
            Ok(Report { state: FormationState::Formed(id), has_started_view }) => {
                Some(PeerCluster { id, has_started_view })
            }
            _ => None,
        };
        send_event(&sender, Event::PeerQueried(peer, cluster)).await?;
        tokio::time::sleep(PEER_QUERY_INTERVAL).await;
    }
}
