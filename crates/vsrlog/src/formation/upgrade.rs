//! Delays the conversion of an earlier release's data directory until it is of use.

use std::time::Instant;

use vsrlog_format::types::ReplicaId;
use vsrlog_storage::{DirectoryMetadata, FileDisk};
use vsrlog_transport::ConnectionError;

use super::listener::{Event, LOG_INTERVAL, Listener, run_on_thread};
use super::messages::send_response;
use super::{FormationError, FormationState};
use crate::Config;

/// If the data directory of `replica` has an earlier disk format, waits until another member with a common wire version
/// is reachable. It writes nothing, so the previous binary can run again if this one cannot join the cluster.
///
/// Call it before [`Replica::start`](crate::Replica::start), which converts the directory. A sole voter does not wait.
pub async fn wait_for_compatible_peer(
    config: &Config,
    replica: ReplicaId,
) -> Result<(), FormationError> {
    let config = config.clone();
    run_on_thread(move |listener| listen_for_peer(config, replica, listener)).await
}

fn listen_for_peer(
    mut config: Config,
    replica: ReplicaId,
    listener: Listener,
) -> Result<(), FormationError> {
    // The start reports a directory that is unreadable or of another replica.
    let find_old_directory = || {
        let (_, own_config) = config.iter_replicas().find(|(id, _)| *id == replica)?;
        let path = &own_config.data_directory;
        let identity =
            DirectoryMetadata::read_unconverted_identity(&FileDisk::open_unlocked(path).ok()?)
                .ok()??;
        ((identity.cluster, identity.replica) == (config.cluster_id, replica))
            .then(|| (own_config.clone(), identity.membership))
    };
    let Some((own_config, membership)) = find_old_directory() else { return Ok(()) };
    if membership.get_voters().iter().all(|voter| voter == replica) {
        return Ok(());
    }
    let Ok(_lock) = FileDisk::open_read_only(&own_config.data_directory) else { return Ok(()) };
    // The file may lack members. The directory may lack later ones, which then dial this replica.
    config.merge_members(&membership, &own_config.data_directory);
    config.replicas[replica.to_index()] = own_config;
    let mut next_log_time = Instant::now();
    listener.handle_events(&config, replica, ConnectionError::NotConverted, |event| {
        let peer_cluster_id = match event {
            Event::Request(request) => {
                send_response(request, &Ok(FormationState::Formed(config.cluster_id)));
                return Ok(None);
            }
            Event::PeerQueried(_, cluster) => cluster.map(|cluster| cluster.id),
            Event::Timer => None,
            Event::PeerDialed(cluster_id) => Some(cluster_id),
        };
        let is_compatible = peer_cluster_id == Some(config.cluster_id);
        if !is_compatible && Instant::now() >= next_log_time {
            tracing::warn!("replica {replica}: {}", ConnectionError::NotConverted);
            next_log_time = Instant::now() + LOG_INTERVAL;
        }
        Ok(is_compatible.then_some(()))
    })
}
