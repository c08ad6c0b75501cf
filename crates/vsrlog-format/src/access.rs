//! The names and keys of callers, and the replicated list of revoked keys.
//!
//! A revocation is an ordinary request with a reserved prefix, which the executor applies instead of the state
//! machine. `journal/grants-and-revocation.md` has the reasons.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::types::ClientIdentity;
pub use crate::types::KeyTag;

/// The most bytes in a [`CallerName`].
pub const MAX_NAME_SIZE: usize = 63;
/// The most keys that a cluster can revoke. A rotation of the authority ends any number.
pub const MAX_REVOKED_KEY_COUNT: usize = 32_768;

const REVOCATION_PREFIX: &[u8] = b"\xffvsrlog revoke key\xff";
const QUERY_PREFIX: &[u8] = b"\xffvsrlog revoked keys\xff";

/// The SHA-256 hash of a certificate's `SubjectPublicKeyInfo`.
pub type KeyFingerprint = [u8; 32];

impl KeyTag {
    /// Returns the tag of the key with `fingerprint`, which is not zero.
    pub fn from_fingerprint(fingerprint: &KeyFingerprint) -> Self {
        Self(u32::from_le_bytes(*fingerprint.first_chunk().expect("it has 32 bytes")).max(1))
    }
}

/// The name in a certificate, without its role. That of a node is `node.ID`. It is empty if it is unknown.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallerName {
    bytes: [u8; MAX_NAME_SIZE],
    size: u8,
}

impl CallerName {
    /// The empty name.
    pub const UNKNOWN: Self = Self { bytes: [0; _], size: 0 };

    /// Returns `None` unless `name` has at most [`MAX_NAME_SIZE`] printable ASCII characters.
    pub fn from_bytes(name: &[u8]) -> Option<Self> {
        let mut bytes = [0; _];
        bytes.get_mut(..name.len())?.copy_from_slice(name);
        name.iter().all(u8::is_ascii_graphic).then_some(Self { bytes, size: name.len() as u8 })
    }

    /// Returns the name as text.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.bytes[..self.size.into()]).expect("a name is ASCII")
    }

    /// Returns whether the name is unknown.
    pub fn is_empty(&self) -> bool {
        self.size == 0
    }
}

impl Default for CallerName {
    fn default() -> Self {
        Self::UNKNOWN
    }
}

impl fmt::Debug for CallerName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), formatter)
    }
}

impl fmt::Display for CallerName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl Serialize for CallerName {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl<'de> Deserialize<'de> for CallerName {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_bytes(String::deserialize(deserializer)?.as_bytes()).ok_or_else(|| {
            serde::de::Error::custom("expected a name of at most 63 printable ASCII characters")
        })
    }
}

/// Returns `ROLE:NAME`. The names of nodes and replicas include their role, and an unknown name is `#` and `identity`.
pub fn format_caller(identity: ClientIdentity, name: CallerName) -> String {
    match name.as_str().split_once('.') {
        Some((role, id)) => format!("{role}:{id}"),
        None if name.is_empty() => format!("{}:#{identity}", identity.get_role()),
        None => format!("{}:{name}", identity.get_role()),
    }
}

/// Returns `fingerprint` in hexadecimal.
pub fn format_fingerprint(fingerprint: &KeyFingerprint) -> String {
    fingerprint.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// A key that no replica accepts any more, and the owner of its certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The key.
    pub fingerprint: KeyFingerprint,
    /// The identity that its certificate has.
    pub owner: ClientIdentity,
    /// The name in its certificate. That of a replica is `replica.ID`.
    pub owner_name: CallerName,
}

impl Revocation {
    /// Returns the body of the request that revokes the key.
    pub fn encode_request(&self) -> Vec<u8> {
        postcard::to_extend(self, REVOCATION_PREFIX.to_vec()).expect("a vector has no size limit")
    }

    /// Returns the revocation in `request`, if that is a result of [`Self::encode_request`].
    #[inline]
    pub fn decode_request(request: &[u8]) -> Option<Self> {
        postcard::from_bytes(request.strip_prefix(REVOCATION_PREFIX)?).ok()
    }
}

/// What an operator has done to the cluster, and not through the state machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum OperatorAction<'a> {
    /// It has revoked a key.
    RevokeKey(&'a Revocation),
    /// The primary has accepted the command with this description, such as a change of the membership.
    RunCommand(&'a str),
}

/// The body of an `OperatorCommand` entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandRecord {
    /// The operator.
    pub caller: ClientIdentity,
    /// The name in its certificate.
    pub caller_name: CallerName,
    /// The result of [`OperatorCommand::describe_change`](crate::operator::OperatorCommand::describe_change).
    pub description: String,
}

impl CommandRecord {
    /// Returns the body of the entry.
    pub fn encode_body(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector has no size limit")
    }

    pub(crate) fn decode_body(body: &[u8]) -> Option<Self> {
        postcard::from_bytes(body).ok()
    }
}

/// The only byte of the reply to a [`Revocation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum RevocationResult {
    /// This request has revoked the key.
    Revoked,
    /// An earlier request has.
    AlreadyRevoked,
    /// The caller is no operator.
    NotPermitted,
    /// [`MAX_REVOKED_KEY_COUNT`] keys are revoked.
    LimitReached,
}

impl RevocationResult {
    /// Decodes the body of a reply.
    pub fn decode_reply(reply: &[u8]) -> Option<Self> {
        [Self::Revoked, Self::AlreadyRevoked, Self::NotPermitted, Self::LimitReached]
            .into_iter()
            .find(|&result| reply == [result as u8])
    }
}

/// The revoked keys of a cluster. None is ever removed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevokedKeys(BTreeMap<KeyFingerprint, (ClientIdentity, CallerName)>);

impl RevokedKeys {
    /// Returns whether no key is revoked.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds the key of `revocation`.
    pub fn insert_key(&mut self, revocation: &Revocation) -> RevocationResult {
        if self.0.contains_key(&revocation.fingerprint) {
            RevocationResult::AlreadyRevoked
        } else if self.0.len() >= MAX_REVOKED_KEY_COUNT {
            RevocationResult::LimitReached
        } else {
            self.0.insert(revocation.fingerprint, (revocation.owner, revocation.owner_name));
            RevocationResult::Revoked
        }
    }

    /// Yields the revocations in the order of their fingerprints.
    pub fn iter_revocations(&self) -> impl Iterator<Item = Revocation> {
        (self.0.iter()).map(|(&fingerprint, &(owner, owner_name))| Revocation {
            fingerprint,
            owner,
            owner_name,
        })
    }

    /// Returns the number of keys.
    pub fn count_keys(&self) -> usize {
        self.0.len()
    }

    /// Returns the query for the revoked keys of a cluster. Its answer is empty if there are `known_count`.
    pub fn encode_query(known_count: usize) -> Vec<u8> {
        [QUERY_PREFIX, &(known_count as u64).to_le_bytes()].concat()
    }

    /// Returns the answer to `query`, if that is a result of [`Self::encode_query`].
    pub fn answer_query(&self, query: &[u8]) -> Option<Vec<u8>> {
        let known_count = u64::from_le_bytes(query.strip_prefix(QUERY_PREFIX)?.try_into().ok()?);
        Some(if known_count == self.0.len() as u64 {
            Self::default().encode_answer()
        } else {
            self.encode_answer()
        })
    }

    /// Returns the answer that lists these keys.
    pub fn encode_answer(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector has no size limit")
    }

    /// Decodes what [`Self::encode_answer`] returns.
    pub fn decode_answer(answer: &[u8]) -> Option<Self> {
        postcard::from_bytes(answer).ok()
    }
}
