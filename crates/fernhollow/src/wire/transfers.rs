//! The items of a `create_transfers` request: a list of account ids, and a column for each other field.
//!
//! Every byte of a request crosses two links and is synced on every replica, so the client omits what
//! the transfers have in common. A busy account is listed once, which also saves the replicas its
//! lookups. `journal/batch-encoding.md` compares the alternatives.

use std::hint::select_unpredictable;
use std::ops::Range;

use foldhash::fast::FixedState;
use zerocopy::little_endian::U16;
use zerocopy::{FromBytes, IntoBytes, Unalign, transmute, transmute_ref};

use super::MAX_BATCH_SIZE;
use super::TransferGuard;
use super::column::{
    Bitmap, PackedColumn, SparseColumn, encode_bitmap, encode_scanned_column, encode_sparse_column,
};
use crate::ids::compute_id_hash;
use crate::records::{OPTIONAL_WORD_COUNT, OptionalWords, Transfer};

/// A transfer has a debit side and a credit side, each of which names an account.
const SIDES_PER_TRANSFER: usize = 2;
/// The encoder's table of listed accounts has at least this many slots for each side.
const SLOTS_PER_SIDE: usize = 4;

/// The bit of a header's `options` without which `linked` is the only valid flag. Bit `1 + i` says that the
/// request has a column for optional word `i`.
const EXTENDED_OPTION: u16 = 1;

pub(super) fn are_options_valid(options: u16) -> bool {
    options == 0 || options & EXTENDED_OPTION != 0 && options >> (1 + OPTIONAL_WORD_COUNT) == 0
}

/// Yields the index of each optional word that has a column.
fn iter_word_indexes(options: u16) -> impl Iterator<Item = usize> {
    (0..OPTIONAL_WORD_COUNT).filter(move |index| options >> (1 + index) & 1 != 0)
}

/// Transfers, and what one pass over them has found. A full batch exceeds a core's cache, so passes are slow.
pub(super) struct ScannedTransfers<'a> {
    transfers: &'a [Transfer],
    /// The bits in which any transfer differs from the first one.
    varying_bits: Transfer,
    /// Those of their request.
    pub(super) options: u16,
}

pub(super) fn scan_transfers(transfers: &[Transfer]) -> ScannedTransfers<'_> {
    type Words = [u64; size_of::<Transfer>() / 8];
    let first: Words = transmute!(transfers.first().copied().unwrap_or_default());
    let mut varying_words = Words::default();
    for transfer in transfers {
        let words: &Words = transmute_ref!(transfer);
        (0..words.len()).for_each(|index| varying_words[index] |= words[index] ^ first[index]);
    }
    let used_words: Words = std::array::from_fn(|index| varying_words[index] | first[index]);
    let used_bits: Transfer = transmute!(used_words);
    let base_options = if used_bits.is_plain() { 0 } else { EXTENDED_OPTION };
    let options = (0..OPTIONAL_WORD_COUNT)
        .filter(|&index| used_bits.get_optional_words()[index] != 0)
        .fold(base_options, |options, index| options | 1 << (1 + index));
    ScannedTransfers { transfers, varying_bits: transmute!(varying_words), options }
}

impl ScannedTransfers<'_> {
    /// `get_value` must select bits of its argument.
    fn encode_field(&self, get_value: impl Fn(&Transfer) -> u64, body: &mut Vec<u8>) {
        encode_scanned_column(self.transfers, &get_value, get_value(&self.varying_bits), body);
    }
}

const _: () = assert!(SIDES_PER_TRANSFER * MAX_BATCH_SIZE <= u16::MAX as usize);

