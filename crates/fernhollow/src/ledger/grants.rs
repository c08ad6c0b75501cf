//! The grants, and their rules for writes. [`super::restricted_reads`] has those for reads.
//!
//! A request of a caller without a restriction costs one lookup here, and none while the ledger has no grant.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use vsrlog::state_machine::CallerSelector;
use vsrlog::{ApplyContext, ClientIdentity, ClientRole};

use super::Ledger;
use crate::grants::{Grant, GrantChange, GrantSubject, MAX_GRANT_COUNT};
use crate::records::Transfer;
use crate::results::Refusal;
use crate::wire::Write;
use crate::wire::jobs::JobWrite;

pub(super) type GrantMap = BTreeMap<GrantSubject, Arc<Grant>>;

/// The grant of each identity that has one, and the default under `None`.
#[derive(Clone, Default)]
struct GrantIndex(HashMap<Option<ClientIdentity>, Arc<Grant>>);

impl GrantIndex {
    #[inline]
    fn find_restriction(&self, caller: ClientIdentity) -> Option<&Arc<Grant>> {
        if self.0.is_empty() || caller.get_role() == ClientRole::Operator {
            return None;
        }
        let grant = self.0.get(&Some(caller)).or_else(|| self.0.get(&None))?;
        (!grant.has_permission_everywhere(Grant::ALL)).then_some(grant)
    }
}

#[derive(Default)]
pub(super) struct GrantTable {
    grants: Arc<GrantMap>,
    index: Arc<GrantIndex>,
    /// It is `None` without a grant.
    log_readers: Option<CallerSelector>,
}

fn to_index_key(subject: &GrantSubject) -> Option<ClientIdentity> {
    subject.to_identity().map(|identity| identity.to_client_identity())
}

impl GrantTable {
    pub(super) fn new(grants: Arc<GrantMap>) -> Self {
        let entries =
            grants.iter().map(|(subject, grant)| (to_index_key(subject), Arc::clone(grant)));
        let mut table =
            Self { index: Arc::new(GrantIndex(entries.collect())), grants, log_readers: None };
        table.update_log_readers();
        table
    }

    pub(super) fn get_grants(&self) -> &Arc<GrantMap> {
        &self.grants
    }

    pub(super) fn get_log_readers(&self) -> Option<CallerSelector> {
        self.log_readers.clone()
    }

    /// Returns the grant of `caller`, unless it may do everything that its role permits.
    #[inline]
    pub(super) fn find_restriction(&self, caller: ClientIdentity) -> Option<&Arc<Grant>> {
        self.index.find_restriction(caller)
    }

    /// Executes `change`, or refuses it and changes nothing.
    pub(super) fn change_grant(
        &mut self,
        context: &ApplyContext,
        GrantChange { subject, grant }: &GrantChange,
    ) -> Result<(), Refusal> {
        let is_new = grant.is_some() && !self.grants.contains_key(subject);
        if !context.has_operator_permission() {
            return Err(Refusal::OperatorRequired);
        } else if !subject.is_valid()
            || grant.as_ref().is_some_and(|grant| !grant.is_valid())
            || is_new && self.grants.len() >= MAX_GRANT_COUNT
        {
            return Err(Refusal::InvalidGrant);
        }
        let (grants, index) = (Arc::make_mut(&mut self.grants), Arc::make_mut(&mut self.index));
        if let Some(grant) = grant.clone().map(Arc::new) {
            index.0.insert(to_index_key(subject), Arc::clone(&grant));
            grants.insert(subject.clone(), grant);
        } else {
            index.0.remove(&to_index_key(subject));
            grants.remove(subject);
        }
        self.update_log_readers();
        Ok(())
    }

    /// The log has the requests of every ledger.
    fn update_log_readers(&mut self) {
        let index = Arc::clone(&self.index);
        let may_read_log = move |caller| {
            (index.find_restriction(caller))
                .is_none_or(|grant| grant.has_permission_everywhere(Grant::READS))
        };
        self.log_readers = (!self.grants.is_empty()).then(|| CallerSelector::new(may_read_log));
    }
}

/// Returns whether `grant` permits a transfer with `ledger` and `flags`. The accounts or the hold of a successful transfer
/// have its `ledger`, unless it is a post or a void and that is zero.
#[inline]
pub(super) fn permits_transfer(grant: &Grant, ledger: u32, flags: u16) -> bool {
    let inherits_ledger =
        ledger == 0 && flags & (Transfer::POST_PENDING | Transfer::VOID_PENDING) != 0;
    (if inherits_ledger { grant.ledgers.is_empty() } else { grant.covers_ledger(ledger) })
        && (flags & Transfer::ALLOW_OVERDRAFT == 0 || grant.has_permission(Grant::OVERDRAFT))
}

impl Ledger {
    /// Refuses `write` unless the caller may submit it. Each transfer and each update of an account is checked again
    /// when it executes, because concurrent calls share a request.
    #[inline]
    pub(super) fn authorize_write(
        &self,
        context: &ApplyContext,
        write: &Write<'_>,
    ) -> Result<(), Refusal> {
        let Some(grant) = self.grants.find_restriction(context.caller) else { return Ok(()) };
        let is_permitted = match write {
            Write::CreateTransfers(_) | Write::PrefetchTransfers => {
                grant.has_permission(Grant::TRANSFERS)
            }
            Write::UpdateAccounts(_) => grant.has_permission(Grant::CONTROLS),
            Write::CreateAccounts(accounts) => {
                grant.has_permission(Grant::ACCOUNTS)
                    && accounts
                        .unpack_accounts()
                        .iter()
                        .all(|account| grant.covers_ledger(account.get().ledger))
            }
            // All ledgers share the names of jobs.
            Write::Job(_) if !grant.has_permission_everywhere(Grant::TRANSFERS) => false,
            Write::Job(JobWrite::Stage(_, part)) => (part.unpack_rows().iter())
                .all(|row| permits_transfer(grant, row.transfer.ledger, row.transfer.flags)),
            Write::Job(JobWrite::Commit(_) | JobWrite::Cancel(_)) => true,
            // An operator has no restriction.
            Write::History(_)
            | Write::SetTableLimits(_)
            | Write::ReplaceTableLimits(_)
            | Write::StoreIndexEntries(_)
            | Write::ChangeGrant(_) => return Err(Refusal::OperatorRequired),
        };
        is_permitted.then_some(()).ok_or(Refusal::NotGranted)
    }
}
