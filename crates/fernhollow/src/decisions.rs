//! Decided transfers, as exports and lookups return them.

use std::fmt::Display;

use serde::ser::SerializeStruct;
use serde::{Serialize, Serializer};
use vsrlog::{OpNumber, Position, TimelineId};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::records::{Amounts, OptionalWords, Transfer};
use crate::results::TransferResult;

/// The wire code of a result that is lost.
const LOST_RESULT: u8 = u8::MAX;

/// The fields of a transfer that release 0.1.0 decided and did not keep. Each of them is zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LostFields {
    /// `timestamp_ns`.
    pub timestamp: bool,
    /// The account ids, the ledger and the reserved flags of a transfer that had an invalid field.
    pub accounts: bool,
}

impl LostFields {
    pub(crate) fn to_bits(self) -> u8 {
        u8::from(self.timestamp) | u8::from(self.accounts) << 1
    }

    pub(crate) fn from_bits(bits: u8) -> Self {
        Self { timestamp: bits & 1 != 0, accounts: bits & 2 != 0 }
    }
}

/// A transfer that the ledger has decided. It serializes as one flat object, with the result by name, and null for each
/// lost field. The ids, the timestamp and each amount above [`Self::MAX_NUMERIC_AMOUNT`] are decimal strings. The
/// optional fields and the amounts follow only if it is not [plain](Self::is_plain), and the position only if it
/// has a timeline.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct ExportedTransfer {
    /// The op that decided it.
    pub op: OpNumber,
    /// Its index in the request of that op.
    pub item_index: u32,
    /// The log timestamp of that op, in Unix nanoseconds.
    pub timestamp_ns: u64,
    /// The transfer as it was submitted. A successful post or void has the accounts, ledger and code of its hold.
    pub transfer: Transfer,
    /// `None` only if release 0.1.0 decided the transfer and did not keep its result.
    pub result: Option<TransferResult>,
    /// The other fields that release 0.1.0 did not keep.
    pub lost_fields: LostFields,
    /// What it has added to the totals of its accounts.
    pub amounts: Amounts,
    /// The timeline of `op`, if an export has returned the transfer. Comparisons ignore it.
    pub timeline: TimelineId,
}

impl PartialEq for ExportedTransfer {
    fn eq(&self, other: &Self) -> bool {
        let get_fields = |exported: &Self| {
            let Self {
                op,
                item_index,
                timestamp_ns,
                transfer,
                result,
                lost_fields,
                amounts,
                timeline: _,
            } = *exported;
            (op, item_index, timestamp_ns, transfer, result, lost_fields, amounts)
        };
        get_fields(self) == get_fields(other)
    }
}

impl Eq for ExportedTransfer {}

#[inline(always)]
fn compute_plain_amounts(transfer: &Transfer, result: Option<TransferResult>) -> Amounts {
    let posted = if result == Some(TransferResult::Ok) { transfer.amount } else { 0 };
    Amounts { posted, ..Amounts::default() }
}

impl ExportedTransfer {
    /// The largest amount that is serialized as a number. A JSON parser with doubles may round a larger one.
    pub const MAX_NUMERIC_AMOUNT: u64 = (1 << 53) - 1;

    /// Creates a transfer without lost fields, which has posted its amount if it succeeded.
    pub fn new(
        op: OpNumber,
        item_index: u32,
        timestamp_ns: u64,
        transfer: Transfer,
        result: Option<TransferResult>,
    ) -> Self {
        let (lost_fields, amounts) =
            (LostFields::default(), compute_plain_amounts(&transfer, result));
        Self {
            op,
            item_index,
            timestamp_ns,
            transfer,
            result,
            lost_fields,
            amounts,
            timeline: TimelineId::NONE,
        }
    }

    /// Returns whether it has no optional field, and has either failed or posted its amount without a hold.
    #[inline]
    pub fn is_plain(&self) -> bool {
        let flags = if self.result == Some(TransferResult::Ok) { self.transfer.flags } else { 0 };
        Transfer { flags, ..self.transfer }.is_plain()
    }