/// Appends at most [`MAX_BATCH_SIZE`] transfers to `body`.
pub(super) fn encode_items(scanned: &ScannedTransfers<'_>, body: &mut Vec<u8>) {
    let &ScannedTransfers { transfers, varying_bits, options } = scanned;
    let account_ids = encode_sides(transfers, body);
    let side_bits = transfers
        .first()
        .map_or(0, |transfer| transfer.debit_account_id ^ transfer.credit_account_id);
    let account_bits = side_bits | varying_bits.debit_account_id | varying_bits.credit_account_id;
    encode_scanned_column(&account_ids, |&id| id as u64, account_bits as u64, body);
    encode_scanned_column(&account_ids, |&id| (id >> 64) as u64, (account_bits >> 64) as u64, body);
    scanned.encode_field(|transfer| transfer.id as u64, body);
    scanned.encode_field(|transfer| (transfer.id >> 64) as u64, body);
    scanned.encode_field(|transfer| transfer.amount, body);
    scanned.encode_field(|transfer| transfer.ledger.into(), body);
    scanned.encode_field(|transfer| transfer.code.into(), body);
    scanned.encode_field(|transfer| transfer.flags.into(), body);
    for index in iter_word_indexes(options) {
        encode_sparse_column(
            transfers.iter().map(|transfer| transfer.get_optional_words()[index]),
            body,
        );
    }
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
            let slot = &mut slots[compute_id_hash(&FixedState::default(), id) as usize & slot_mask];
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

/// The valid items of a `create_transfers` request, still packed.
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
    options: u16,
    optional_columns: &'a [u8],
    guard: Option<&'a Unalign<TransferGuard>>,
}

/// A transfer whose accounts are indexes into the list of its request.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(8))]
pub(crate) struct TransferItem {
    pub(crate) id: u128,
    pub(crate) amount: u64,
    pub(crate) ledger: u32,
    pub(crate) code: u16,
    pub(crate) flags: u16,
    /// Of the debit and the credit account.
    pub(crate) account_indexes: [u16; 2],
}

impl TransferItem {
    #[inline(always)]
    pub(crate) fn is_linked(&self) -> bool {
        self.flags & Transfer::LINKED != 0
    }

    #[inline(always)]
    pub(crate) fn get_account_ids(&self, list: &[u128]) -> [u128; 2] {
        self.account_indexes.map(|index| list[usize::from(index)])
    }

    #[inline]
    pub(crate) fn to_transfer(self, list: &[u128]) -> Transfer {
        let Self { id, amount, ledger, code, flags, .. } = self;
        let [debit_account_id, credit_account_id] = self.get_account_ids(list);
        Transfer {
            id,
            debit_account_id,
            credit_account_id,
            amount,
            ledger,
            code,
            flags,
            ..Transfer::default()
        }
    }
}

