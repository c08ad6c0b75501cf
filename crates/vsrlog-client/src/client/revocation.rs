//! Revokes keys, and lists the revoked ones.

use vsrlog_client_core::{CallError, Execution, Reply};
use vsrlog_executor::typed::EncodingError;
use vsrlog_format::access::{MAX_REVOKED_KEY_COUNT, Revocation, RevocationResult, RevokedKeys};
use vsrlog_format::types::{ClientRole, OpNumber};

use super::{Client, ClientError};

fn report_malformed(reply: &Reply, execution: Execution) -> ClientError {
    let message = format!("the reply of {} bytes is not one about revoked keys", reply.body.len());
    EncodingError { message, execution }.into()
}

impl Client {
    /// Revokes a key for ever, and returns the op from which it is revoked at the latest. It needs the operator's role, and is
    /// safe to repeat. `Certificate::to_revocation` creates the argument.
    ///
    /// No request that the key sends afterwards executes, and it reads nothing of a later op. Each replica closes the key's
    /// connections once it has applied that op.
    pub async fn revoke_key(&self, revocation: &Revocation) -> Result<OpNumber, ClientError> {
        let reply = self.submit(revocation.encode_request()).await?;
        match RevocationResult::decode_reply(&reply.body) {
            Some(RevocationResult::Revoked | RevocationResult::AlreadyRevoked) => {}
            Some(RevocationResult::NotPermitted) => {
                return Err(CallError::NotPermitted { required: ClientRole::Operator }.into());
            }
            Some(RevocationResult::LimitReached) => {
                return Err(ClientError::TooManyRevokedKeys { limit: MAX_REVOKED_KEY_COUNT });
            }
            None => return Err(report_malformed(&reply, Execution::Unknown)),
        }
        // A backup can reply before the primary has applied the op. Any later primary applies it before it admits a request.
        let wait_for_primary = async {
            let primary = self.find_serving_status().await?.primary;
            self.read_from(primary, RevokedKeys::encode_query(0)).await
        };
        wait_for_primary.await.map_err(ClientError::into_unknown_outcome)?;
        Ok(reply.op)
    }

    /// Returns the revoked keys, in the order of their fingerprints.
    pub async fn list_revocations(&self) -> Result<Vec<Revocation>, ClientError> {
        Ok(self.read_revoked_keys(0).await?.iter_revocations().collect())
    }

    /// Returns no key if the cluster has `known_count`.
    pub(super) async fn read_revoked_keys(
        &self,
        known_count: usize,
    ) -> Result<RevokedKeys, ClientError> {
        let reply = self.read(RevokedKeys::encode_query(known_count)).await?;
        RevokedKeys::decode_answer(&reply.body)
            .ok_or_else(|| report_malformed(&reply, Execution::NotExecuted))
    }
}
