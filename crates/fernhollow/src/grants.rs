//! What the certificates of a name may do. These types are in the log, so their `postcard` encoding never changes.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use vsrlog::identity::Identity;

/// The most grants of a ledger, including the default one.
pub const MAX_GRANT_COUNT: usize = 16_384;
/// The most ledgers that one grant lists.
pub const MAX_GRANT_LEDGER_COUNT: usize = 64;

/// The certificates to which a grant applies. As text it is `default`, `client:NAME` or `reader:NAME`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum GrantSubject {
    /// Every client and reader without a grant of its own.
    Default,
    /// The client certificates with this name.
    Client(String),
    /// The reader certificates with this name.
    Reader(String),
}

impl GrantSubject {
    /// Returns `None` for the default.
    pub(crate) fn to_identity(&self) -> Option<Identity> {
        match self {
            Self::Default => None,
            Self::Client(name) => Some(Identity::Client(name.clone())),
            Self::Reader(name) => Some(Identity::Reader(name.clone())),
        }
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.to_identity().is_none_or(|identity| identity.is_valid())
    }
}

impl fmt::Display for GrantSubject {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Default => formatter.write_str("default"),
            Self::Client(name) => write!(formatter, "client:{name}"),
            Self::Reader(name) => write!(formatter, "reader:{name}"),
        }
    }
}

/// The text is not that of a [`GrantSubject`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the subject is {0:?}, expected default, client:NAME or reader:NAME with the name of a certificate; operators have no grants"
)]
pub struct ParseSubjectError(String);

impl FromStr for GrantSubject {
    type Err = ParseSubjectError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let subject = match text.split_once(':') {
            Some(("client", name)) => Some(Self::Client(name.to_owned())),
            Some(("reader", name)) => Some(Self::Reader(name.to_owned())),
            _ => (text == "default").then_some(Self::Default),
        };
        subject.filter(Self::is_valid).ok_or_else(|| ParseSubjectError(text.to_owned()))
    }
}

/// The calls that a [`GrantSubject`] may make, and the ledgers in which it may make them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// A combination of the constants of this type.
    pub permissions: u32,
    /// Up to [`MAX_GRANT_LEDGER_COUNT`] ledgers. The empty set stands for all ledgers.
    pub ledgers: BTreeSet<u32>,
}

impl Grant {
    /// Lookups, statements and exports.
    pub const READS: u32 = 1;
    /// Transfers and holds.
    pub const TRANSFERS: u32 = 1 << 1;
    /// The creation of accounts. One without a limit can pay any amount.
    pub const ACCOUNTS: u32 = 1 << 2;
    /// Changes of the controls of accounts, such as freezing and unfreezing.
    pub const CONTROLS: u32 = 1 << 3;
    /// [`Transfer::ALLOW_OVERDRAFT`](crate::Transfer::ALLOW_OVERDRAFT), and raising an overdraft limit. The account must still consent.
    pub const OVERDRAFT: u32 = 1 << 4;
    /// Every permission.
    pub const ALL: u32 = (Self::OVERDRAFT << 1) - 1;

    /// The name of each permission.
    pub const PERMISSION_NAMES: [(u32, &str); 5] = [
        (Self::READS, "reads"),
        (Self::TRANSFERS, "transfers"),
        (Self::ACCOUNTS, "accounts"),
        (Self::CONTROLS, "controls"),
        (Self::OVERDRAFT, "overdraft"),
    ];

    /// Creates a grant of `permissions` in `ledgers`, or in all ledgers if there is none.
    pub fn new(permissions: u32, ledgers: impl IntoIterator<Item = u32>) -> Self {
        Self { permissions, ledgers: ledgers.into_iter().collect() }
    }

    /// Returns whether it has all of `permissions`.
    pub fn has_permission(&self, permissions: u32) -> bool {
        self.permissions & permissions == permissions
    }

    /// Returns whether its permissions apply to `ledger`.
    pub fn covers_ledger(&self, ledger: u32) -> bool {
        self.ledgers.is_empty() || self.ledgers.contains(&ledger)
    }

    /// Returns whether it has all of `permissions` in every ledger.
    pub fn has_permission_everywhere(&self, permissions: u32) -> bool {
        self.ledgers.is_empty() && self.has_permission(permissions)
    }

    /// Returns the names of its permissions.
    pub fn list_permission_names(&self) -> Vec<&'static str> {
        let names = Self::PERMISSION_NAMES.into_iter();
        names.filter(|&(flag, _)| self.has_permission(flag)).map(|(_, name)| name).collect()
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.permissions & !Self::ALL == 0 && self.ledgers.len() <= MAX_GRANT_LEDGER_COUNT
    }
}

/// Sets the grant of `subject`, or removes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantChange {
    /// Whose grant changes.
    pub subject: GrantSubject,
    /// The new grant, or `None` for a removal.
    pub grant: Option<Grant>,
}