impl<'a> PackedTransfers<'a> {
    /// Returns `None` unless `items` is exactly `transfer_count` transfers.
    #[inline]
    pub(super) fn decode(mut items: &'a [u8], transfer_count: usize, options: u16) -> Option<Self> {
        let body = &mut items;
        let side_count = SIDES_PER_TRANSFER * transfer_count;
        let repeats = Bitmap::split_from(body, side_count)?;
        let references =
            <[U16]>::ref_from_bytes(body.split_off(..2 * repeats.count_set_bits(side_count))?)
                .ok()?;
        let account_count = side_count - references.len();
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
            options,
            optional_columns: body,
            guard: None,
        };
        for _ in iter_word_indexes(options) {
            SparseColumn::split_from(body, transfer_count)?;
        }
        (body.is_empty() && usize::from(last_reference) < account_count).then_some(transfers)
    }

    pub(super) fn with_guard(self, guard: &'a Unalign<TransferGuard>) -> Self {
        Self { guard: Some(guard), ..self }
    }

    /// Returns the condition under which the transfers execute, if they have one.
    pub fn get_guard(&self) -> Option<TransferGuard> {
        self.guard.map(Unalign::get)
    }

    /// Returns the transfers in order.
    pub fn unpack_transfers(&self) -> Vec<Transfer> {
        let (mut list, mut items) = (Vec::new(), Vec::new());
        self.unpack_account_ids(&mut list);
        self.unpack_items(&mut items);
        let mut optional_words = Vec::new();
        self.unpack_optional_words(&mut optional_words);
        let items = items.iter().zip(optional_words);
        items.map(|(item, words)| item.to_transfer(&list).with_optional_words(words)).collect()
    }

    /// Returns whether the transfers may have optional fields, and flags other than `linked`.
    pub(crate) fn is_extended(&self) -> bool {
        self.options != 0
    }

    /// Replaces `optional_words` with those of each transfer.
    pub(crate) fn unpack_optional_words(&self, optional_words: &mut Vec<OptionalWords>) {
        optional_words.clear();
        optional_words.resize(self.transfer_count, OptionalWords::default());
        let mut body = self.optional_columns;
        for index in iter_word_indexes(self.options) {
            SparseColumn::split_from(&mut body, self.transfer_count)
                .expect("decode has validated the column")
                .unpack_values(optional_words, |words, word| words[index] = word);
        }
    }

    pub(crate) fn iter_flags(&self) -> impl Iterator<Item = u16> {
        (0..self.transfer_count).map(|index| self.flags.get_value(index) as u16)
    }

    pub(crate) fn iter_ids(&self) -> impl Iterator<Item = u128> + use<'a> {
        iter_wide_values(self.ids, 0..self.transfer_count)
    }

    pub(crate) fn count_transfers(&self) -> usize {
        self.transfer_count
    }

    /// Returns the length of the list of account ids.
    pub(crate) fn count_account_ids(&self) -> usize {
        SIDES_PER_TRANSFER * self.transfer_count - self.references.len()
    }

    /// Yields the account ids at `indexes` of the list.
    pub(crate) fn iter_account_ids(
        &self,
        indexes: Range<usize>,
    ) -> impl Iterator<Item = u128> + use<'a> {
        iter_wide_values(self.account_ids, indexes)
    }

    /// Replaces `list` with the list of account ids.
    pub(crate) fn unpack_account_ids(&self, list: &mut Vec<u128>) {
        list.resize(self.count_account_ids(), 0);
        self.account_ids[0].unpack_values(list, |id, low| *id = low.into());
        self.account_ids[1].unpack_values(list, |id, high| *id |= u128::from(high) << 64);
    }

    /// Replaces `items` with the transfers.
    pub(crate) fn unpack_items(&self, items: &mut Vec<TransferItem>) {
        items.resize(self.transfer_count, TransferItem::default());
        // One column at a time keeps the decoder's state in registers.
        self.ids[0].unpack_values(items, |item, low| item.id = low.into());
        self.ids[1].unpack_values(items, |item, high| item.id |= u128::from(high) << 64);
        self.amounts.unpack_values(items, |item, amount| item.amount = amount);
        self.ledgers.unpack_values(items, |item, ledger| item.ledger = ledger as u32);
        self.codes.unpack_values(items, |item, code| item.code = code as u16);
        self.flags.unpack_values(items, |item, flags| item.flags = flags as u16);

        let Self { repeats, references, .. } = *self;
        let mut repeat_count = 0;
        let mut take_account_index = |side: usize| {
            let is_repeat = repeats.is_set(side);
            let reference = references.get(repeat_count).map_or(0, |index| index.get());
            let index = select_unpredictable(is_repeat, reference, (side - repeat_count) as u16);
            repeat_count += usize::from(is_repeat);
            index
        };
        for (index, item) in items.iter_mut().enumerate() {
            let side = SIDES_PER_TRANSFER * index;
            item.account_indexes = [take_account_index(side), take_account_index(side + 1)];
        }
    }
}

fn iter_wide_values(
    [low, high]: [PackedColumn<'_>; 2],
    indexes: Range<usize>,
) -> impl Iterator<Item = u128> {
    indexes.map(move |index| {
        u128::from(high.get_value(index)) << 64 | u128::from(low.get_value(index))
    })
}
