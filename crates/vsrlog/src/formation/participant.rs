//! A replica's part of a formation.

use std::collections::BTreeMap;
use std::time::Instant;

use vsrlog_format::types::{ClusterId, ReplicaId, StateMachineName};
use vsrlog_transport::{ConnectionError, Identity};

use super::directory::DataDirectory;
use super::listener::{Event, LOG_INTERVAL, Listener, PeerCluster, run_on_thread};
use super::messages::FormationState::{Formed, Prepared};
use super::messages::{Layout, Request, Response, send_response};
use super::{FormationError, FormationState, is_enough_to_join};
use crate::{Config, ConfigError};

/// Returns `config` with the cluster id under which `replica` starts. Call it before each start, with the
/// [name](crate::StateMachine::get_name) of the state machine.
///
/// That is the id in `config`, or else the one in the data directory. Without either, this listens on the replica's
/// port until [`form_cluster`](super::form_cluster) assigns one, or until the directory gets a replica's files. If
/// half of the replicas turn out to belong to a cluster that has started, it returns that id, and the replica starts as
/// a replacement. It works in any async runtime.
pub async fn wait_for_formation(
    config: &Config,
    replica: ReplicaId,
    state_machine: &str,
) -> Result<Config, FormationError> {
    let (mut config, layout) = (config.clone(), Layout::new(config, state_machine));
    run_on_thread(move |listener| {
        config.cluster_id = find_cluster_id(&config, replica, layout, listener)?;
        Ok(config)
    })
    .await
}

fn find_cluster_id(
    config: &Config,
    replica: ReplicaId,
    layout: Layout,
    listener: Listener,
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
        _ => participant.listen_for_cluster_id(listener)?,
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

enum NextStep {
    Respond(FormationState),
    Commit,
}

impl Participant<'_> {
    fn listen_for_cluster_id(&self, listener: Listener) -> Result<ClusterId, FormationError> {
        let Self { config, replica, .. } = *self;
        let (mut peer_clusters, mut next_log_time) = (BTreeMap::new(), Instant::now());
        let mut logged_id = None;
        listener.handle_events(config, replica, ConnectionError::NotFormed, |event| {
            match event {
                Event::Request(request) => {
                    let result = self.handle_request(&request.peer, &request.body);
                    let response = result.as_ref().map_or_else(|error| Err(error.to_string()), Clone::clone);
                    send_response(request, &response);
                    drop(result?);
                }
                Event::PeerQueried(peer, cluster) => _ = peer_clusters.insert(peer, cluster),
                Event::PeerDialed(_) => return Ok(None),
                Event::Timer => {}
            }
            let state = self.directory.read_state()?;
            if let Formed(cluster_id) = state {
                tracing::info!("replica {replica} {state}");
                return Ok(Some(cluster_id));
            }
            let (clusters, mut unstarted_id) = (peer_clusters.values().flatten(), None);
            for &PeerCluster { id, has_started_view } in clusters.clone() {
                let member_count = clusters.clone().filter(|other| other.id == id).count();
                let can_join = is_enough_to_join(member_count, config.iter_replica_ids().count());
                // A replacement cannot vote for the first view, and its files would displace a directory that can.
                if state == Prepared(id) || can_join && has_started_view {
                    tracing::info!("replica {replica} joins cluster {id} of its peers");
                    return Ok(Some(id));
                }
                unstarted_id = unstarted_id.or(can_join.then_some(id));
            }
            if Instant::now() >= next_log_time || unstarted_id.is_some() && unstarted_id != logged_id {
                match unstarted_id {
                    Some(id) => tracing::warn!(
                        "replica {replica} {state}, and waits for its initial data directory, or until its peers \
                         have started cluster {id}; if that directory is lost, `status` says what they need"
                    ),
                    None => tracing::warn!(
                        "replica {replica} {state}, and waits for its peers or for `bootstrap`"
                    ),
                }
                (next_log_time, logged_id) = (Instant::now() + LOG_INTERVAL, unstarted_id);
            }
            Ok(None)
        })
    }

    /// Fails if a commit has failed, because a sync that is repeated in the same process proves nothing. The next start
    /// finishes that commit.
    fn handle_request(&self, peer: &Identity, body: &[u8]) -> Result<Response, FormationError> {
        match self.prepare_request(peer, body) {
            Ok(NextStep::Respond(state)) => Ok(Ok(state)),
            Ok(NextStep::Commit) => {
                self.directory.commit_files()?;
                self.directory.read_state().map(Ok)
            }
            Err(reason) => Ok(Err(reason)),
        }
    }

    /// Handles a request, except for the commit itself. Returns the reason for a refusal as its error.
    fn prepare_request(&self, peer: &Identity, body: &[u8]) -> Result<NextStep, String> {
        let request = postcard::from_bytes(body)
            .map_err(|error| format!("the request is malformed: {error}"))?;
        let read_state = || self.directory.read_state().map_err(|error| error.to_string());
        // A volume may have been mounted since the last request.
        let (state, mut config) = (read_state()?, self.config.clone());
        match request {
            Request::GetState => Ok(NextStep::Respond(state)),
            _ if !matches!(peer, Identity::Operator(_)) => {
                Err(format!("the certificate belongs to {peer}, expected an operator"))
            }
            _ if matches!(state, Formed(_)) => Ok(NextStep::Respond(state)),
            Request::Prepare { layout, .. } if layout != self.layout => {
                Err(format!("it has {}, and the command has {layout}", self.layout))
            }
            Request::Prepare { cluster_id, expected_state, layout } if expected_state == state => {
                config.cluster_id = cluster_id;
                let name = StateMachineName::new(&layout.state_machine);
                self.directory
                    .prepare_files(&config, self.replica, name)
                    .map_err(|error| error.to_string())?;
                read_state().map(NextStep::Respond)
            }
            Request::Commit(cluster_id) if state == Prepared(cluster_id) => {
                config.cluster_id = cluster_id;
                if config.archive.is_some()
                    && config.iter_replica_ids().next() == Some(self.replica)
                {
                    crate::mark_archive(&config).map_err(|error| error.to_string())?;
                }
                Ok(NextStep::Commit)
            }
            Request::Prepare { .. } | Request::Commit(_) => Ok(NextStep::Respond(state)),
        }
    }
}
