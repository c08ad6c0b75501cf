//! The audit log: who has changed accounts, controls, grants and settings.
//!
//! The history stores an [`AuditAction`] with `postcard`, so its variants are only ever appended.
//!
//! `fernhollow audit` prints these actions:
//!
//! | `action` | Further fields |
//! |---|---|
//! | `create_account` | `account_id`, `ledger`, `code`, `flags`, `user_data` |
//! | `update_account` | `account_id`, `ledger`, and the new `overdraft_limit`, `version` and `flags` |
//! | `set_grant`, `remove_grant` | `subject`, and for a new grant its `permissions` and `ledgers`, of which none stands for all |
//! | `revoke_key` | `owner`, and the SHA-256 `fingerprint` of the public key |
//! | `run_command` | The `description` of a change of the membership, a handover or a reset of log time |
//! | `set_limits` | `max_hold_count`, `max_reference_count`, `reference_age_s` |
//! | `start_import`, `cancel_import` | `job_id`, and for a start its `row_count` |
//! | `delete_history` | `before_op` |
//! | `import_log`, `index_history` | For an import, its `first_op` and `last_op` |

use serde::ser::SerializeMap;
use serde::{Deserialize, Serialize, Serializer};
use vsrlog::OpNumber;

use crate::grants::GrantChange;
use crate::records::{Account, AccountControls, TableLimits};

/// The caller of the ops by which the ledger releases expired holds.
pub const LEDGER_CALLER: &str = "ledger";

/// A change other than a transfer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub enum AuditAction {
    /// The account was created.
    CreateAccount(Account),
    /// The account got these controls.
    UpdateAccount(Account, AccountControls),
    /// A grant was set or removed.
    ChangeGrant(GrantChange),
    /// A key was revoked.
    RevokeKey {
        /// The role and the name in its certificate, in the form of [`AuditEvent::caller`].
        owner: String,
        /// The SHA-256 hash of the public key.
        fingerprint: [u8; 32],
    },
    /// The limits of holds and references were set.
    SetLimits(TableLimits),
    /// The history was deleted.
    DeleteHistory {
        /// The first op that is kept.
        before_op: u64,
    },
    /// Transfers of release 0.1.0 were copied from the log.
    ImportLog {
        /// The first of their ops.
        first_op: u64,
        /// The last of them.
        last_op: u64,
    },
    /// A part of the index of statements was stored.
    IndexHistory,
    /// A run of an import job was started.
    StartImport {
        /// The hash of the job's name.
        job_id: u128,
        /// The rows of its file.
        row_count: u64,
    },
    /// The cancellation of a job or of an upload was requested.
    CancelImport {
        /// The hash of the job's name, or the id of the upload.
        job_id: u128,
    },
    /// The primary has accepted a command that changes the cluster.
    RunCommand {
        /// What the command does, in words.
        description: String,
    },
}

