//! A digest of the transfers of one op, by which a consumer is compared with the replay.
//!
//! An export has no result for an id that has left the window, and may then include its repetitions.
//! The digest therefore has one part per id time, and the parts below the window are not compared.

use fernhollow::{Transfer, TransferResult};

use crate::workload::{get_id_time_ms, mix_bits};

/// The id budget must hold this much of the load. Under half of that age, no id can be forgotten.
pub(crate) const MIN_ID_WINDOW_S: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Part {
    id_time_ms: u64,
    transfer_count: u32,
    hash: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Digest {
    parts: Vec<Part>,
    /// Above the id times of the transfers without a result.
    window_start_ms: u64,
}

impl Digest {
    /// Adds a transfer of a subscription's request.
    pub(crate) fn add_submitted(&mut self, id: u128, amount: u64) {
        self.add_words(id, &[amount]);
    }

    pub(crate) fn add_exported(
        &mut self,
        transfer: &Transfer,
        item_index: u32,
        result: TransferResult,
    ) {
        let [debit, credit] = [transfer.debit_account_id, transfer.credit_account_id];
        let words = [
            transfer.amount,
            debit as u64,
            (debit >> 64) as u64,
            credit as u64,
            (credit >> 64) as u64,
            u64::from(transfer.ledger) << 32
                | u64::from(transfer.code) << 16
                | u64::from(transfer.flags),
            u64::from(item_index) << 8 | result as u64,
        ];
        self.add_words(transfer.id, &words);
    }

    /// Adds a transfer that was exported without a result at `now_ms`. If its id is too recent for
    /// that, the digest will match none.
    pub(crate) fn add_expired(&mut self, id: u128, now_ms: u64) {
        if get_id_time_ms(id) + MIN_ID_WINDOW_S * 1_000 / 2 < now_ms {
            self.window_start_ms = self.window_start_ms.max(get_id_time_ms(id) + 1);
        } else {
            self.add_words(id, &[]);
        }
    }

    pub(crate) fn matches_replay(&self, expected: &Self) -> bool {
        let is_in_window = |part: &&Part| part.id_time_ms >= self.window_start_ms;
        self.parts.iter().filter(is_in_window).eq(expected.parts.iter().filter(is_in_window))
    }

    fn add_words(&mut self, id: u128, words: &[u64]) {
        let id_time_ms = get_id_time_ms(id);
        let index =
            self.parts.iter().rposition(|part| part.id_time_ms == id_time_ms).unwrap_or_else(
                || {
                    self.parts.push(Part { id_time_ms, transfer_count: 0, hash: 0 });
                    self.parts.len() - 1
                },
            );
        let part = &mut self.parts[index];
        part.transfer_count += 1;
        for word in [id as u64, (id >> 64) as u64].iter().chain(words) {
            part.hash = mix_bits(part.hash ^ word).wrapping_add(1);
        }
    }
}
