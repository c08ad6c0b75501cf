//! Forms a cluster in place, from replicas that have started on empty data directories.
//!
//! [`create_configuration`] writes the certificates, and a configuration without a cluster id. Each replica calls
//! [`wait_for_formation`] before every [`Replica::start`](crate::Replica::start), and an operator calls
//! [`form_cluster`] once.
//!
//! A formation is a two-phase commit. Each replica, in ascending order, *prepares* the initial data directory of a new
//! cluster id. The *commit* of the first replica then decides. An id is never prepared in a second attempt, so a
//! replica that has lost its disk cannot get another initial directory, and can join only as a replacement.

mod coordinator;
mod directory;
mod listener;
mod messages;
mod participant;
mod upgrade;

use std::path::PathBuf;

use vsrlog_format::types::{ClusterId, ReplicaId};
use vsrlog_transport::{CertificateError, TransportError};

pub use self::coordinator::{Formation, form_cluster, query_formation_states};
pub use self::messages::FormationState;
pub use self::participant::wait_for_formation;
pub use self::upgrade::wait_for_compatible_peer;
use crate::ConfigError;
pub use crate::create::create_configuration;

/// Why a cluster was not formed, or why a replica cannot wait for that.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "the error messages describe the variants")]
pub enum FormationError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error("cannot use data directory {}: {cause}", path.display())]
    Directory { path: PathBuf, cause: String },
    #[error("replica {replica} is unreachable: {cause}")]
    Unreachable { replica: ReplicaId, cause: String },
    #[error("replica {replica} refuses the formation: {reason}")]
    Refused { replica: ReplicaId, reason: String },
    #[error(
        "replica {replica} is not empty: its data directory or its configuration has cluster id {cluster_id}, \
         and replica {other_replica} {other_state}; mount the missing volumes, or, for a new cluster, start \
         every replica on an empty directory and without cluster_id"
    )]
    NotEmpty {
        replica: ReplicaId,
        cluster_id: ClusterId,
        other_replica: ReplicaId,
        other_state: FormationState,
    },
    #[error(
        "the configuration has cluster_id {cluster_id}, which is never formed twice, and replica {replica} \
         {state}; mount that cluster's volumes, or remove cluster_id from the configuration"
    )]
    AlreadyAssigned { cluster_id: ClusterId, replica: ReplicaId, state: FormationState },
    #[error("cluster {cluster_id} exists, but {cause}")]
    Incomplete { cluster_id: ClusterId, cause: Box<Self> },
    #[error("replica {replica} {state} after the timeout; repeat the command")]
    Timeout { replica: ReplicaId, state: FormationState },
    #[error("the wait was cancelled")]
    Cancelled,
}

/// Returns whether `member_count` replicas of one cluster make an empty one join it. Fewer may be old disks beside
/// replicas that wait for a new formation.
fn is_enough_to_join(member_count: usize, replica_count: usize) -> bool {
    2 * member_count >= replica_count
}
