//! The items of a `create_transfers` request: a list of account ids, and a column for each other field.
//!
//! Every byte of a request crosses two links and is synced on every replica, so the client omits what
//! the transfers have in common. A busy account is listed once, which also saves the replicas its
//! lookups. `journal/batch-encoding.md` compares the alternatives.

use std::hash::BuildHasher;
use std::hint::select_unpredictable;

use foldhash::fast::FixedState;
use zerocopy::little_endian::U16;
use zerocopy::{FromBytes, IntoBytes};

use super::MAX_BATCH_SIZE;
use super::column::{Bitmap, PackedColumn, encode_bitmap, encode_column};
use crate::records::Transfer;

/// A transfer has a debit side and a credit side, each of which names an account.
const SIDES_PER_TRANSFER: usize = 2;
/// The encoder's table of listed accounts has at least this many slots for each side.
const SLOTS_PER_SIDE: usize = 4;

const _: () = assert!(SIDES_PER_TRANSFER * MAX_BATCH_SIZE <= u16::MAX as usize);

/// Appends at most [`MAX_BATCH_SIZE`] `transfers` to `body`.
pub(super) fn encode_items(transfers: &[Transfer], body: &mut Vec<u8>) {
    let account_ids = encode_sides(transfers, body);
    encode_column(&account_ids, |&id| id as u64, body);
    encode_column(&account_ids, |&id| (id >> 64) as u64, body);
    encode_column(transfers, |transfer| transfer.id as u64, body);
    encode_column(transfers, |transfer| (transfer.id >> 64) as u64, body);
    encode_column(transfers, |transfer| transfer.amount, body);
    encode_column(transfers, |transfer| transfer.ledger.into(), body);
    encode_column(transfers, |transfer| transfer.code.into(), body);
    encode_column(transfers, |transfer| transfer.flags.into(), body);
}

/// Appends the bitmap and the references of the sides that repeat an account, and returns the list.
///
/// A slot remembers only the latest account with its hash, so a collision lists an account again.
/// Whether a side repeats is unpredictable, so the loop writes both outcomes and keeps one.
fn encode_sides(transfers: &[Transfer], body: &mut Vec<u8>) -> Vec<u128> {
    let side_count = SIDES_PER_TRANSFER * transfers.len();
    let mut slots = vec![0_u16; (SLOTS_PER_SIDE * side_count).next_power_of_two()];
    let (mut account_ids, mut references) = (vec![0; side_count], vec![U16::ZERO; side_count]);
    let mut repeat_flags = vec![0; side_count];
    let (mut account_count, slot_mask) = (0, slots.len() - 1);
    for (index, transfer) in transfers.iter().enumerate() {
        let ids = [transfer.debit_account_id, transfer.credit_account_id];
        for (side, id) in (SIDES_PER_TRANSFER * index..).zip(ids) {
            let slot = &mut slots[FixedState::default().hash_one(id) as usize & slot_mask];
            let is_repeat = (account_ids[usize::from(*slot)] == id) & (side > 0);
            references[side - account_count] = U16::new(*slot);
            account_ids[account_count] = id;
            *slot = select_unpredictable(is_repeat, *slot, account_count as u16);
            repeat_flags[side] = u8::from(is_repeat);
            account_count += usize::from(!is_repeat);
        }
    }
    encode_bitmap(&repeat_flags, body);
    body.extend_from_slice(references[..side_count - account_count].as_bytes());
    account_ids.truncate(account_count);
    account_ids
}