    /// Encodes it like a full item of a `lookup_transfers` reply.
    pub fn to_bytes(self) -> TransferStateBytes {
        zerocopy::transmute!(TransferStateRecord {
            plain_fields: FromBytes::read_from_prefix(self.transfer.as_bytes())
                .expect("it is larger")
                .0,
            optional_words: self.transfer.get_optional_words(),
            amounts: self.amounts,
            op: self.op.0,
            timestamp_ns: self.timestamp_ns,
            item_index: self.item_index,
            presence: FOUND,
            result: self.get_result_code(),
            lost_fields: self.lost_fields.to_bits(),
            reserved: [0; _],
        })
    }

    /// Returns its position. An export continues after it from [`Position::to_next`].
    pub fn get_position(&self) -> Position {
        Position { op: self.op, index: self.item_index, timeline: self.timeline }
    }

    pub(crate) fn get_result_code(&self) -> u8 {
        self.result.map_or(LOST_RESULT, |result| result as u8)
    }

    /// Returns `None` for an unknown `code`.
    pub(crate) fn decode_result(code: u8) -> Option<Option<TransferResult>> {
        if code == LOST_RESULT { Some(None) } else { TransferResult::from_code(code).map(Some) }
    }
}

impl Serialize for ExportedTransfer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        /// Many JSON parsers round a number of more than 53 bits.
        struct Text<T>(T);

        impl<T: Display> Serialize for Text<T> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(&self.0)
            }
        }

        struct Amount(u64);

        impl Serialize for Amount {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                match self.0 {
                    amount @ ..=ExportedTransfer::MAX_NUMERIC_AMOUNT => {
                        serializer.serialize_u64(amount)
                    }
                    amount => Text(amount).serialize(serializer),
                }
            }
        }

        let Self { op, item_index, timestamp_ns, transfer, result, lost_fields, amounts, timeline } =
            self;
        let accounts = (!lost_fields.accounts).then_some(transfer);
        let field_count = if self.is_plain() { 11 } else { 19 } + usize::from(!timeline.is_none());
        let mut object = serializer.serialize_struct("ExportedTransfer", field_count)?;
        object.serialize_field("op", &op.0)?;
        object.serialize_field("item_index", item_index)?;
        object.serialize_field(
            "timestamp_ns",
            &(!lost_fields.timestamp).then_some(Text(timestamp_ns)),
        )?;
        object.serialize_field("id", &Text(transfer.id))?;
        object.serialize_field(
            "debit_account_id",
            &accounts.map(|transfer| Text(transfer.debit_account_id)),
        )?;
        object.serialize_field(
            "credit_account_id",
            &accounts.map(|transfer| Text(transfer.credit_account_id)),
        )?;
        object.serialize_field("amount", &Amount(transfer.amount))?;
        object.serialize_field("ledger", &accounts.map(|transfer| transfer.ledger))?;
        object.serialize_field("code", &transfer.code)?;
        object.serialize_field("flags", &accounts.map(|transfer| transfer.flags))?;
        object.serialize_field("result", &result.map(TransferResult::get_name))?;
        if !self.is_plain() {
            object.serialize_field("pending_id", &Text(transfer.pending_id))?;
            object.serialize_field("reference", &Text(transfer.reference))?;
            object.serialize_field("user_data", &Text(transfer.user_data))?;
            object.serialize_field("timeout_s", &transfer.timeout_s)?;
            object.serialize_field("value_date", &transfer.value_date)?;
            object.serialize_field("posted_amount", &Amount(amounts.posted))?;
            object.serialize_field("held_amount", &Amount(amounts.held))?;
            object.serialize_field("released_amount", &Amount(amounts.released))?;
        }
        if !timeline.is_none() {
            object.serialize_field("position", &Text(self.get_position()))?;
        }
        object.end()
    }
}

