//! Identifiers and counters. Each has the same layout in memory, on the wire and on disk.

use std::fmt;
use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

macro_rules! define_newtype {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
        #[repr(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}({self})", stringify!($name))
            }
        }
    };
}

macro_rules! define_integer {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        define_newtype!($(#[$attribute])* $name($inner));

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

macro_rules! define_counter {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        define_integer!($(#[$attribute])* $name($inner));

        impl Add<$inner> for $name {
            type Output = Self;
            fn add(self, count: $inner) -> Self {
                Self(self.0.saturating_add(count))
            }
        }

        impl Sub<$inner> for $name {
            type Output = Self;
            fn sub(self, count: $inner) -> Self {
                Self(self.0.saturating_sub(count))
            }
        }

        impl $name {
            /// Returns `self - earlier`, or 0 if `earlier` is greater.
            pub fn count_since(self, earlier: Self) -> $inner {
                self.0.saturating_sub(earlier.0)
            }
        }
    };
}

macro_rules! define_128_bit_value {
    ($(#[$attribute:meta])* $name:ident) => {
        define_newtype!($(#[$attribute])* $name([u8; 16]));

        impl From<u128> for $name {
            fn from(value: u128) -> Self {
                Self(value.to_le_bytes())
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:032x}", u128::from_le_bytes(self.0))
            }
        }
    };
}

/// The name of a state machine, padded with zeros. The
/// default is the empty name.
#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(transparent)]
pub struct StateMachineName([u8; Self::MAX_SIZE]);

impl StateMachineName {
    /// The size limit of a name in bytes.
    pub const MAX_SIZE: usize = 32;

    /// Keeps the first [`Self::MAX_SIZE`] bytes of `name`.
    pub fn new(name: &str) -> Self {
        Self(std::array::from_fn(|index| name.as_bytes().get(index).copied().unwrap_or(0)))
    }

    /// Returns whether this stands for a state machine without a name.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the name itself, unlike `to_string`, which describes it for a message.
    pub fn to_text(self) -> String {
        String::from_utf8_lossy(&self.0).trim_end_matches('\0').to_owned()
    }
}

impl Default for StateMachineName {
    fn default() -> Self {
        Self::new("")
    }
}

impl fmt::Display for StateMachineName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_empty() {
            return formatter.write_str("a state machine without a name");
        }
        write!(formatter, "the state machine {self:?}")
    }
}

impl fmt::Debug for StateMachineName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.to_text(), formatter)
    }
}

define_counter! {
    /// A view number. View 0 is the state of a new cluster and never starts.
    View(u32)
}
define_counter! {
    /// A position in the log. The first entry is op 1; op 0 is the head of an empty log.
    OpNumber(u64)
}
define_counter! {
    /// The position of a request in its session. The first request is number 1.
    RequestNumber(u64)
}
define_integer! {
    /// The version of the cluster's membership.
    Epoch(u32)
}
define_integer! {
    /// The index of a replica in the membership.
    ReplicaId(u8)
}
define_integer! {
    /// A nonzero random number that a replica samples each time its process starts.
    BootId(u64)
}
define_integer! {
    /// The op number of a session's registration.
    SessionId(u64)
}
define_integer! {
    /// A client connection, as numbered by the transport. Never reused within one boot, and
    /// below 2^56; higher ids stand for connections that a backup relays.
    ConnectionId(u64)
}
define_integer! {
    /// Tells the keys of one [`ClientIdentity`] apart. Zero stands for a client inside the replica's process.
    KeyTag(u32)
}
define_integer! {
    /// Wall-clock time in nanoseconds since the Unix epoch.
    Timestamp(u64)
}
define_integer! {
    /// Monotonic time in nanoseconds since an origin that the caller chooses.
    Instant(u64)
}
define_128_bit_value! {
    /// An XXH3-128 checksum.
    Checksum
}
define_128_bit_value! {
    /// The random identifier that a cluster gets when it is created.
    ClusterId
}

impl ClusterId {
    /// Stands for the id of a cluster that is not formed yet. No cluster has it.
    pub const UNASSIGNED: Self = Self([0; 16]);
}

define_128_bit_value! {
    /// The authenticated owner of a client connection, derived from its certificate.
    ClientIdentity
}
define_128_bit_value! {
    /// A random number that makes the retries of one session registration idempotent.
    RegistrationNonce
}

impl Checksum {
    /// Computes the checksum of `bytes`.
    pub fn compute(bytes: &[u8]) -> Self {
        twox_hash::XxHash3_128::oneshot(bytes).into()
    }

    /// Computes the checksum of the concatenation of `parts`.
    pub fn compute_joined(parts: &[&[u8]]) -> Self {
        let mut hasher = twox_hash::XxHash3_128::new();
        parts.iter().for_each(|part| hasher.write(part));
        hasher.finish_128().into()
    }

    /// Returns the low 64 bits.
    pub fn to_u64(self) -> u64 {
        u128::from_le_bytes(self.0) as u64
    }

    /// Computes a checksum of `bytes` that is valid only under `salt`.
    pub fn compute_salted(salt: u64, bytes: &[u8]) -> Self {
        twox_hash::XxHash3_128::oneshot_with_seed(salt, bytes).into()
    }
}

/// What a client's certificate permits. Each role may do whatever a lower one may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ClientRole {
    /// Reads, subscriptions and status queries.
    Reader,
    /// Requests too.
    Client,
    /// Also requests that delete data, and commands that change the cluster.
    Operator,
}

