//! Loads the cache lines of consecutive small batches together.
//!
//! By itself, a single transfer waits for four misses in turn: its request, the tags of its accounts,
//! their rows, and their totals. `journal/account-pages.md` has the figures.

use super::Ledger;
use crate::table::{CACHE_LINE_BYTES, prefetch};
use crate::wire::Write;

/// A larger request has enough lookups of its own to overlap.
const MAX_REQUEST_BYTES: usize = 512;

impl Ledger {
    pub(super) fn prefetch_small_batches(&self, requests: &[&[u8]]) {
        let requests = requests.iter().filter(|request| request.len() <= MAX_REQUEST_BYTES);
        for request in requests.clone() {
            request
                .iter()
                .step_by(CACHE_LINE_BYTES)
                .chain(request.last())
                .for_each(|byte| prefetch(byte));
        }
        let mut account_ids = Vec::with_capacity(4 * requests.clone().count());
        for request in requests {
            let Ok(Write::CreateTransfers(transfers)) = Write::decode(request) else { continue };
            account_ids.extend(transfers.iter_account_ids(0..transfers.count_account_ids()));
            for id in transfers.iter_ids() {
                self.history.prefetch_buckets(id, self.hasher.hash_id(id));
            }
        }
        let mut rows = Vec::with_capacity(account_ids.len());
        let directory = self.accounts.get_directory();
        directory
            .find_accounts(&account_ids, |account| rows.extend(account.map(|it| it.get_row())));
        rows.iter().for_each(|&row| self.totals.prefetch_totals(row));
    }
}
