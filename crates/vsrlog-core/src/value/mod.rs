//! The self-describing encoding of `serde` values in checkpoints and typed calls.
//!
//! A restored state must equal the captured one, so the encoding keeps every distinction of the
//! `serde` data model that a type can observe. CBOR and MessagePack do not: they read `Some(None)`
//! back as `None`. Fields and variants are stored by name, and a stored field that the type lacks is
//! an error. `docs/disk-format.md` has the bytes, and `journal/value-encoding.md` the alternatives.

mod decoder;
mod encoder;
mod fields;
mod fingerprint;
#[cfg(test)]
mod tests;
mod tuple;

use std::fmt::Display;
use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;

use self::decoder::Decoder;
use self::encoder::Encoder;
use self::fingerprint::compute_fingerprint;

/// The nesting of a value from another process. The decoder recurses once per level.
const MAX_INPUT_DEPTH: usize = 128;

/// The first byte of a value.
mod tag {
    pub(super) const UNIT: u8 = 0;
    pub(super) const FALSE: u8 = 1;
    pub(super) const TRUE: u8 = 2;
    pub(super) const BYTE: u8 = 3;
    pub(super) const UNSIGNED: u8 = 4;
    pub(super) const NEGATIVE: u8 = 5;
    pub(super) const F32: u8 = 6;
    pub(super) const F64: u8 = 7;
    pub(super) const STRING: u8 = 8;
    pub(super) const BYTE_STRING: u8 = 9;
    pub(super) const NONE: u8 = 10;
    pub(super) const SOME: u8 = 11;
    pub(super) const SEQUENCE: u8 = 12;
    pub(super) const BYTE_SEQUENCE: u8 = 13;
    pub(super) const MAP: u8 = 14;
    pub(super) const STRUCT: u8 = 15;
    pub(super) const UNIT_VARIANT: u8 = 16;
    pub(super) const VARIANT: u8 = 17;
    /// Ends a sequence, a map or a struct.
    pub(super) const END: u8 = 18;
}

/// Introduces a name, which later occurrences give as this number plus its position, from 1. It
/// exceeds [`tag::END`], which may stand in the place of a field's name.
const NEW_NAME: u128 = tag::END as u128 + 1;

/// Why a value was not encoded or decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ValueError(Box<str>);

impl ValueError {
    #[cold]
    fn new(cause: impl Display) -> Self {
        Self(cause.to_string().into())
    }
}

impl serde::ser::Error for ValueError {
    fn custom<T: Display>(cause: T) -> Self {
        Self::new(cause)
    }
}

impl serde::de::Error for ValueError {
    fn custom<T: Display>(cause: T) -> Self {
        Self::new(cause)
    }
}

/// Appends the encoding of `value` to `prefix`.
pub fn encode_value<T: Serialize + ?Sized>(
    value: &T,
    prefix: Vec<u8>,
) -> Result<Vec<u8>, ValueError> {
    let mut encoder = Encoder::new(prefix);
    value.serialize(&mut encoder)?;
    Ok(encoder.into_bytes())
}

/// Like [`encode_value`], but fails if the receiver would decode another value than `value`.
///
/// A value that cannot be decoded at all passes, because the receiver reports that.
pub(crate) fn encode_message<T: Serialize + DeserializeOwned>(
    value: &T,
    prefix: Vec<u8>,
) -> Result<Vec<u8>, ValueError> {
    let start = prefix.len();
    let bytes = encode_value(value, prefix)?;
    if let Ok(decoded) = decode_reply(&bytes[start..]) {
        check_equivalence(value, &decoded)?;
    }
    Ok(bytes)
}

/// Fails if a `Serializer` can tell `decoded` from `original`.
pub(crate) fn check_equivalence<T: Serialize>(original: &T, decoded: &T) -> Result<(), ValueError> {
    if compute_fingerprint(original)? == compute_fingerprint(decoded)? {
        return Ok(());
    }
    Err(ValueError::new(
        "the value is decoded as another value, for example as an earlier variant of an `untagged` enum, \
         or with the default in an omitted field",
    ))
}

/// Decodes all of `bytes`, which come from another process.
pub fn decode_value<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, ValueError> {
    decode_losslessly(bytes, MAX_INPUT_DEPTH)
}

/// Does the same for a type that cannot be encoded, and may therefore drop a field that `serde` buffers.
pub(crate) fn decode_reply<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, ValueError> {
    Decoder::new(bytes, MAX_INPUT_DEPTH).decode_exactly(PhantomData)
}

/// Decodes all of `bytes`, which a replica has encoded from its own state, at any depth.
pub(crate) fn decode_state<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, ValueError> {
    decode_losslessly(bytes, usize::MAX)
}

fn decode_losslessly<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
    max_depth: usize,
) -> Result<T, ValueError> {
    let mut decoder = Decoder::new(bytes, max_depth);
    let value = decoder.decode_exactly(PhantomData)?;
    if decoder.is_buffered {
        fields::check_fields(bytes, &encode_value(&value, Vec::new())?)?;
    }
    Ok(value)
}

/// Decodes all of `bytes`, which are in the encoding of the first format.
pub(crate) fn decode_postcard<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, ValueError> {
    match postcard::take_from_bytes(bytes).map_err(ValueError::new)? {
        (value, []) => Ok(value),
        (_, remainder) => Err(ValueError::new(format_args!("{} bytes remain", remainder.len()))),
    }
}
