//! A replica's part of a formation.

use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot};
use vsrlog_core::types::{ClusterId, ReplicaId, StateMachineName};
use vsrlog_transport::{
    Credentials, FormationListener, FormationRequest, Identity, TransportError,
};

use super::directory::DataDirectory;
use super::messages::FormationState::{self, Formed, Prepared};
use super::messages::{Caller, Layout, Request, Response};
use super::{FormationError, is_enough_to_join};
use crate::peer_addresses::PeerAddresses;
use crate::{Config, ConfigError};

const PEER_QUERY_INTERVAL: Duration = Duration::from_millis(500);
const LOG_INTERVAL: Duration = Duration::from_secs(60);
/// The time for the response to a commit to leave, before the port is closed.
const CLOSE_DELAY: Duration = Duration::from_millis(20);

/// Returns `config` with the cluster id under which `replica` starts. Call it before each start, with the
/// [name](crate::StateMachine::get_name) of the state machine.
///
/// That is the id in `config`, or else the one in the data directory. Without either, this listens on the replica's
/// port until [`form_cluster`](super::form_cluster) assigns one, or until most of the other replicas turn out to have one.
/// In that case the replica starts as a replacement. It works in any async runtime.
pub async fn wait_for_formation(
    config: &Config,
    replica: ReplicaId,
    state_machine: &str,
) -> Result<Config, FormationError> {
    let (mut config, layout) = (config.clone(), Layout::new(config, state_machine));
    let (event_sender, mut events) = mpsc::channel(1);
    let (result_sender, result) = oneshot::channel();
    // The thread ends when this future is dropped, because that owns the only strong sender.
    let weak_sender = event_sender.downgrade();
    let run_thread = move || {
        let result = find_cluster_id(&config, replica, layout, &weak_sender, &mut events);
        let _ = result_sender.send(result.map(|cluster_id| {
            config.cluster_id = cluster_id;
            config
        }));
    };
    let builder = std::thread::Builder::new().name("vsr-formation".to_owned());
    let thread = builder.spawn(run_thread).map_err(TransportError::Thread)?;
    let result = result.await.expect("the formation thread does not panic");
    // The replica may need every thread that its limit allows.
    let _ = thread.join();
    result
}

enum Event {
    Request(FormationRequest),
    /// The ids that the other replicas have, one for each.
    PeerClusterIds(Vec<ClusterId>),
}

fn find_cluster_id(
    config: &Config,
    replica: ReplicaId,
    layout: Layout,
    event_sender: &mpsc::WeakSender<Event>,
    events: &mut mpsc::Receiver<Event>,
) -> Result<ClusterId, FormationError> {
    let is_assigned = config.check_cluster_id().is_ok();
    let path = config.iter_replicas().find(|(id, _)| *id == replica);
    let path = path.map(|(_, replica_config)| &*replica_config.data_directory);
    if is_assigned && !path.is_some_and(DataDirectory::may_have_staged_files) {
        return Ok(config.cluster_id);
    }
    let path = path.ok_or_else(|| {
        ConfigError::InvalidValue(format!("replica {replica} does not exist or is removed"))
    })?;
    let participant =
        Participant { config, replica, layout, directory: DataDirectory::open(path)? };
    let cluster_id = match participant.directory.read_state()? {
        _ if is_assigned => config.cluster_id,
        Formed(cluster_id) => cluster_id,
        _ => participant.listen_for_cluster_id(event_sender, events)?,
    };
    // A configuration or a peer has an id only after its formation was decided.
    if participant.directory.read_state()? == Prepared(cluster_id) {
        participant.directory.commit_files()?;
    }
    participant.directory.discard_staged_files()?;
    Ok(cluster_id)
}

struct Participant<'a> {
    config: &'a Config,
    replica: ReplicaId,
    layout: Layout,
    directory: DataDirectory<'a>,
}

