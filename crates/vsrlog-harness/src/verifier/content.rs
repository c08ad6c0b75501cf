//! The content of requests: their encoding as `fernhollow::wire` specifies it, and the comparison
//! of a log entry with the batch that the client sent.

use super::VerificationError;
use crate::records::{Account, Batch, RequestId, Transfer};

const VERSION: u8 = 1;
const CREATE_ACCOUNTS: u8 = 1;
const CREATE_TRANSFERS: u8 = 2;
const CREATE_PACKED_ACCOUNTS: u8 = 41;
const HEADER_SIZE: usize = 8;
const ACCOUNT_SIZE: usize = 32;
const MAX_ITEM_COUNT: usize = 8000;

fn read_bytes<const N: usize>(item: &[u8], offset: usize) -> [u8; N] {
    item[offset..offset + N].try_into().expect("the slice has N bytes")
}

/// Decodes a write request. Returns `None` for a body that no [`Batch`] encodes to, which no
/// client of the harness sends.
pub fn decode_batch(body: &[u8]) -> Option<Batch> {
    let (&[VERSION, operation, options, 0, ref count @ ..], items) =
        body.split_first_chunk::<HEADER_SIZE>()?
    else {
        return None;
    };
    let item_count = u32::from_le_bytes(*count) as usize;
    if !(1..=MAX_ITEM_COUNT).contains(&item_count) {
        return None;
    }
    match operation {
        CREATE_ACCOUNTS if options == 0 && items.len() == item_count * ACCOUNT_SIZE => {
            Some(Batch::Accounts(items.as_chunks().0.iter().map(decode_account).collect()))
        }
        CREATE_PACKED_ACCOUNTS if options == 0 => {
            decode_packed_accounts(items, item_count).map(Batch::Accounts)
        }
        CREATE_TRANSFERS => decode_transfers(items, item_count, options).map(Batch::Transfers),
        _ => None,
    }
}

fn decode_account(item: &[u8; ACCOUNT_SIZE]) -> Account {
    Account {
        id: u128::from_le_bytes(read_bytes(item, 0)),
        ledger: u32::from_le_bytes(read_bytes(item, 16)),
        code: u16::from_le_bytes(read_bytes(item, 20)),
        flags: u16::from_le_bytes(read_bytes(item, 22)),
        user_data: u64::from_le_bytes(read_bytes(item, 24)),
    }
}

fn decode_packed_accounts(mut items: &[u8], item_count: usize) -> Option<Vec<Account>> {
    let ids = items.split_off(..16 * item_count)?.as_chunks().0;
    let ledgers = take_column(&mut items, item_count, 4)?;
    let codes = take_column(&mut items, item_count, 2)?;
    let flags = take_column(&mut items, item_count, 2)?;
    let user_data = take_column(&mut items, item_count, 8)?;
    let build_account = |index: usize| Account {
        id: u128::from_le_bytes(ids[index]),
        ledger: ledgers[index] as u32,
        code: codes[index] as u16,
        flags: flags[index] as u16,
        user_data: user_data[index],
    };
    items.is_empty().then(|| (0..item_count).map(build_account).collect())
}

/// Removes a column of `value_count` integers of `type_size` bytes from the start of `bytes`.
fn take_column(bytes: &mut &[u8], value_count: usize, type_size: usize) -> Option<Vec<u64>> {
    let descriptor = usize::from(*bytes.split_off_first()?);
    let (size, width) = (descriptor / 16, descriptor % 16);
    if !(width <= size && size <= type_size) {
        return None;
    }
    let mut shared = [0; 8];
    shared[width..size].copy_from_slice(bytes.split_off(..size - width)?);
    let low_bytes = bytes.split_off(..value_count * width)?;
    let decode_value = |index: usize| {
        let numbered_bytes = (0..).zip(&low_bytes[index * width..][..width]);
        let low_bits: u64 = numbered_bytes.map(|(at, &byte)| u64::from(byte) << (8 * at)).sum();
        u64::from_le_bytes(shared) + low_bits
    };
    Some((0..value_count).map(decode_value).collect())
}