/// What the ledger knows of a transfer id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferState {
    /// No transfer with the id has been decided.
    NotFound,
    /// A transfer with the id has been decided.
    Found {
        /// The op that decided it.
        op: OpNumber,
        /// Its index in the request of that op.
        item_index: u32,
        /// Its first result.
        result: TransferResult,
        /// The log timestamp of that op, in Unix nanoseconds.
        timestamp_ns: u64,
        /// As in [`ExportedTransfer`].
        transfer: Transfer,
        /// The fields that release 0.1.0 did not keep.
        lost_fields: LostFields,
        /// What it has added to the totals of its accounts.
        amounts: Amounts,
    },
    /// The history that holds the id, or that would hold it, is deleted.
    Deleted,
}

/// An encoded [`TransferState`].
pub type TransferStateBytes = [u8; 168];

const FOUND: u8 = 1;
const DELETED: u8 = 2;

/// The wire form of [`TransferState`].
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct TransferStateRecord {
    plain_fields: [u64; 8],
    op: u64,
    timestamp_ns: u64,
    item_index: u32,
    presence: u8,
    result: u8,
    lost_fields: u8,
    reserved: [u8; 9],
    optional_words: OptionalWords,
    amounts: Amounts,
}

impl From<ExportedTransfer> for TransferState {
    fn from(exported: ExportedTransfer) -> Self {
        let ExportedTransfer {
            op,
            item_index,
            timestamp_ns,
            transfer,
            result,
            lost_fields,
            amounts,
            ..
        } = exported;
        result.map_or(Self::Deleted, |result| Self::Found {
            op,
            item_index,
            result,
            timestamp_ns,
            transfer,
            lost_fields,
            amounts,
        })
    }
}

impl TransferState {
    /// Returns a found transfer as an export has it.
    pub fn to_exported(self) -> Option<ExportedTransfer> {
        let Self::Found { op, item_index, result, timestamp_ns, transfer, lost_fields, amounts } =
            self
        else {
            return None;
        };
        let result = Some(result);
        Some(ExportedTransfer {
            op,
            item_index,
            timestamp_ns,
            transfer,
            result,
            lost_fields,
            amounts,
            timeline: TimelineId::NONE,
        })
    }

    /// Encodes an item of a `lookup_transfers` reply.
    pub fn to_bytes(self) -> TransferStateBytes {
        match self.to_exported() {
            Some(exported) => exported.to_bytes(),
            None if self == Self::NotFound => [0; _],
            None => zerocopy::transmute!(TransferStateRecord {
                presence: DELETED,
                ..TransferStateRecord::default()
            }),
        }
    }

    /// Like [`TransferState::to_bytes`], but with zeros for the amounts of a plain transfer, so that a reply
    /// can omit them.
    pub(crate) fn to_reply_item(self) -> TransferStateBytes {
        match self.to_exported().filter(ExportedTransfer::is_plain) {
            Some(plain) => ExportedTransfer { amounts: Amounts::default(), ..plain }.to_bytes(),
            None => self.to_bytes(),
        }
    }

    /// Decodes an item of a `lookup_transfers` reply.
    pub fn from_bytes(bytes: TransferStateBytes) -> Option<Self> {
        let record: TransferStateRecord = zerocopy::transmute!(bytes);
        match record.presence {
            0 => Some(Self::NotFound),
            FOUND => {
                let (transfer, _) = Transfer::read_from_prefix(&bytes).ok()?;
                let mut exported = ExportedTransfer::new(
                    OpNumber(record.op),
                    record.item_index,
                    record.timestamp_ns,
                    transfer.with_optional_words(record.optional_words),
                    Some(TransferResult::from_code(record.result)?),
                );
                exported.lost_fields = LostFields::from_bits(record.lost_fields);
                if !exported.is_plain() {
                    exported.amounts = record.amounts;
                }
                Some(exported.into())
            }
            DELETED => Some(Self::Deleted),
            _ => None,
        }
    }
}
