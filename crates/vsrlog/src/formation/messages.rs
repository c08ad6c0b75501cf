//! The requests of a formation, and how they are sent.

use std::collections::BTreeMap;
use std::fmt;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use vsrlog_format::types::{ClusterId, ReplicaId};
use vsrlog_transport::{Credentials, FormationRequest, FormationResponse, send_formation_request};

use super::FormationError;
use crate::Config;

/// How far a replica is in the formation of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FormationState {
    /// It has no data.
    Empty,
    /// It has the initial directory of this cluster, and has never used it. Another formation may replace it.
    Prepared(ClusterId),
    /// It belongs to this cluster.
    Formed(ClusterId),
}

impl fmt::Display for FormationState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Empty => write!(formatter, "is empty"),
            Self::Prepared(id) => write!(formatter, "has an unfinished formation of cluster {id}"),
            Self::Formed(id) => write!(formatter, "belongs to cluster {id}"),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    GetState,
    /// Has no effect unless the state is `expected_state`, so a delayed request cannot undo a later one.
    Prepare {
        cluster_id: ClusterId,
        expected_state: FormationState,
        layout: Layout,
    },
    /// Has no effect unless this id is prepared.
    Commit(ClusterId),
}

/// The state after the request, or the reason for a refusal.
pub(super) type Response = Result<FormationState, String>;

/// What the operator and all replicas must agree on.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Layout {
    pub(super) state_machine: String,
    /// The zone of each replica id.
    zones: BTreeMap<u8, u8>,
    has_archive: bool,
}

impl Layout {
    pub(super) fn new(config: &Config, state_machine: &str) -> Self {
        let zones = config.iter_replicas().map(|(id, replica)| (id.0, replica.zone)).collect();
        Self {
            state_machine: state_machine.to_owned(),
            zones,
            has_archive: config.archive.is_some(),
        }
    }
}

impl fmt::Display for Layout {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { state_machine, zones, has_archive } = self;
        let archive = if *has_archive { "an archive" } else { "no archive" };
        write!(
            formatter,
            "state machine {state_machine:?}, zones {zones:?} by replica and {archive}"
        )
    }
}

pub(super) type StateResults = BTreeMap<ReplicaId, Result<FormationState, FormationError>>;

/// What a replica's answer shows.
pub(super) struct Report {
    pub(super) state: FormationState,
    /// Whether it is running, and has seen its cluster start a view.
    pub(super) has_started_view: bool,
}

/// Sends requests to the replicas of `config`.
pub(super) struct Caller<'a> {
    pub(super) config: &'a Config,
    pub(super) credentials: Credentials,
}

impl Caller<'_> {
    /// Returns the state of `replica` after `request`.
    pub(super) async fn send_request(
        &self,
        replica: ReplicaId,
        request: &Request,
    ) -> Result<FormationState, FormationError> {
        Ok(self.fetch_report(replica, request).await?.state)
    }

    pub(super) async fn fetch_report(
        &self,
        replica: ReplicaId,
        request: &Request,
    ) -> Result<Report, FormationError> {
        let to_error = |cause: String| FormationError::Unreachable { replica, cause };
        let name = &self.config.replicas[replica.to_index()].address;
        let addresses: Vec<_> = (tokio::net::lookup_host(name).await)
            .map_err(|error| to_error(format!("cannot resolve {name:?}: {error}")))?
            .collect();
        let body = postcard::to_stdvec(request).expect("a request has only sized collections");
        match send_formation_request(&self.credentials, replica, &addresses, &body).await {
            Ok(FormationResponse::Body(response)) => postcard::from_bytes::<Response>(&response)
                .map_err(|error| to_error(format!("its response is malformed: {error}")))?
                .map(|state| Report { state, has_started_view: false })
                .map_err(|reason| FormationError::Refused { replica, reason }),
            Ok(FormationResponse::Running { cluster_id, has_started_view }) => {
                Ok(Report { state: FormationState::Formed(cluster_id), has_started_view })
            }
            Err(error) => Err(to_error(error.to_string())),
        }
    }

    pub(super) async fn query_state(
        &self,
        replica: ReplicaId,
    ) -> Result<FormationState, FormationError> {
        self.send_request(replica, &Request::GetState).await
    }

    /// Queries all replicas concurrently.
    pub(super) async fn query_states(&self) -> StateResults {
        let queries = self
            .config
            .iter_replica_ids()
            .map(|id| async move { (id, self.query_state(id).await) });
        join_all(queries).await.into_iter().collect()
    }
}

pub(super) fn send_response(request: FormationRequest, response: &Response) {
    let body = postcard::to_stdvec(response).expect("a response has no collection");
    let _ = request.response_sender.send(body);
}
