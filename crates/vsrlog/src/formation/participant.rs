//! A replica's part of a formation.

use std::collections::BTreeMap;
use std::time::Instant;

use vsrlog_core::types::{ClusterId, ReplicaId, StateMachineName};
use vsrlog_transport::{ConnectionError, Identity};

use super::directory::DataDirectory;
use super::listener::{Event, LOG_INTERVAL, Listener, run_on_thread};
use super::messages::FormationState::{Formed, Prepared};
use super::messages::{Layout, Request, Response, send_response};
use super::{FormationError, is_enough_to_join};
use crate::{Config, ConfigError};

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

impl Participant<'_> {
    fn listen_for_cluster_id(&self, listener: Listener) -> Result<ClusterId, FormationError> {
        let Self { config, replica, .. } = *self;
        let (mut peer_cluster_ids, mut next_log_time) = (BTreeMap::new(), Instant::now());
        listener.handle_events(config, replica, ConnectionError::NotFormed, |event| {
            match event {
                Event::Request(request) => {
                    let response = self.handle_request(&request.peer, &request.body);
                    send_response(request, &response);
                }
                Event::PeerQueried(peer, cluster_id) => {
                    _ = peer_cluster_ids.insert(peer, cluster_id)
                }
                Event::PeerDialed(_) => return Ok(None),
                Event::Timer => {}
            }
            let state = self.directory.read_state()?;
            if let Formed(cluster_id) = state {
                tracing::info!("replica {replica} {state}");
                return Ok(Some(cluster_id));
            }
            let ids = peer_cluster_ids.values().flatten().copied();
            for id in ids.clone() {
                let member_count = ids.clone().filter(|&other| other == id).count();
                if state == Prepared(id)
                    || is_enough_to_join(member_count, config.iter_replica_ids().count())
                {
                    tracing::info!("replica {replica} joins cluster {id} of its peers");
                    return Ok(Some(id));
                }
            }
            if Instant::now() >= next_log_time {
                tracing::warn!(
                    "replica {replica} {state}, and waits for its peers or for `bootstrap`"
                );
                next_log_time = Instant::now() + LOG_INTERVAL;
            }
            Ok(None)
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
