//! The accounts and transfers of a run, as pure functions of a few numbers.
//!
//! A history stores a [`Batch`] of some 50 bytes, and the checker derives its transfers again.

use fastrand::Rng;
use fernhollow::{Account, Transfer};

use crate::payments::convert_to_payment;

/// The largest number of items in a call.
pub(crate) const MAX_BATCH_SIZE: usize = 8_000;
/// The flag `linked` of a transfer.
pub(crate) const LINKED_FLAG: u16 = 1;
/// One batch in this many may be repeated and looked up at any age.
const LONG_LIVED_INTERVAL: u64 = 64;
/// Marks the ids of those batches, which the checker never forgets.
pub(crate) const LONG_LIVED_ID_BIT: u128 = 1 << 79;

/// The function `mix` of `fernhollow::wire`, which is a bijection.
pub(crate) fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

pub(crate) fn get_id_time_ms(transfer_id: u128) -> u64 {
    (transfer_id >> 80) as u64
}

/// Returns the account with `index`. Seven of eight cannot overdraw, so that results depend on order.
pub(crate) fn create_account(index: u32) -> Account {
    let number = u64::from(index) + 1;
    let id = u128::from(mix_bits(number)) << 64 | u128::from(number);
    Account { id, ledger: 1, code: 0, flags: u16::from(index % 8 != 7), user_data: 0 }
}

/// Returns the index of the account with `id`.
pub(crate) fn get_account_index(id: u128) -> u32 {
    id as u32 - 1
}

/// Samples an account id with a log-uniform index, which approximates a Zipf exponent of 1.
pub(crate) fn sample_account_id(rng: &mut Rng, account_count: u32) -> u128 {
    let fraction = f64::from(rng.u32(..)) / 2f64.powi(32);
    let number = (f64::from(account_count) + 1.0).powf(fraction) as u32;
    create_account(number.clamp(1, account_count) - 1).id
}

/// Determines `size` transfers whose ids no other seed has.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BatchSeed {
    /// Unique, and increasing in the order of submission.
    pub(crate) number: u64,
    /// The time of the submission.
    pub(crate) time_ms: u64,
    /// How far the id time of the transfers is before that.
    pub(crate) id_delay_ms: u16,
    pub(crate) size: u16,
    /// It is set in a batch of payments, whose posts and voids name the transfers of this batch.
    pub(crate) hold_source: Option<IdSource>,
}

/// Determines the ids of a batch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct IdSource {
    number: u64,
    id_time_ms: u64,
    size: u16,
}

impl IdSource {
    fn is_long_lived(self) -> bool {
        self.number % LONG_LIVED_INTERVAL == 1
    }

    fn get_transfer_id(self, index: u16) -> u128 {
        let random_bits = mix_bits(self.number << 16 | u64::from(index));
        let mark = if self.is_long_lived() { LONG_LIVED_ID_BIT } else { 0 };
        u128::from(self.id_time_ms) << 80 | mark | u128::from(index) << 64 | u128::from(random_bits)
    }
}

impl BatchSeed {
    pub(crate) fn get_id_source(&self) -> IdSource {
        IdSource {
            number: self.number,
            id_time_ms: self.time_ms - u64::from(self.id_delay_ms),
            size: self.size,
        }
    }

    pub(crate) fn is_long_lived(&self) -> bool {
        self.get_id_source().is_long_lived()
    }

    pub(crate) fn get_transfer_id(&self, index: u16) -> u128 {
        self.get_id_source().get_transfer_id(index)
    }

    fn create_transfer(&self, index: u16, account_count: u32) -> Transfer {
        let id = self.get_transfer_id(index);
        let mut rng = Rng::with_seed(id as u64);
        let is_linked = self.number.is_multiple_of(4) && rng.u8(..3) == 0;
        let transfer = Transfer {
            id,
            debit_account_id: sample_account_id(&mut rng, account_count),
            credit_account_id: sample_account_id(&mut rng, account_count),
            amount: rng.u64(1..=1_000),
            ledger: 1,
            code: 0,
            flags: if is_linked { LINKED_FLAG } else { 0 },
            ..Transfer::default()
        };
        self.hold_source.map_or(transfer, |source| {
            convert_to_payment(
                transfer,
                source.get_transfer_id(rng.u16(..source.size)),
                account_count,
                &mut rng,
            )
        })
    }
}

/// An application's retry of another batch, without the first transfer of that batch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Repetition {
    pub(crate) seed: BatchSeed,
    pub(crate) has_other_amounts: bool,
}

/// The transfers of one call.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Batch {
    pub(crate) seed: BatchSeed,
    pub(crate) repetition: Option<Repetition>,
}

impl Batch {
    /// Returns an id that no other call has. A lookup of it tells whether and where the call executed.
    pub(crate) fn get_marker_id(&self) -> u128 {
        self.seed.get_transfer_id(0)
    }

    pub(crate) fn get_size(&self) -> usize {
        let repeated_count = self.repetition.map_or(0, |repetition| repetition.seed.size - 1);
        usize::from(self.seed.size) + usize::from(repeated_count)
    }

    pub(crate) fn list_transfers(&self, account_count: u32) -> Vec<Transfer> {
        let mut transfers = Vec::with_capacity(self.get_size());
        transfers.extend((0..self.seed.size).map(|i| self.seed.create_transfer(i, account_count)));
        if let Some(Repetition { seed, has_other_amounts }) = self.repetition {
            transfers.extend((1..seed.size).map(|index| {
                let transfer = seed.create_transfer(index, account_count);
                Transfer {
                    amount: transfer.amount.wrapping_add(has_other_amounts.into()),
                    ..transfer
                }
            }));
        }
        transfers
    }
}
