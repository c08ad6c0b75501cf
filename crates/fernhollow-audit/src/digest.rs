//! A digest of a sequence of transfers, by which a consumer is compared with the replay.

use fernhollow::{Amounts, ExportedTransfer, Transfer};

use crate::payments::is_release;
use crate::workload::mix_bits;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Digest {
    pub(crate) transfer_count: u64,
    hash: u64,
}

impl Digest {
    /// Adds a transfer of a subscription's request.
    pub(crate) fn add_submitted(&mut self, id: u128, amount: u64) {
        self.transfer_count += 1;
        self.add_words(&[id as u64, (id >> 64) as u64, amount]);
    }

    /// Adds a row of an export. One without a result matches no replay.
    pub(crate) fn add_exported(&mut self, row: &ExportedTransfer) {
        let ExportedTransfer { transfer, item_index, result, amounts, .. } = *row;
        let (code, Amounts { posted, held, released }) =
            (result.map_or(u8::MAX, |result| result as u8), amounts);
        self.transfer_count += 1;
        self.add_words(&[hash_transfer(&transfer), u64::from(item_index) << 8 | u64::from(code)]);
        self.add_words(&[
            transfer.debit_account_id as u64,
            transfer.credit_account_id as u64,
            posted,
            held,
            released,
        ]);
    }

    /// Adds the transfers of one op, which have `digest`.
    pub(crate) fn add_request(&mut self, op: u64, timestamp_ns: u64, digest: Self) {
        self.transfer_count += digest.transfer_count;
        self.add_words(&[op, timestamp_ns, digest.hash]);
    }

    fn add_words(&mut self, words: &[u64]) {
        self.hash =
            words.iter().fold(self.hash, |hash, word| mix_bits(hash ^ word).wrapping_add(1));
    }
}

/// Hashes every field of `transfer`, except those that a post or a void can inherit from its hold.
pub(crate) fn hash_transfer(transfer: &Transfer) -> u64 {
    let (mut digest, mut transfer) = (Digest::default(), *transfer);
    if is_release(&transfer) {
        (transfer.debit_account_id, transfer.credit_account_id, transfer.ledger) = (0, 0, 0);
    }
    let Transfer { id, debit_account_id, credit_account_id, pending_id, reference, .. } = transfer;
    for value in [id, debit_account_id, credit_account_id, pending_id, reference] {
        digest.add_words(&[value as u64, (value >> 64) as u64]);
    }
    let Transfer { amount, ledger, code, flags, user_data, timeout_s, value_date, .. } = transfer;
    digest.add_words(&[amount, u64::from(ledger) << 32 | u64::from(code) << 16 | u64::from(flags)]);
    digest.add_words(&[user_data, u64::from(timeout_s) << 32 | u64::from(value_date)]);
    digest.hash
}