/// Removes the two columns that hold the halves of `id_count` ids.
fn take_ids(bytes: &mut &[u8], id_count: usize) -> Option<Vec<u128>> {
    let (lows, highs) = (take_column(bytes, id_count, 8)?, take_column(bytes, id_count, 8)?);
    let halves = lows.into_iter().zip(highs);
    Some(halves.map(|(low, high)| u128::from(low) + (u128::from(high) << 64)).collect())
}

/// Removes the bitmap, the indexes and the list, and returns the account id of each side.
fn take_sides(bytes: &mut &[u8], side_count: usize) -> Option<Vec<u128>> {
    let bitmap = bytes.split_off(..side_count.div_ceil(8))?;
    let is_set = |bit: usize| bitmap[bit / 8] & (1 << (bit % 8)) != 0;
    if (side_count..8 * bitmap.len()).any(is_set) {
        return None;
    }
    let set_count = (0..side_count).filter(|&side| is_set(side)).count();
    let indexes = bytes.split_off(..2 * set_count)?.as_chunks().0;
    let mut stored_indexes = indexes.iter().map(|&index| usize::from(u16::from_le_bytes(index)));
    let (list, mut next_indexes) = (take_ids(bytes, side_count - set_count)?, 0..);
    let find_id = |side| {
        let index = if is_set(side) { stored_indexes.next() } else { next_indexes.next() };
        list.get(index?).copied()
    };
    (0..side_count).map(find_id).collect()
}

fn get_optional_words(transfer: &Transfer) -> [u64; 6] {
    let &Transfer { pending_id, reference, user_data, timeout_s, value_date, .. } = transfer;
    let last_word = u64::from(timeout_s) + (u64::from(value_date) << 32);
    [
        pending_id as u64,
        (pending_id >> 64) as u64,
        reference as u64,
        (reference >> 64) as u64,
        user_data,
        last_word,
    ]
}

/// Returns the lowest `options` that can express `transfers`.
fn select_options(transfers: &[Transfer]) -> u8 {
    transfers.iter().fold(0, |options, transfer| {
        let columns = get_optional_words(transfer)
            .iter()
            .rfold(0, |bits, &word| 2 * bits + u8::from(word != 0));
        options | columns << 1 | u8::from(columns != 0 || transfer.flags > Transfer::LINKED)
    })
}

/// Removes a bitmap and the column of the values whose bits are set, and returns all values.
fn take_sparse_column(bytes: &mut &[u8], value_count: usize) -> Option<Vec<u64>> {
    let bitmap = bytes.split_off(..value_count.div_ceil(8))?;
    let set_count = bitmap.iter().map(|byte| byte.count_ones() as usize).sum();
    let mut stored = take_column(bytes, set_count, 8)?.into_iter();
    let take_value =
        |bit: usize| if bitmap[bit / 8] & (1 << (bit % 8)) == 0 { Some(0) } else { stored.next() };
    let values = (0..value_count).map(take_value).collect::<Option<_>>()?;
    stored.next().is_none().then_some(values)
}

fn decode_transfers(mut items: &[u8], item_count: usize, options: u8) -> Option<Vec<Transfer>> {
    let sides = take_sides(&mut items, 2 * item_count)?;
    let ids = take_ids(&mut items, item_count)?;
    let amounts = take_column(&mut items, item_count, 8)?;
    let ledgers = take_column(&mut items, item_count, 4)?;
    let codes = take_column(&mut items, item_count, 2)?;
    let flags = take_column(&mut items, item_count, 2)?;
    let mut columns: [Vec<u64>; 6] = Default::default();
    for (_, column) in (1..).zip(&mut columns).filter(|(bit, _)| options >> bit & 1 != 0) {
        *column = take_sparse_column(&mut items, item_count)?;
    }
    let get_word =
        |column: usize, index: usize| u128::from(columns[column].get(index).copied().unwrap_or(0));
    let build_transfer = |index: usize| Transfer {
        id: ids[index],
        debit_account_id: sides[2 * index],
        credit_account_id: sides[2 * index + 1],
        amount: amounts[index],
        ledger: ledgers[index] as u32,
        code: codes[index] as u16,
        flags: flags[index] as u16,
        pending_id: get_word(0, index) + (get_word(1, index) << 64),
        reference: get_word(2, index) + (get_word(3, index) << 64),
        user_data: get_word(4, index) as u64,
        timeout_s: get_word(5, index) as u32,
        value_date: (get_word(5, index) >> 32) as u32,
    };
    let transfers: Vec<_> = (0..item_count).map(build_transfer).collect();
    (items.is_empty() && options == select_options(&transfers)).then_some(transfers)
}

