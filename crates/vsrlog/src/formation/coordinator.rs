//! The operator's part of a formation. It stores nothing, and derives each step from the replicas' states.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use vsrlog_format::types::{ClusterId, ReplicaId};
use vsrlog_transport::Credentials;

use super::messages::FormationState::{self, Formed, Prepared};
use super::messages::{Caller, Layout, Request};
use super::{FormationError, is_enough_to_join};
use crate::Config;

/// The delay is random, so that two concurrent formations do not keep replacing each other.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(400);

/// The result of [`form_cluster`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Formation {
    /// The id that clients need as [`Config::cluster_id`].
    pub cluster_id: ClusterId,
    /// Whether this call drew the id. Otherwise an earlier or a concurrent one did.
    pub is_new: bool,
}

/// Forms a cluster with a new id, if every replica of `config` is reachable, is empty and runs the state machine
/// with the name `state_machine`. It retries for `timeout`, and needs the operator's certificate.
///
/// If the replicas have a cluster, or if `config` has a cluster id, it only finishes an interrupted formation.
pub async fn form_cluster(
    config: &Config,
    state_machine: &str,
    timeout: Duration,
) -> Result<Formation, FormationError> {
    let config = &config.to_operator_config();
    let (caller, layout) = (create_caller(config)?, Layout::new(config, state_machine));
    let mut coordinator = Coordinator { caller, layout, drawn_ids: Vec::new() };
    let (start_time, mut previous_message) = (Instant::now(), String::new());
    loop {
        let error = match coordinator.run_attempt().await {
            Ok(cluster_id) => {
                let is_new = coordinator.drawn_ids.contains(&cluster_id);
                return Ok(Formation { cluster_id, is_new });
            }
            Err(error) => error,
        };
        let is_final = match error {
            FormationError::Refused { .. } => true,
            // The states are not read at one instant, so a concurrent formation can cause these once.
            FormationError::NotEmpty { .. } | FormationError::AlreadyAssigned { .. } => {
                error.to_string() == previous_message
            }
            _ => false,
        };
        if is_final || start_time.elapsed() >= timeout {
            return Err(error);
        }
        previous_message = error.to_string();
        tokio::time::sleep(MAX_RETRY_DELAY.mul_f64(rand::random())).await;
    }
}

/// Asks each replica of `config` for its state, with the client's certificate.
pub async fn query_formation_states(
    config: &Config,
) -> Result<BTreeMap<ReplicaId, Result<FormationState, FormationError>>, FormationError> {
    Ok(create_caller(config)?.query_states().await)
}

fn create_caller(config: &Config) -> Result<Caller<'_>, FormationError> {
    config.validate()?;
    let Config { authority_certificate, client_certificate, client_key, .. } = config;
    let credentials = Credentials::load(authority_certificate, client_certificate, client_key)?;
    Ok(Caller { config, credentials })
}

type States = BTreeMap<ReplicaId, FormationState>;

struct Coordinator<'a> {
    caller: Caller<'a>,
    layout: Layout,
    drawn_ids: Vec<ClusterId>,
}

impl Coordinator<'_> {
    /// Returns the cluster id once every replica has it.
    async fn run_attempt(&mut self) -> Result<ClusterId, FormationError> {
        let results = self.caller.query_states().await;
        let mut states: States =
            results.iter().filter_map(|(&id, result)| Some((id, *result.as_ref().ok()?))).collect();
        let reachability = results.into_values().try_for_each(|result| result.map(drop));
        let (cluster_id, reachability) = match self.find_decided_id(&states)? {
            Some(cluster_id) => (cluster_id, reachability),
            None => {
                reachability?;
                (self.decide_new_id(&mut states).await?, Ok(()))
            }
        };
        let result = reachability.and(self.commit_replicas(&states, cluster_id).await);
        result.map_err(|cause| FormationError::Incomplete { cluster_id, cause: cause.into() })?;
        Ok(cluster_id)
    }

    /// Returns the id of the existing cluster, if there is one. Fails if a replica in `states` will not join it.
    fn find_decided_id(&self, states: &States) -> Result<Option<ClusterId>, FormationError> {
        let config = self.caller.config;
        let member = states.iter().find_map(|(&replica, state)| match *state {
            Formed(cluster_id) => Some((Some(replica), cluster_id)),
            _ => None,
        });
        let configured = config.check_cluster_id().ok().map(|()| (None, config.cluster_id));
        let Some((member, cluster_id)) = configured.or(member) else { return Ok(None) };
        let is_member = |state| state == Formed(cluster_id) || state == Prepared(cluster_id);
        let member_count = states.values().filter(|&&state| is_member(state)).count();
        let can_join = is_enough_to_join(member_count, config.iter_replica_ids().count());
        let outsider = (states.iter())
            .find(|&(_, &state)| !is_member(state) && (!can_join || matches!(state, Formed(_))));
        match (outsider, member) {
            (None, _) => Ok(Some(cluster_id)),
            (Some((&other_replica, &other_state)), Some(replica)) => {
                Err(FormationError::NotEmpty { replica, cluster_id, other_replica, other_state })
            }
            (Some((&replica, &state)), None) => {
                Err(FormationError::AlreadyAssigned { cluster_id, replica, state })
            }
        }
    }

    /// Prepares a new id on all replicas, and commits it on the first.
    ///
    /// All of `states` were read before the first replica is prepared. So a concurrent attempt can replace a
    /// preparation of this one only after it has replaced that of the first replica, which prevents the commit.
    async fn decide_new_id(&mut self, states: &mut States) -> Result<ClusterId, FormationError> {
        let cluster_id = crate::random::generate_unique_number().into();
        self.drawn_ids.push(cluster_id);
        for (&replica, state) in states.iter_mut() {
            let (expected_state, layout) = (*state, self.layout.clone());
            *state = Prepared(cluster_id);
            let request = Request::Prepare { cluster_id, expected_state, layout };
            self.change_state(replica, &request, *state).await?;
        }
        let (&replica, state) = states.iter_mut().next().expect("a configuration has a replica");
        *state = Formed(cluster_id);
        self.change_state(replica, &Request::Commit(cluster_id), *state).await?;
        Ok(cluster_id)
    }

    /// A replica that is not prepared ignores the request, and joins by itself as a replacement once
    /// the others have started a view.
    async fn commit_replicas(
        &self,
        states: &States,
        cluster_id: ClusterId,
    ) -> Result<(), FormationError> {
        let (request, mut result) = (Request::Commit(cluster_id), Ok(()));
        for (&replica, _) in states.iter().filter(|&(_, &state)| state != Formed(cluster_id)) {
            result = result.and(self.change_state(replica, &request, Formed(cluster_id)).await);
        }
        result
    }

    async fn change_state(
        &self,
        replica: ReplicaId,
        request: &Request,
        expected_state: FormationState,
    ) -> Result<(), FormationError> {
        let state = self.caller.send_request(replica, request).await?;
        (state == expected_state).then_some(()).ok_or(FormationError::Timeout { replica, state })
    }
}
