//! Asks running replicas whether they have revoked a key.
//!
//! A replica checks the key of a connection before its role and its hello, and refuses a formation request in any case.
//! So the reason of that refusal is the answer, and the request has no effect.

use std::net::SocketAddr;

use tokio::task::JoinSet;
use vsrlog_format::types::ReplicaId;

use crate::certificates::Credentials;
use crate::error::ConnectionError;
use crate::formation::{FormationResponse, send_formation_request};

/// Returns whether one of `members` has revoked the key of `credentials`, or `None` if none of them has answered.
///
/// It blocks for about 2 s if a member is down, and can be called inside a tokio runtime.
pub fn probe_revocation(
    credentials: &Credentials,
    members: Vec<(ReplicaId, Vec<SocketAddr>)>,
) -> Option<bool> {
    let probe_member = async |credentials: Credentials, id, addresses: Vec<SocketAddr>| {
        match send_formation_request(&credentials, id, &addresses, &[]).await {
            Err(ConnectionError::OwnKeyRevoked { .. }) => Some(true),
            Ok(FormationResponse::Running { .. }) | Err(ConnectionError::RoleNotPermitted) => {
                Some(false)
            }
            _ => None,
        }
    };
    let probe_members = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
        runtime.block_on(async {
            let probes: JoinSet<_> = (members.into_iter())
                .map(|(id, addresses)| probe_member(credentials.clone(), id, addresses))
                .collect();
            probes.join_all().await.into_iter().flatten().max()
        })
    };
    std::thread::scope(|scope| {
        std::thread::Builder::new().spawn_scoped(scope, probe_members).ok()?.join().ok()?
    })
}