impl fmt::Display for ClientRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Reader => "reader",
            Self::Client => "client",
            Self::Operator => "operator",
        })
    }
}

impl ClientIdentity {
    /// The identity of a reader without a name.
    pub const READER: Self = Self([0xfe; 16]);
    /// The number of first bytes that every reader shares with [`Self::READER`].
    const READER_PREFIX_SIZE: usize = 6;

    /// Returns the identity of the reader with `name_hash`.
    pub fn new_reader(name_hash: u128) -> Self {
        let mut identity = Self::from(name_hash);
        identity.0[..Self::READER_PREFIX_SIZE].fill(Self::READER.0[0]);
        identity
    }

    /// Returns the identity with `name_hash`, of which the lowest bit is replaced by the role.
    pub fn new(name_hash: u128, is_operator: bool) -> Self {
        (name_hash & !1 | u128::from(is_operator)).into()
    }

    /// Returns the role of the certificate.
    pub fn get_role(self) -> ClientRole {
        match self.0[0] & 1 {
            1 => ClientRole::Operator,
            _ if self.0.starts_with(&Self::READER.0[..Self::READER_PREFIX_SIZE]) => {
                ClientRole::Reader
            }
            _ => ClientRole::Client,
        }
    }
}

impl ReplicaId {
    /// Returns the id as an index into per-replica tables.
    pub fn to_index(self) -> usize {
        usize::from(self.0)
    }
}

impl Add<Duration> for Instant {
    type Output = Self;
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Instant {
    type Output = Duration;
    /// Saturates at zero.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// The sender of a client message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientAddress {
    /// The connection on which replies are sent.
    pub connection: ConnectionId,
    /// The owner of the connection. A session accepts requests only from its own identity.
    pub identity: ClientIdentity,
}

define_integer! {
    /// A set of replicas, as a bit mask.
    ReplicaSet(u32)
}

impl ReplicaSet {
    /// Returns whether `replica`, which may be any value from a message, is in the set.
    pub fn contains(self, replica: ReplicaId) -> bool {
        self.0.checked_shr(replica.0.into()).is_some_and(|bits| bits & 1 == 1)
    }

    /// Adds `replica` to the set.
    pub fn insert(&mut self, replica: ReplicaId) {
        self.0 |= 1 << replica.0;
    }

    /// Removes `replica` from the set.
    pub fn remove(&mut self, replica: ReplicaId) {
        self.0 &= !(1 << replica.0);
    }

    /// Returns the number of replicas in the set.
    pub fn count_replicas(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Iterates over the set in ascending order.
    pub fn iter(self) -> impl Iterator<Item = ReplicaId> + Clone {
        (0..(u32::BITS - self.0.leading_zeros()) as u8)
            .map(ReplicaId)
            .filter(move |&replica| self.contains(replica))
    }
}

impl FromIterator<ReplicaId> for ReplicaSet {
    fn from_iter<I: IntoIterator<Item = ReplicaId>>(replicas: I) -> Self {
        Self(replicas.into_iter().fold(0, |mask, replica| mask | 1 << replica.0))
    }
}
