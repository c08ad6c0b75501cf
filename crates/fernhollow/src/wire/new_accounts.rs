//! The accounts of a request that creates them.
//!
//! The packed form has whole ids, so a checkpoint of the accounts is at most twice as large as their requests. The other
//! fields are columns, and are mostly shared by a batch.

use std::borrow::Cow;

use zerocopy::{FromBytes, IntoBytes, Unalign};

use super::column::{PackedColumn, encode_column};
use super::{Operation, RequestHeader, decode_batch};
use crate::records::Account;
use crate::results::Refusal;

/// The items of [`Operation::CreateAccounts`] or [`Operation::CreatePackedAccounts`].
#[derive(Clone, Copy)]
pub struct NewAccounts<'a>(Items<'a>);

#[derive(Clone, Copy)]
enum Items<'a> {
    Plain(&'a [Unalign<Account>]),
    /// `columns` are `ledger`, `code`, `flags` and `user_data`.
    Packed {
        ids: &'a [Unalign<u128>],
        columns: [PackedColumn<'a>; 4],
    },
}

/// Encodes a request that creates `accounts`, in the shorter of the two forms. The ledger refuses it unless there are 1 to
/// [`MAX_BATCH_SIZE`](super::MAX_BATCH_SIZE) `accounts`.
pub fn encode_accounts(accounts: &[Account]) -> Vec<u8> {
    let header = RequestHeader::new(Operation::CreatePackedAccounts, accounts.len());
    let plain_size = size_of::<RequestHeader>() + size_of_val(accounts);
    let mut body = Vec::with_capacity(plain_size);
    body.extend_from_slice(header.as_bytes());
    accounts.iter().for_each(|account| body.extend_from_slice(account.id.as_bytes()));
    encode_column(accounts, |account| account.ledger.into(), &mut body);
    encode_column(accounts, |account| account.code.into(), &mut body);
    encode_column(accounts, |account| account.flags.into(), &mut body);
    encode_column(accounts, |account| account.user_data, &mut body);
    if body.len() < plain_size {
        body
    } else {
        super::encode_request(Operation::CreateAccounts, accounts)
    }
}

impl<'a> NewAccounts<'a> {
    pub(super) fn decode_plain(header: &RequestHeader, items: &'a [u8]) -> Result<Self, Refusal> {
        decode_batch(header, items).map(|accounts| Self(Items::Plain(accounts)))
    }

    pub(super) fn decode_packed(header: &RequestHeader, items: &'a [u8]) -> Result<Self, Refusal> {
        Self::split_columns(items, header.check_item_count()?).ok_or(Refusal::MalformedItems)
    }

    fn split_columns(items: &'a [u8], item_count: usize) -> Option<Self> {
        let (ids, mut rest) = FromBytes::ref_from_prefix_with_elems(items, item_count).ok()?;
        let columns = [
            PackedColumn::split_from::<u32>(&mut rest, item_count)?,
            PackedColumn::split_from::<u16>(&mut rest, item_count)?,
            PackedColumn::split_from::<u16>(&mut rest, item_count)?,
            PackedColumn::split_from::<u64>(&mut rest, item_count)?,
        ];
        rest.is_empty().then_some(Self(Items::Packed { ids, columns }))
    }

    /// Returns the accounts in the order of the request.
    pub fn unpack_accounts(&self) -> Cow<'a, [Unalign<Account>]> {
        match self.0 {
            Items::Plain(accounts) => Cow::Borrowed(accounts),
            Items::Packed { ids, columns: [ledgers, codes, flags, user_data] } => {
                let unpack_account = |(index, id): (usize, &Unalign<u128>)| {
                    Unalign::new(Account {
                        id: id.get(),
                        ledger: ledgers.get_value(index) as u32,
                        code: codes.get_value(index) as u16,
                        flags: flags.get_value(index) as u16,
                        user_data: user_data.get_value(index),
                    })
                };
                ids.iter().enumerate().map(unpack_account).collect()
            }
        }
    }
}
