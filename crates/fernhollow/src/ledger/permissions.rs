//! Who may take an account beyond its limit.

use vsrlog::ApplyContext;

use crate::formats::{SEVENTH_FORMAT, THIRD_VERSION};
use crate::records::{Account, AccountControls};

/// Returns the version of the ledger's rules for the entry of `context`.
///
/// Every binary that writes the seventh format has the third version, so a member that is down does not delay it.
pub(super) fn get_rule_version(context: &ApplyContext) -> u32 {
    if context.format >= SEVENTH_FORMAT {
        context.version.max(THIRD_VERSION)
    } else {
        context.version
    }
}

/// What the caller of a request may do beyond an ordinary client.
#[derive(Clone, Copy, Default)]
pub(super) struct Permissions {
    /// Whether it may exceed or raise the limit of any account, and let other clients do so.
    pub(super) may_override_limits: bool,
}

impl Permissions {
    /// Before the third version, every client could override limits.
    pub(super) fn from_context(context: &ApplyContext) -> Self {
        let is_unrestricted = get_rule_version(context) < THIRD_VERSION;
        Self { may_override_limits: is_unrestricted || context.has_operator_permission() }
    }

    /// Returns whether the caller may exceed or raise the limit of the account with `account_flags` and `controls`.
    pub(super) fn permits_overdraft(self, account_flags: u16, controls: AccountControls) -> bool {
        self.may_override_limits
            || account_flags & Account::ACCEPTS_OVERDRAFT != 0
            || controls.flags & AccountControls::OVERDRAFT_GRANTED != 0
    }
}
