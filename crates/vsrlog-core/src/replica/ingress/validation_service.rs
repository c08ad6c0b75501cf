//! Connects [peer validation](super::peer_validation) to heartbeats, messages and the executor.

use vsrlog_executor::executor::ExecutorCommand;
use vsrlog_executor::state_machine::{IdentifiedValidator, RequestValidator, validate_requests};
use vsrlog_format::entry::Body;
use vsrlog_format::message::{Payload, ValidationQuery, ValidationResult};
use vsrlog_format::types::Checksum;

use super::peer_validation::PeerValidator;
use super::validation::MAX_INLINE_BYTES;
use crate::replica::action::{Action, Actions};
use crate::replica::context::StepContext;

#[derive(Clone, Debug)]
pub(in crate::replica) struct ValidationService {
    validator_id: u64,
    /// Whether the executor has a query. Further ones are dropped, and the primary repeats them.
    is_command_pending: bool,
}

impl ValidationService {
    pub(in crate::replica) fn new(validator: Option<IdentifiedValidator>) -> Self {
        let validator_id = validator.map_or(0, |validator| validator.id.get());
        Self { validator_id, is_command_pending: false }
    }

    /// Lists this replica and the members that it has ever heard, or nothing if none has another validator.
    pub(super) fn list_peer_validators(&self, context: &StepContext) -> Vec<PeerValidator> {
        let own_id = self.validator_id;
        let iter_peers = || {
            context.iter_other_replicas().filter_map(move |replica| {
                let (heartbeat, heard_at) = context.peers.find_last_heartbeat(replica)?;
                let foreign_id = Some(heartbeat.validator_id).filter(|&id| id != 0 && id != own_id);
                Some(PeerValidator { replica, foreign_id, heard_at })
            })
        };
        if own_id == 0 || iter_peers().all(|peer| peer.foreign_id.is_none()) {
            return Vec::new();
        }
        let primary =
            PeerValidator { replica: context.id, foreign_id: None, heard_at: context.get_now() };
        iter_peers().chain([primary]).collect()
    }

    pub(in crate::replica) fn handle_validation_query(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        validator: Option<RequestValidator>,
        query: ValidationQuery,
        requests: Body,
    ) {
        let version = query.version;
        if self.is_command_pending {
            return;
        }
        if requests.get_bytes().len() <= MAX_INLINE_BYTES {
            let results = validate_requests(validator, &requests, version);
            return self.send_validation_result(context, actions, requests.get_checksum(), results);
        }
        self.is_command_pending = true;
        actions
            .push_back(Action::Execute(ExecutorCommand::ValidateForPrimary { version, requests }));
    }

    pub(in crate::replica) fn send_validation_result(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        query_checksum: Checksum,
        results: Body,
    ) {
        self.is_command_pending = false;
        let (primary, validator_id) = (context.consensus.get_primary(), self.validator_id);
        if primary != context.id {
            let result = ValidationResult { query_checksum, validator_id };
            context.send_to_replica(actions, primary, Payload::ValidationResult(result, results));
        }
    }
}
