//! The content of requests: their encoding as `docs/ledger.md` specifies it, and the comparison
//! of a log entry with the batch that the client sent.

use super::VerificationError;
use crate::records::{Account, Batch, RequestId, Transfer};

const VERSION: u8 = 1;
const CREATE_ACCOUNTS: u8 = 1;
const CREATE_TRANSFERS: u8 = 2;
const HEADER_SIZE: usize = 8;
const ACCOUNT_SIZE: usize = 32;
const TRANSFER_SIZE: usize = 64;
const MAX_ITEM_COUNT: usize = 8000;

fn read_bytes<const N: usize>(item: &[u8], offset: usize) -> [u8; N] {
    item[offset..offset + N].try_into().expect("the slice has N bytes")
}

/// Returns `None` for a body that no [`Batch`] encodes to, which no client of the harness sends.
pub(super) fn decode_batch(body: &[u8]) -> Option<Batch> {
    let (&[VERSION, operation, 0, 0, ref count @ ..], items) =
        body.split_first_chunk::<HEADER_SIZE>()?
    else {
        return None;
    };
    let item_count = u32::from_le_bytes(*count) as usize;
    if !(1..=MAX_ITEM_COUNT).contains(&item_count) {
        return None;
    }
    match operation {
        CREATE_ACCOUNTS if items.len() == item_count * ACCOUNT_SIZE => {
            let accounts = items.as_chunks().0.iter().map(decode_account);
            accounts.collect::<Option<_>>().map(Batch::Accounts)
        }
        CREATE_TRANSFERS if items.len() == item_count * TRANSFER_SIZE => {
            Some(Batch::Transfers(items.as_chunks().0.iter().map(decode_transfer).collect()))
        }
        _ => None,
    }
}

fn decode_account(item: &[u8; ACCOUNT_SIZE]) -> Option<Account> {
    (read_bytes(item, 24) == [0; 8]).then(|| Account {
        id: u128::from_le_bytes(read_bytes(item, 0)),
        ledger: u32::from_le_bytes(read_bytes(item, 16)),
        code: u16::from_le_bytes(read_bytes(item, 20)),
        flags: u16::from_le_bytes(read_bytes(item, 22)),
    })
}

fn decode_transfer(item: &[u8; TRANSFER_SIZE]) -> Transfer {
    Transfer {
        id: u128::from_le_bytes(read_bytes(item, 0)),
        debit_account_id: u128::from_le_bytes(read_bytes(item, 16)),
        credit_account_id: u128::from_le_bytes(read_bytes(item, 32)),
        amount: u64::from_le_bytes(read_bytes(item, 48)),
        ledger: u32::from_le_bytes(read_bytes(item, 56)),
        code: u16::from_le_bytes(read_bytes(item, 60)),
        flags: u16::from_le_bytes(read_bytes(item, 62)),
    }
}

/// Returns the request body for `batch`, for building logs without the real ledger.
pub fn encode_batch(batch: &Batch) -> Vec<u8> {
    let mut body = Vec::with_capacity(HEADER_SIZE + batch.count_items() * TRANSFER_SIZE);
    let operation = match batch {
        Batch::Accounts(_) => CREATE_ACCOUNTS,
        Batch::Transfers(_) => CREATE_TRANSFERS,
    };
    body.extend([VERSION, operation, 0, 0]);
    body.extend((batch.count_items() as u32).to_le_bytes());
    match batch {
        Batch::Accounts(accounts) => accounts.iter().for_each(|account| {
            body.extend(account.id.to_le_bytes());
            body.extend(account.ledger.to_le_bytes());
            body.extend(account.code.to_le_bytes());
            body.extend(account.flags.to_le_bytes());
            body.extend([0; 8]);
        }),
        Batch::Transfers(transfers) => transfers.iter().for_each(|transfer| {
            body.extend(transfer.id.to_le_bytes());
            body.extend(transfer.debit_account_id.to_le_bytes());
            body.extend(transfer.credit_account_id.to_le_bytes());
            body.extend(transfer.amount.to_le_bytes());
            body.extend(transfer.ledger.to_le_bytes());
            body.extend(transfer.code.to_le_bytes());
            body.extend(transfer.flags.to_le_bytes());
        }),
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
