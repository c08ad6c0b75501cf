//! What the certificates of the connected clients say beyond their identities.

use std::collections::BTreeMap;

use vsrlog_format::access::{CallerName, KeyTag, Revocation};
use vsrlog_format::types::ConnectionId;

use crate::replica::Replica;

#[derive(Clone, Debug, Default)]
pub(super) struct ClientCertificates(BTreeMap<ConnectionId, (CallerName, KeyTag)>);

impl ClientCertificates {
    pub(super) fn get_name(&self, connection: ConnectionId) -> CallerName {
        self.0.get(&connection).map_or(CallerName::UNKNOWN, |(name, _)| *name)
    }

    pub(super) fn get_key_tag(&self, connection: ConnectionId) -> KeyTag {
        self.0.get(&connection).map_or(KeyTag(0), |(_, key_tag)| *key_tag)
    }
}

impl Replica {
    /// Records the name and the key in the certificate of `connection`. Call it before the connection's first message.
    pub fn identify_client(&mut self, connection: ConnectionId, name: CallerName, key_tag: KeyTag) {
        self.client_certificates.0.insert(connection, (name, key_tag));
    }

    /// Undoes [`Self::identify_client`], after the connection's last message.
    pub fn forget_client(&mut self, connection: ConnectionId) {
        self.client_certificates.0.remove(&connection);
    }

    /// As the primary, admits no more submissions with these keys, which a lagging entry point may still forward.
    pub fn revoke_keys(&mut self, revocations: &[Revocation]) {
        let keys =
            revocations.iter().map(|it| (it.owner, KeyTag::from_fingerprint(&it.fingerprint)));
        self.state.revoked_keys.extend(keys);
    }
}
