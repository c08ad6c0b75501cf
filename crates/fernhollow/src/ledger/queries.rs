//! The reads of `docs/ledger.md`. They run on the apply thread, so they too must be short.

use vsrlog::OpNumber;
use zerocopy::{IntoBytes, Unalign};

use super::Ledger;
use super::accounts::StoredAccount;
use super::history::get_id_slice;
use super::totals::Totals;
use crate::records::{AccountState, Summary, TransferState, TransferStateRecord, get_id_time_ms};
use crate::results::TransferResult;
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

    pub(super) fn lookup_accounts(&self, ids: &[Unalign<u128>]) -> Vec<u8> {
        let mut reply = begin_reply::<AccountState>(self.get_time(), ids.len());
        let ids: Vec<_> = ids.iter().map(Unalign::get).collect();
        let mut accounts = Vec::with_capacity(ids.len());
        self.accounts
            .get_directory()
            .find_accounts(&ids, |account| accounts.push(account.copied()));
        accounts.iter().flatten().for_each(|account| self.totals.prefetch_totals(account.row));
        for account in accounts {
            let state = account.map(|StoredAccount { fields, row }| {
                let Totals { debits, credits } = self.totals.get_totals(row);
                AccountState { account: fields.to_account(), debits, credits }
            });
            reply.extend_from_slice(state.unwrap_or_default().as_bytes());
        }
        reply
    }

    pub(super) fn lookup_transfers(&self, ids: &[Unalign<u128>]) -> Vec<u8> {
        let mut reply = begin_reply::<TransferStateRecord>(self.get_time(), ids.len());
        for id in ids {
            reply.extend_from_slice(self.lookup_transfer(id.get()).to_record().as_bytes());
        }
        reply
    }

    fn lookup_transfer(&self, id: u128) -> TransferState {
        if get_id_time_ms(id) < self.get_time().window_start_ms {
            return TransferState::BelowWindow;
        }
        let records = self.history.get_slice_records(get_id_slice(id));
        let Some(record) = records.find_record(id, self.hasher.hash_id(id)) else {
            return TransferState::NotFound;
        };
        TransferState::Found {
            op: OpNumber(record.op),
            item_index: record.item_index.into(),
            result: TransferResult::from_code(record.result).expect("a record holds a result code"),
        }
    }
}