/// Appends a column that shares no bytes.
fn append_column<const N: usize>(body: &mut Vec<u8>, values: impl Iterator<Item = [u8; N]>) {
    body.push((16 * N + N) as u8);
    body.extend(values.flatten());
}

fn append_ids(body: &mut Vec<u8>, ids: impl Iterator<Item = u128> + Clone) {
    append_column(body, ids.clone().map(|id| (id as u64).to_le_bytes()));
    append_column(body, ids.map(|id| ((id >> 64) as u64).to_le_bytes()));
}

/// Returns the request body for `batch`, for building logs without the real ledger.
pub fn encode_batch(batch: &Batch) -> Vec<u8> {
    let mut body = Vec::new();
    let operation = match batch {
        Batch::Accounts(_) => CREATE_ACCOUNTS,
        Batch::Transfers(_) => CREATE_TRANSFERS,
    };
    let options = select_options(batch.get_transfers());
    body.extend([VERSION, operation, options, 0]);
    body.extend((batch.count_items() as u32).to_le_bytes());
    match batch {
        Batch::Accounts(accounts) => accounts.iter().for_each(|account| {
            body.extend(account.id.to_le_bytes());
            body.extend(account.ledger.to_le_bytes());
            body.extend(account.code.to_le_bytes());
            body.extend(account.flags.to_le_bytes());
            body.extend(account.user_data.to_le_bytes());
        }),
        Batch::Transfers(transfers) => {
            let items = transfers.iter();
            body.resize(HEADER_SIZE + (2 * transfers.len()).div_ceil(8), 0);
            let sides =
                items.clone().flat_map(|item| [item.debit_account_id, item.credit_account_id]);
            append_ids(&mut body, sides);
            append_ids(&mut body, items.clone().map(|item| item.id));
            append_column(&mut body, items.clone().map(|item| item.amount.to_le_bytes()));
            append_column(&mut body, items.clone().map(|item| item.ledger.to_le_bytes()));
            append_column(&mut body, items.clone().map(|item| item.code.to_le_bytes()));
            append_column(&mut body, items.clone().map(|item| item.flags.to_le_bytes()));
            for column in (0..6).filter(|column| options >> (column + 1) & 1 != 0) {
                body.extend(transfers.chunks(8).map(|group| u8::MAX >> (8 - group.len())));
                append_column(
                    &mut body,
                    items.clone().map(|item| get_optional_words(item)[column].to_le_bytes()),
                );
            }
        }
    }
    body
}

pub(super) fn describe_item(batch: &Batch, item_index: usize) -> String {
    let description = match batch {
        Batch::Accounts(accounts) => accounts.get(item_index).map(|item| format!("{item:?}")),
        Batch::Transfers(transfers) => transfers.get(item_index).map(|item| format!("{item:?}")),
    };
    description.unwrap_or_else(|| "no such item".to_owned())
}

pub(super) fn describe_batch(batch: &Batch) -> String {
    format!("a batch of {}, starting with {}", batch.count_items(), describe_item(batch, 0))
}

/// Checks that `logged`, the content of `op`, is the batch that `request` has `sent`.
pub(super) fn check_content(
    op: u64,
    request: RequestId,
    sent: &Batch,
    logged: &Batch,
) -> Result<(), VerificationError> {
    if sent == logged {
        return Ok(());
    }
    let item_index = (0..)
        .find(|&index| describe_item(sent, index) != describe_item(logged, index))
        .expect("the batches differ, and a logged batch is not empty");
    let (expected, actual) = (describe_item(sent, item_index), describe_item(logged, item_index));
    Err(VerificationError::ContentMismatch { op, request, item_index, expected, actual })
}
