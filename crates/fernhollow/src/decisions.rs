//! Decided transfers, as exports and lookups return them.

use std::fmt::Display;

use serde::ser::SerializeStruct;
use serde::{Serialize, Serializer};
use vsrlog::OpNumber;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::records::Transfer;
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

/// A transfer that the ledger has decided. It serializes as one flat object, with the ids as decimal
/// strings, the result by name, and null for each lost field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct ExportedTransfer {
    /// The op that decided it.
    pub op: OpNumber,
    /// Its index in the request of that op.
    pub item_index: u32,
    /// The log timestamp of that op, in Unix nanoseconds.
    pub timestamp_ns: u64,
    /// The transfer as it was submitted.
    pub transfer: Transfer,
    /// `None` only if release 0.1.0 decided the transfer and did not keep its result.
    pub result: Option<TransferResult>,
    /// The other fields that release 0.1.0 did not keep.
    pub lost_fields: LostFields,
}

impl ExportedTransfer {
    /// Creates a transfer without lost fields.
    pub fn new(
        op: OpNumber,
        item_index: u32,
        timestamp_ns: u64,
        transfer: Transfer,
        result: Option<TransferResult>,
    ) -> Self {
        Self { op, item_index, timestamp_ns, transfer, result, lost_fields: LostFields::default() }
    }

    /// Encodes it like an item of a `lookup_transfers` reply.
    pub fn to_bytes(self) -> [u8; 96] {
        zerocopy::transmute!(TransferStateRecord {
            transfer: self.transfer,
            op: self.op.0,
            timestamp_ns: self.timestamp_ns,
            item_index: self.item_index,
            presence: FOUND,
            result: self.get_result_code(),
            lost_fields: self.lost_fields.to_bits(),
            reserved: [0; _],
        })
    }

    pub(crate) fn get_position(&self) -> (OpNumber, u32) {
        (self.op, self.item_index)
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

        let Self { op, item_index, timestamp_ns, transfer, result, lost_fields } = self;
        let accounts = (!lost_fields.accounts).then_some(transfer);
        let mut object = serializer.serialize_struct("ExportedTransfer", 11)?;
        object.serialize_field("op", &op.0)?;
        object.serialize_field("item_index", item_index)?;
        object
            .serialize_field("timestamp_ns", &(!lost_fields.timestamp).then_some(timestamp_ns))?;
        object.serialize_field("id", &Text(transfer.id))?;
        object
            .serialize_field("debit_account_id", &accounts.map(|it| Text(it.debit_account_id)))?;
        object
            .serialize_field("credit_account_id", &accounts.map(|it| Text(it.credit_account_id)))?;
        object.serialize_field("amount", &transfer.amount)?;
        object.serialize_field("ledger", &accounts.map(|it| it.ledger))?;
        object.serialize_field("code", &transfer.code)?;
        object.serialize_field("flags", &accounts.map(|it| it.flags))?;
        object.serialize_field("result", &result.map(TransferResult::get_name))?;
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
        /// The transfer as it was submitted.
        transfer: Transfer,
        /// The fields that release 0.1.0 did not keep.
        lost_fields: LostFields,
    },
    /// The history that holds the id, or that would hold it, is deleted.
    Deleted,
}

const FOUND: u8 = 1;
const DELETED: u8 = 2;

/// The wire form of [`TransferState`].
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct TransferStateRecord {
    transfer: Transfer,
    op: u64,
    timestamp_ns: u64,
    item_index: u32,
    presence: u8,
    result: u8,
    lost_fields: u8,
    reserved: [u8; 9],
}

impl From<ExportedTransfer> for TransferState {
    fn from(exported: ExportedTransfer) -> Self {
        let ExportedTransfer { op, item_index, timestamp_ns, transfer, result, lost_fields } =
            exported;
        result.map_or(Self::Deleted, |result| Self::Found {
            op,
            item_index,
            result,
            timestamp_ns,
            transfer,
            lost_fields,
        })
    }
}

impl TransferState {
    /// Returns a found transfer as an export has it.
    pub fn to_exported(self) -> Option<ExportedTransfer> {
        let Self::Found { op, item_index, result, timestamp_ns, transfer, lost_fields } = self
        else {
            return None;
        };
        let result = Some(result);
        Some(ExportedTransfer { op, item_index, timestamp_ns, transfer, result, lost_fields })
    }

    /// Encodes an item of a `lookup_transfers` reply.
    pub fn to_bytes(self) -> [u8; 96] {
        match self.to_exported() {
            Some(exported) => exported.to_bytes(),
            None if self == Self::NotFound => [0; _],
            None => zerocopy::transmute!(TransferStateRecord {
                presence: DELETED,
                ..TransferStateRecord::default()
            }),
        }
    }

    /// Decodes an item of a `lookup_transfers` reply.
    pub fn from_bytes(bytes: [u8; 96]) -> Option<Self> {
        let record: TransferStateRecord = zerocopy::transmute!(bytes);
        match record.presence {
            0 => Some(Self::NotFound),
            FOUND => Some(Self::Found {
                op: OpNumber(record.op),
                item_index: record.item_index,
                result: TransferResult::from_code(record.result)?,
                timestamp_ns: record.timestamp_ns,
                transfer: record.transfer,
                lost_fields: LostFields::from_bits(record.lost_fields),
            }),
            DELETED => Some(Self::Deleted),
            _ => None,
        }
    }
}