impl AuditAction {
    /// Returns the name that `fernhollow audit` prints.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::CreateAccount(_) => "create_account",
            Self::UpdateAccount(..) => "update_account",
            Self::ChangeGrant(GrantChange { grant: Some(_), .. }) => "set_grant",
            Self::ChangeGrant(GrantChange { grant: None, .. }) => "remove_grant",
            Self::RevokeKey { .. } => "revoke_key",
            Self::SetLimits(_) => "set_limits",
            Self::DeleteHistory { .. } => "delete_history",
            Self::ImportLog { .. } => "import_log",
            Self::IndexHistory => "index_history",
            Self::StartImport { .. } => "start_import",
            Self::CancelImport { .. } => "cancel_import",
            Self::RunCommand { .. } => "run_command",
        }
    }

    /// Returns the account that it concerns.
    pub fn find_account(&self) -> Option<Account> {
        match self {
            Self::CreateAccount(account) | Self::UpdateAccount(account, _) => Some(*account),
            _ => None,
        }
    }

    /// Returns its arguments by name. Lists are separated by commas, and the empty list of ledgers stands for all.
    pub fn list_details(&self) -> Vec<(&'static str, String)> {
        macro_rules! list_fields {
            ($($name:ident),*) => { vec![$((stringify!($name), $name.to_string())),*] };
        }
        match self {
            &Self::CreateAccount(Account { id: account_id, ledger, code, flags, user_data }) => {
                list_fields!(account_id, ledger, code, flags, user_data)
            }
            &Self::UpdateAccount(Account { id: account_id, ledger, .. }, controls) => {
                let AccountControls { overdraft_limit, version, flags } = controls;
                list_fields!(account_id, ledger, overdraft_limit, version, flags)
            }
            Self::ChangeGrant(GrantChange { subject, grant: None }) => list_fields!(subject),
            Self::ChangeGrant(GrantChange { subject, grant: Some(grant) }) => {
                let permissions = grant.list_permission_names().join(",");
                let ledgers = Vec::from_iter(grant.ledgers.iter().map(u32::to_string)).join(",");
                list_fields!(subject, permissions, ledgers)
            }
            Self::RevokeKey { owner, fingerprint } => {
                let fingerprint = vsrlog::identity::format_fingerprint(fingerprint);
                list_fields!(owner, fingerprint)
            }
            Self::SetLimits(TableLimits {
                max_hold_count,
                max_reference_count,
                reference_age_s,
            }) => {
                list_fields!(max_hold_count, max_reference_count, reference_age_s)
            }
            Self::DeleteHistory { before_op } => list_fields!(before_op),
            Self::ImportLog { first_op, last_op } => list_fields!(first_op, last_op),
            Self::IndexHistory => Vec::new(),
            Self::StartImport { job_id, row_count } => list_fields!(job_id, row_count),
            Self::CancelImport { job_id } => list_fields!(job_id),
            Self::RunCommand { description } => list_fields!(description),
        }
    }
}

/// An action and its author. It serializes as one flat object, in which every value but `op` is a string.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct AuditEvent {
    /// The op of the action. An op can have several.
    pub op: OpNumber,
    /// The log timestamp of that op, in Unix nanoseconds.
    pub timestamp_ns: u64,
    /// The role and the name of the certificate, as `client:NAME` or `operator:NAME`.
    pub caller: String,
    /// What it did.
    pub action: AuditAction,
}

impl Serialize for AuditEvent {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let details = self.action.list_details();
        let mut object = serializer.serialize_map(Some(4 + details.len()))?;
        object.serialize_entry("op", &self.op.0)?;
        object.serialize_entry("timestamp_ns", &self.timestamp_ns.to_string())?;
        object.serialize_entry("caller", &self.caller)?;
        object.serialize_entry("action", self.action.get_name())?;
        details.iter().try_for_each(|(name, value)| object.serialize_entry(name, value))?;
        object.end()
    }
}

/// Selects events. The default selects all that are retained.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditQuery {
    /// The first op. With `None` it is the first retained one, and otherwise a deleted op is an error.
    pub first_op: Option<OpNumber>,
    /// The last op.
    pub last_op: Option<OpNumber>,
    /// Only the events of this account.
    pub account_id: Option<u128>,
    /// Only those with this [`AuditEvent::caller`].
    pub caller: Option<String>,
    /// Only those with this timestamp or a later one.
    pub start_timestamp_ns: Option<u64>,
    /// Only those before this timestamp.
    pub end_timestamp_ns: Option<u64>,
}

impl AuditQuery {
    /// Returns whether the period includes `timestamp_ns`.
    pub fn includes_time(&self, timestamp_ns: u64) -> bool {
        self.start_timestamp_ns.is_none_or(|start_ns| timestamp_ns >= start_ns)
            && self.end_timestamp_ns.is_none_or(|end_ns| timestamp_ns < end_ns)
    }
}

/// The result of [`LedgerClient::list_events`](crate::LedgerClient::list_events).
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct AuditPage {
    /// The events of whole ops, in the order of the log. It is empty only if no further event matches so far.
    pub events: Vec<AuditEvent>,
    /// The [`AuditQuery::first_op`] of the next page.
    pub next_op: OpNumber,
}
