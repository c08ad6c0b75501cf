//! The reads of the current state. They run on the apply thread, so they too must be short.

use zerocopy::{IntoBytes, Unalign};

use super::Ledger;
use super::accounts::AccountRow;
use super::totals::Totals;
use crate::records::{AccountState, Summary};
use crate::wire::begin_reply;

impl Ledger {
    /// Returns the counters and the balance digest, in constant time.
    pub fn get_summary(&self) -> Summary {
        Summary {
            total_debits: self.counters.total_amount,
            total_credits: self.counters.total_amount,
            account_count: self.accounts.count_accounts() as u64,
            batch_count: self.counters.batch_count,
            transfer_count: self.counters.transfer_count,
            ok_transfer_count: self.counters.ok_transfer_count,
            remembered_id_count: self.history.get_window().record_count,
            balance_digest: self.counters.balance_digest,
        }
    }

    pub(super) fn encode_summary(&self) -> Vec<u8> {
        let mut reply = begin_reply::<Summary>(self.get_time(), 1);
        reply.extend_from_slice(self.get_summary().as_bytes());
        reply
    }

    /// Its answer depends on this replica's memory.
    pub(super) fn find_stored_ids(&self, ids: &[Unalign<u128>]) -> Vec<u8> {
        let stored_ids = self.history.list_stored_ids(ids.iter().map(Unalign::get), &self.hasher);
        let mut reply = begin_reply::<u8>(self.get_time(), ids.len());
        reply.extend(ids.iter().map(|id| u8::from(stored_ids.binary_search(&id.get()).is_ok())));
        reply
    }

    pub(super) fn lookup_accounts(&self, ids: &[Unalign<u128>]) -> Vec<u8> {
        let mut reply = begin_reply::<AccountState>(self.get_time(), ids.len());
        for account in self.find_account_states(ids.iter().map(Unalign::get)) {
            reply.extend_from_slice(account.map(|(_, state)| state).unwrap_or_default().as_bytes());
        }
        reply
    }

    /// Yields the row and the state of each of `ids`.
    pub(super) fn find_account_states(
        &self,
        ids: impl Iterator<Item = u128>,
    ) -> impl Iterator<Item = Option<(AccountRow, AccountState)>> {
        let ids: Vec<_> = ids.collect();
        let (mut rows, fields) = (Vec::with_capacity(ids.len()), self.accounts.get_fields());
        let directory = self.accounts.get_directory();
        directory.find_accounts(&ids, |account| rows.push(account.map(|it| it.get_row())));
        for &row in rows.iter().flatten() {
            self.totals.prefetch_totals(row);
            fields.prefetch_fields(row);
        }
        rows.into_iter().map(|row| {
            row.map(|row| {
                let Totals { debits, credits } = self.totals.get_totals(row);
                (
                    row,
                    AccountState { account: fields.get_fields(row).to_account(), debits, credits },
                )
            })
        })
    }
}