impl Participant<'_> {
    /// The network has a runtime of its own, so that it runs during writes, and so that its end frees the port.
    fn listen_for_cluster_id(
        &self,
        event_sender: &mpsc::WeakSender<Event>,
        events: &mut mpsc::Receiver<Event>,
    ) -> Result<ClusterId, FormationError> {
        let Self { config, replica, .. } = *self;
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
            runtime.block_on(async { FormationListener::bind(address, &credentials) })?;
        let (stop_sender, stop_signal) = oneshot::channel::<()>();
        let forwarder =
            runtime.spawn(forward_requests(listener, event_sender.clone(), stop_signal));
        runtime.spawn(query_peers(config.clone(), replica, credentials, event_sender.clone()));
        let result = self.handle_events(events);
        drop(stop_sender);
        let _ = runtime.block_on(forwarder);
        result
    }

    fn handle_events(
        &self,
        events: &mut mpsc::Receiver<Event>,
    ) -> Result<ClusterId, FormationError> {
        let (replica, mut next_log_time) = (self.replica, Instant::now());
        loop {
            let state = self.directory.read_state()?;
            if let Formed(cluster_id) = state {
                tracing::info!("replica {replica} {state}");
                return Ok(cluster_id);
            } else if Instant::now() >= next_log_time {
                tracing::warn!("replica {replica} {state}, and waits for the command `bootstrap`");
                next_log_time = Instant::now() + LOG_INTERVAL;
            }
            match events.blocking_recv().ok_or(FormationError::Timeout { replica, state })? {
                Event::Request(FormationRequest { peer, body, response_sender }) => {
                    let response = postcard::to_stdvec(&self.handle_request(&peer, &body));
                    let _ = response_sender.send(response.expect("a response has no collection"));
                }
                Event::PeerClusterIds(ids) => {
                    if let Some(cluster_id) = self.select_peer_id(state, &ids) {
                        tracing::info!("replica {replica} joins cluster {cluster_id} of its peers");
                        return Ok(cluster_id);
                    }
                }
            }
        }
    }

    fn select_peer_id(&self, state: FormationState, ids: &[ClusterId]) -> Option<ClusterId> {
        let replica_count = self.config.iter_replica_ids().count();
        ids.iter().copied().find(|&id| {
            state == Prepared(id)
                || is_enough_to_join(
                    ids.iter().filter(|&&other| other == id).count(),
                    replica_count,
                )
        })
    }

    fn handle_request(&self, peer: &Identity, body: &[u8]) -> Response {
        let request = postcard::from_bytes(body)
            .map_err(|error| format!("the request is malformed: {error}"))?;
        let read_state = || self.directory.read_state().map_err(|error| error.to_string());
        // A volume may have been mounted since the last request.
        let (state, mut config) = (read_state()?, self.config.clone());
        let result = match request {
            Request::GetState => return Ok(state),
            _ if !matches!(peer, Identity::Operator(_)) => {
                return Err(format!("the certificate belongs to {peer}, expected an operator"));
            }
            _ if matches!(state, Formed(_)) => return Ok(state),
            Request::Prepare { layout, .. } if layout != self.layout => {
                return Err(format!("it has {}, and the command has {layout}", self.layout));
            }
            Request::Prepare { cluster_id, expected_state, layout } if expected_state == state => {
                config.cluster_id = cluster_id;
                let name = StateMachineName::new(&layout.state_machine);
                self.directory.prepare_files(&config, self.replica, name)
            }
            Request::Commit(cluster_id) if state == Prepared(cluster_id) => {
                config.cluster_id = cluster_id;
                if config.archive.is_some()
                    && config.iter_replica_ids().next() == Some(self.replica)
                {
                    crate::mark_archive(&config).map_err(|error| error.to_string())?;
                }
                self.directory.commit_files()
            }
            Request::Prepare { .. } | Request::Commit(_) => return Ok(state),
        };
        result.map_err(|error| error.to_string())?;
        read_state()
    }
}

async fn send_event(sender: &mpsc::WeakSender<Event>, event: Event) -> Option<()> {
    sender.upgrade()?.send(event).await.ok()
}

async fn forward_requests(
    mut listener: FormationListener,
    sender: mpsc::WeakSender<Event>,
    stop_signal: oneshot::Receiver<()>,
) {
    let forward = async {
        while let Some(request) = listener.receive_request().await {
            send_event(&sender, Event::Request(request)).await;
        }
    };
    futures_util::future::select(std::pin::pin!(forward), stop_signal).await;
    tokio::time::sleep(CLOSE_DELAY).await;
    listener.close().await;
}

async fn query_peers(
    config: Config,
    replica: ReplicaId,
    credentials: Credentials,
    sender: mpsc::WeakSender<Event>,
) -> Option<()> {
    let caller = Caller { config: &config, credentials };
    loop {
        let states = caller.query_states(Some(replica)).await.into_values().flatten();
        let ids = states.filter_map(|state| if let Formed(id) = state { Some(id) } else { None });
        let event = Event::PeerClusterIds(ids.collect());
        send_event(&sender, event).await?;
        tokio::time::sleep(PEER_QUERY_INTERVAL).await;
    }
}
