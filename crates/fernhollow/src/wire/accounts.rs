//! The reads of statements, and of all accounts at one op.

use zerocopy::{FromBytes, IntoBytes};

use super::column::{PackedColumn, encode_column};
use super::history::{ExportRange, decode_full_decisions, encode_decisions};
use super::{LedgerTime, ReplyError, begin_reply, decode_reply_body};
use crate::decisions::ExportedTransfer;
use crate::records::{AccountState, Amounts, define_records};

/// The accounts of a reply to [`Operation::ListAccounts`](super::Operation::ListAccounts).
pub const PAGE_ACCOUNT_COUNT: usize = 1 << 15;
/// The pages of a request of [`Operation::ListPostings`](super::Operation::ListPostings).
pub const MAX_PAGE_COUNT: usize = 256;
/// Bounds what a decoder allocates.
const MAX_POSTING_COUNT: usize = 1 << 20;

type StateWords = [u64; size_of::<AccountState>() / 8];

define_records! {
    /// The item of [`Operation::ListAccountTransfers`](super::Operation::ListAccountTransfers).
    AccountSearch {
        /// The id of the account.
        account_id: u128,
        /// The ops to search.
        ops: ExportRange,
        /// The reply ends with the op that gives it this many transfers, or 8,000.
        min_count: u64,
        /// Unless it is zero, the search begins with the last op.
        is_descending: u64,
    }

    /// The ops that statements and lists of accounts can read.
    AvailableOps {
        /// The transfers of earlier ops are deleted.
        first_retained_op: u64,
        /// Release 0.1.0 stored the transfers of earlier ops.
        first_journal_op: u64,
    }

    /// What a successful transfer has changed in one of its accounts.
    Posting {
        /// Twice the index of the account among those of the request, plus 1 for the credit side.
        number: u64,
        /// Those of the transfer.
        amounts: Amounts,
    }
}

impl AvailableOps {
    /// Returns the first op that is available.
    pub fn get_first_op(self) -> u64 {
        self.first_retained_op.max(self.first_journal_op)
    }
}

/// The reply to an [`AccountSearch`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccountTransfers {
    /// The search has skipped other ops.
    pub available_ops: AvailableOps,
    /// The ops up to the latest write that remain to be searched.
    pub remaining_ops: ExportRange,
    /// The current state. It is all zeros if no account has the id.
    pub state: AccountState,
    /// The successful transfers of whole ops, in the order of the search.
    pub transfers: Vec<ExportedTransfer>,
}

/// The reply to [`Operation::ListAccounts`](super::Operation::ListAccounts).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccountPage {
    /// The op after which the accounts had their totals: the requested one, or a later one.
    pub op: u64,
    /// The accounts in the order of their creation.
    pub states: Vec<AccountState>,
}

/// The reply to [`Operation::ListPostings`](super::Operation::ListPostings).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PostingPage {
    /// The reply is empty unless its first op is available.
    pub available_ops: AvailableOps,
    /// The first op that it does not cover.
    pub next_op: u64,
    /// In the order of the log.
    pub postings: Vec<Posting>,
}

/// Appends a column for each 64-bit word of `items`.
pub(super) fn encode_words<const N: usize>(items: &[[u64; N]], body: &mut Vec<u8>) {
    (0..N).for_each(|index| encode_column(items, |words| words[index], body));
}

/// Returns `None` unless `body` is exactly the columns of `count` items.
pub(super) fn decode_words<const N: usize>(mut body: &[u8], count: usize) -> Option<Vec<[u64; N]>> {
    let mut items = vec![[0; N]; count];
    for index in 0..N {
        PackedColumn::split_from::<u64>(&mut body, count)?
            .unpack_values(&mut items, |words, word| words[index] = word);
    }
    body.is_empty().then_some(items)
}

impl AccountTransfers {
    /// Encodes the reply.
    pub fn encode(&self, time: LedgerTime) -> Vec<u8> {
        let mut reply = begin_reply::<[u8; 64]>(time, self.transfers.len());
        reply.extend(
            [self.available_ops.as_bytes(), self.remaining_ops.as_bytes(), self.state.as_bytes()]
                .concat(),
        );
        encode_decisions(&self.transfers, &mut reply);
        reply
    }

    /// Decodes the body of a reply.
    pub fn decode(body: &[u8]) -> Result<(LedgerTime, Self), ReplyError> {
        decode_reply_body(body, |count, rest| {
            let (available_ops, rest) = FromBytes::read_from_prefix(rest).ok()?;
            let (remaining_ops, rest) = FromBytes::read_from_prefix(rest).ok()?;
            let (state, rest) = FromBytes::read_from_prefix(rest).ok()?;
            Some(Self {
                available_ops,
                remaining_ops,
                state,
                transfers: decode_full_decisions(rest, count)?,
            })
        })
    }
}

impl AccountPage {
    /// Encodes the reply.
    pub fn encode(&self, time: LedgerTime) -> Vec<u8> {
        let mut reply = begin_reply::<[u8; 32]>(time, self.states.len());
        reply.extend_from_slice(self.op.as_bytes());
        encode_words(
            <[StateWords]>::ref_from_bytes(self.states.as_bytes())
                .expect("a state has whole words"),
            &mut reply,
        );
        reply
    }

    /// Decodes only the `op` of a reply.
    pub fn decode_op(body: &[u8]) -> Result<u64, ReplyError> {
        Ok(decode_reply_body(body, |_, rest| Some(u64::read_from_prefix(rest).ok()?.0))?.1)
    }

    /// Decodes the body of a reply.
    pub fn decode(body: &[u8]) -> Result<Self, ReplyError> {
        let (_, page) = decode_reply_body(body, |count, rest| {
            let (op, rest) =
                u64::read_from_prefix(rest).ok().filter(|_| count <= PAGE_ACCOUNT_COUNT)?;
            let items: Vec<StateWords> = decode_words(rest, count)?;
            Some(Self {
                op,
                states: items.into_iter().map(|words| zerocopy::transmute!(words)).collect(),
            })
        })?;
        Ok(page)
    }
}

impl PostingPage {
    /// Encodes the reply.
    pub fn encode(&self, time: LedgerTime) -> Vec<u8> {
        let mut reply = begin_reply::<u64>(time, self.postings.len());
        reply.extend([self.available_ops.as_bytes(), self.next_op.as_bytes()].concat());
        encode_words(
            <[[u64; 4]]>::ref_from_bytes(self.postings.as_bytes())
                .expect("a posting has four words"),
            &mut reply,
        );
        reply
    }

    /// Decodes the body of a reply.
    pub fn decode(body: &[u8]) -> Result<Self, ReplyError> {
        let (_, page) = decode_reply_body(body, |count, rest| {
            let (available_ops, rest) =
                FromBytes::read_from_prefix(rest).ok().filter(|_| count <= MAX_POSTING_COUNT)?;
            let (next_op, rest) = FromBytes::read_from_prefix(rest).ok()?;
            let items: Vec<[u64; 4]> = decode_words(rest, count)?;
            Some(Self {
                available_ops,
                next_op,
                postings: items.into_iter().map(|words| zerocopy::transmute!(words)).collect(),
            })
        })?;
        Ok(page)
    }
}
