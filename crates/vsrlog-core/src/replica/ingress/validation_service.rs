//! Connects [peer validation](super::peer_validation) to heartbeats, messages and the executor.

use super::peer_validation::PeerValidator;
use super::validation::MAX_INLINE_BYTES;
use crate::entry::Body;
use crate::executor::ExecutorCommand;
use crate::message::{Payload, ValidationQuery, ValidationResult};
use crate::replica::Replica;
use crate::replica::action::Action;
use crate::state_machine::{IdentifiedValidator, validate_requests};
use crate::types::{Checksum, ReplicaId};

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
}

impl Replica {
    /// Lists this replica and the members that it has ever heard, or nothing if none has another validator.
    pub(super) fn list_peer_validators(&self) -> Vec<PeerValidator> {
        let own_id = self.validation_service.validator_id;
        let iter_peers = || {
            self.iter_other_replicas().filter_map(move |replica| {
                let (heartbeat, heard_at) = self.peers.find_last_heartbeat(replica)?;
                let foreign_id = Some(heartbeat.validator_id).filter(|&id| id != 0 && id != own_id);
                Some(PeerValidator { replica, foreign_id, heard_at })
            })
        };
        if own_id == 0 || iter_peers().all(|peer| peer.foreign_id.is_none()) {
            return Vec::new();
        }
        let primary =
            PeerValidator { replica: self.id, foreign_id: None, heard_at: self.get_now() };
        iter_peers().chain([primary]).collect()
    }

    pub(in crate::replica) fn handle_validation_query(
        &mut self,
        query: ValidationQuery,
        requests: Body,
    ) {
        let version = query.version;
        if self.validation_service.is_command_pending {
            return;
        }
        if requests.get_bytes().len() <= MAX_INLINE_BYTES {
            let results = validate_requests(self.request_validator, &requests, version);
            return self.send_validation_result(requests.get_checksum(), results);
        }
        self.validation_service.is_command_pending = true;
        self.actions
            .push_back(Action::Execute(ExecutorCommand::ValidateForPrimary { version, requests }));
    }

    pub(in crate::replica) fn send_validation_result(
        &mut self,
        query_checksum: Checksum,
        results: Body,
    ) {
        self.validation_service.is_command_pending = false;
        let (primary, validator_id) =
            (self.consensus.get_primary(), self.validation_service.validator_id);
        if primary != self.id {
            let result = ValidationResult { query_checksum, validator_id };
            self.send_to_replica(primary, Payload::ValidationResult(result, results));
        }
    }

    pub(in crate::replica) fn handle_validation_result(
        &mut self,
        sender: ReplicaId,
        result: ValidationResult,
        body: &Body,
    ) {
        if let Some(primary) = self.consensus.find_primary_mut() {
            primary.admission.peer_validation.record_result(sender, result, body.get_bytes());
        }
    }
}