/// The valid items of a `create_transfers` request, read in place.
#[derive(Clone, Copy)]
pub struct PackedTransfers<'a> {
    transfer_count: usize,
    repeats: Bitmap<'a>,
    references: &'a [U16],
    /// The low and the high halves.
    account_ids: [PackedColumn<'a>; 2],
    ids: [PackedColumn<'a>; 2],
    amounts: PackedColumn<'a>,
    ledgers: PackedColumn<'a>,
    codes: PackedColumn<'a>,
    flags: PackedColumn<'a>,
}

#[inline(always)]
fn join_halves([low, high]: &[PackedColumn; 2], index: usize) -> u128 {
    u128::from(high.get_value(index)) << 64 | u128::from(low.get_value(index))
}

impl<'a> PackedTransfers<'a> {
    /// Returns `None` unless `items` is exactly `transfer_count` transfers.
    pub(super) fn decode(mut items: &'a [u8], transfer_count: usize) -> Option<Self> {
        let body = &mut items;
        let repeats = Bitmap::split_from(body, SIDES_PER_TRANSFER * transfer_count)?;
        let references =
            <[U16]>::ref_from_bytes(body.split_off(..2 * repeats.count_set_bits())?).ok()?;
        let account_count = SIDES_PER_TRANSFER * transfer_count - references.len();
        let last_reference = references.iter().fold(0, |last, index| index.get().max(last));
        let mut split_wide_column = |count| PackedColumn::split_from::<u64>(body, count);
        let transfers = Self {
            transfer_count,
            repeats,
            references,
            account_ids: [split_wide_column(account_count)?, split_wide_column(account_count)?],
            ids: [split_wide_column(transfer_count)?, split_wide_column(transfer_count)?],
            amounts: split_wide_column(transfer_count)?,
            ledgers: PackedColumn::split_from::<u32>(body, transfer_count)?,
            codes: PackedColumn::split_from::<u16>(body, transfer_count)?,
            flags: PackedColumn::split_from::<u16>(body, transfer_count)?,
        };
        (body.is_empty() && usize::from(last_reference) < account_count).then_some(transfers)
    }

    /// Returns the number of transfers.
    pub fn count_transfers(&self) -> usize {
        self.transfer_count
    }

    /// Returns the id of the transfer at `item_index`.
    #[inline(always)]
    pub(crate) fn get_id(&self, item_index: usize) -> u128 {
        join_halves(&self.ids, item_index)
    }

    /// Returns the id at `account_index` in the list of accounts.
    #[inline(always)]
    pub(crate) fn get_account_id(&self, account_index: usize) -> u128 {
        join_halves(&self.account_ids, account_index)
    }

    /// Yields, for each transfer, the indexes of its debit and its credit account in that list.
    pub(crate) fn iter_account_indexes(&self) -> impl Iterator<Item = [usize; 2]> + use<'a> {
        let Self { repeats, references, .. } = *self;
        let mut repeat_count = 0;
        let mut get_account_index = move |side: usize| {
            let is_repeat = repeats.is_set(side);
            let reference = references.get(repeat_count).map_or(0, |index| index.get().into());
            let index = select_unpredictable(is_repeat, reference, side - repeat_count);
            repeat_count += usize::from(is_repeat);
            index
        };
        (0..self.transfer_count).map(move |item_index| {
            let side = SIDES_PER_TRANSFER * item_index;
            [get_account_index(side), get_account_index(side + 1)]
        })
    }

    /// Returns the transfer at `item_index`, given the ids of its accounts.
    #[inline(always)]
    pub(crate) fn get_transfer(&self, item_index: usize, account_ids: [u128; 2]) -> Transfer {
        Transfer {
            id: self.get_id(item_index),
            debit_account_id: account_ids[0],
            credit_account_id: account_ids[1],
            amount: self.amounts.get_value(item_index),
            ledger: self.ledgers.get_value(item_index) as u32,
            code: self.codes.get_value(item_index) as u16,
            flags: self.flags.get_value(item_index) as u16,
        }
    }

    /// Yields the transfers in order.
    pub fn iter_transfers(&self) -> impl Iterator<Item = Transfer> + use<'a> {
        let transfers = *self;
        self.iter_account_indexes().enumerate().map(move |(item_index, [debit, credit])| {
            let account_ids = [transfers.get_account_id(debit), transfers.get_account_id(credit)];
            transfers.get_transfer(item_index, account_ids)
        })
    }
}
