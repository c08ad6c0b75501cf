//! The self-describing encoding of `serde` values in checkpoints and typed calls.
//!
//! A restored state must equal the captured one, so the encoding keeps every distinction of the
//! `serde` data model that a type can observe. CBOR and MessagePack do not: they read `Some(None)`
//! back as `None`. Fields and variants are stored by name, and a stored field that the type lacks is
//! an error. `journal/value-encoding.md` has the alternatives.
//!
//! A `serde` value is a tag byte and its content. A varint has 7 bits per byte, the lowest first, and at most 128 bits. A
//! *name* is the varint 19, a varint size and UTF-8 at its first occurrence, and afterwards the varint 20 + n for the name with
//! index n. Newtype structs are their content, and types choose their human-readable form.
//!
//! | Tag | Value | Content |
//! |---|---|---|
//! | 0, 1, 2 | Unit, false, true | |
//! | 3 | `u8` | The byte |
//! | 4, 5 | Another integer, not negative or negative | A varint of the value, or of -1 minus the value |
//! | 6, 7 | `f32`, `f64` | The IEEE 754 bytes |
//! | 8, 9 | A string or `char`, a byte string | A varint size and the bytes |
//! | 10, 11 | `None`, `Some` | Nothing, or a value |
//! | 12 | A sequence or tuple | Values, then the byte 18 |
//! | 13 | A sequence or tuple of only `u8` | A varint size and the bytes |
//! | 14, 15 | A map, a struct | Keys or names, each with its value, then the byte 18 |
//! | 16, 17 | A unit variant, another variant | A name; for 17, then a value |
//! | 19 | A `HashSet`, or a `BTreeSet` whose elements have names. A checkpoint in format 2 has tag 12 instead. | Values, then the byte 18 |
//! | 20 | The name of a field as the key of a map, as with `flatten`. Earlier data has tag 8 instead. | As for tag 8 |
//! | 21 | An outermost value that its type decodes in another order, and considers equal | The value |

#![forbid(unsafe_code)]

mod aliases;
mod byte_sequence;
mod comparison;
mod coverage;
mod decoder;
mod digest;
mod document;
mod encoder;
mod equality;
mod fingerprint;
mod list_order;
mod order;
mod second_format;
mod stack_limit;
#[cfg(test)]
mod tests;
mod trace;
mod tuple;
mod typed_digest;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::mem::discriminant;

use serde::Serialize;
use serde::de::DeserializeOwned;

use self::comparison::{Comparison, OrderExemption};
use self::decoder::{Decoder, DecodingTrace};
pub use self::digest::compute_digest;
use self::document::Document;
use self::encoder::Encoder;
pub use self::equality::{
    INEQUALITY_REMEDIES, check_verifiable, encode_comparable_message, encode_message,
    verify_comparable_state,
};
use self::fingerprint::compute_fingerprint;
pub use self::list_order::compute_typed_state_digest;
use self::order::{OrderCheck, check_reordering, check_with_varying_paths, get_base_name};
pub use self::second_format::{
    decode_second_format, decode_second_format_state, encode_second_format_reply, remove_order_tag,
};
use self::trace::EncodingTrace;
pub use self::typed_digest::{StateDigests, compute_message_digest, compute_state_digests};

/// The nesting of a value from another process. The decoder recurses once per level.
const MAX_INPUT_DEPTH: usize = 128;

/// The nesting of any encoded value. [`STATE_STACK_BYTES`] has about 1 KiB for each level.
const MAX_ENCODED_DEPTH: usize = 250_000;
/// The stack size of a thread that writes or restores a checkpoint.
pub const STATE_STACK_BYTES: usize = 256 << 20;

/// A new request or query may decode to this size, and [`MAX_EXPANSION_FACTOR`] times its own.
const BASE_DECODED_BYTES: usize = 16 << 20;
const MAX_EXPANSION_FACTOR: usize = 64;
/// The size that is assumed for an element in a buffer of `serde` if its content does not determine it.
/// An element that is encoded in 8 bytes raises the limit by as much.
const BUFFERED_ELEMENT_BYTES: usize = 8 * MAX_EXPANSION_FACTOR;

#[derive(Clone, Copy)]
struct Limits {
    max_depth: usize,
    /// It depends on the sizes of types, and so on the compiler. Committed data therefore has no such limit.
    max_decoded_bytes: usize,
    unknown_fields: UnknownFields,
}

/// Whether a struct may ignore a stored field.
#[derive(Clone, Copy, PartialEq)]
enum UnknownFields {
    Refused,
    /// Only if it cannot be a field of the type under another name or path.
    IgnoredUnlessMoved,
}

impl Limits {
    const NONE: Self = Self {
        max_depth: usize::MAX,
        max_decoded_bytes: usize::MAX,
        unknown_fields: UnknownFields::Refused,
    };
    const MESSAGE: Self = Self { max_depth: MAX_INPUT_DEPTH, ..Self::NONE };
    /// A reply may contain a request that has the maximum depth.
    const REPLY: Self = Self { max_depth: 2 * MAX_INPUT_DEPTH, ..Self::NONE };

    fn compute_for_input(bytes: &[u8]) -> Self {
        let expanded_bytes = bytes.len().saturating_mul(MAX_EXPANSION_FACTOR);
        Self {
            max_decoded_bytes: expanded_bytes.saturating_add(BASE_DECODED_BYTES),
            ..Self::MESSAGE
        }
    }
}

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
    /// A `HashSet`, or a `BTreeSet` whose order depends on the declaration order of fields or variants.
    pub(super) const SET: u8 = 19;
    /// A string that is the name of a field among the keys of a map, as with `flatten`.
    pub(super) const FIELD_NAME: u8 = 20;
    /// Precedes an outermost value that its own type decodes in another order, and considers equal.
    pub(super) const UNORDERED: u8 = 21;
}

/// How sets and hashed maps are written.
#[derive(Clone, Copy, PartialEq)]
pub enum SetEncoding {
    /// Each set has a tag, and keeps its order of iteration.
    Tagged,
    /// Like `Tagged`, with each `HashMap` and `HashSet` in the order of its encoded keys.
    Sorted,
    /// As in the second format, which also lacks `tag::FIELD_NAME`.
    Sequence,
}

/// Introduces a name, which later occurrences give as this number plus its position, from 1. It
/// exceeds [`tag::END`], which may stand in the place of a field's name.
const NEW_NAME: u128 = tag::END as u128 + 1;

/// Returns the element of `names` to which `number` refers.
fn find_name<T: Copy>(names: &[T], number: u128) -> Result<T, ValueError> {
    let index = usize::try_from(number.wrapping_sub(NEW_NAME + 1)).unwrap_or(usize::MAX);
    let name = names.get(index).copied();
    name.ok_or_else(|| ValueError::new(format_args!("name {number} is undefined")))
}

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
    encode_with_sets(value, prefix, SetEncoding::Tagged)
}

/// Like [`encode_value`], with a choice of the encoding of sets.
pub fn encode_with_sets<T: Serialize + ?Sized>(
    value: &T,
    prefix: Vec<u8>,
    set_encoding: SetEncoding,
) -> Result<Vec<u8>, ValueError> {
    let mut encoder = Encoder::new(prefix, set_encoding);
    value.serialize(&mut encoder)?;
    Ok(encoder.into_bytes())
}

/// Returns `bytes`, or fails unless [`decode_state`] restores `state` from them.
pub fn verify_state<T: Serialize + DeserializeOwned>(
    state: &T,
    bytes: Vec<u8>,
) -> Result<Vec<u8>, ValueError> {
    let (decoded, trace) = decode_losslessly(&bytes, Limits::NONE)?;
    check_round_trip(state, &bytes, &decoded, &trace)?;
    Ok(bytes)
}

/// Fails if `decoded`, the value of `bytes`, is another `untagged` variant than `original`, or if a
/// `Serializer` can tell them apart by more than the order of hashed collections.
fn check_round_trip<T: Serialize + DeserializeOwned>(
    original: &T,
    bytes: &[u8],
    decoded: &T,
    trace: &DecodingTrace,
) -> Result<(), ValueError> {
    // Other enums that write no variant, such as `Cow`, have several representations of one value.
    let may_be_untagged = trace.is_buffered && get_base_name::<T>() != "Cow";
    if may_be_untagged && discriminant(original) != discriminant(decoded) {
        return Err(create_mismatch_error());
    }
    compare_fingerprints(original, decoded, OrderCheck::Strict).or_else(|_| {
        compare_fingerprints(original, decoded, OrderCheck::Disabled)?;
        check_reordering(original, decoded, || Decoder::new(bytes).decode_exactly())
    })
}

fn compare_fingerprints<T: Serialize>(
    original: &T,
    decoded: &T,
    order_check: OrderCheck,
) -> Result<(), ValueError> {
    let is_equal =
        compute_fingerprint(original, order_check)? == compute_fingerprint(decoded, order_check)?;
    if is_equal { Ok(()) } else { Err(create_mismatch_error()) }
}

fn create_mismatch_error() -> ValueError {
    ValueError::new(
        "the value is decoded as another value, for example as an earlier variant of an `untagged` \
         enum, in another order, or with the default in an omitted or skipped field",
    )
}

/// Decodes all of `bytes`, which a replica has admitted to the log.
pub fn decode_value<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, ValueError> {
    decode_losslessly(bytes, Limits::MESSAGE).map(|(value, _)| value)
}

/// Decodes all of `bytes`, which a replica has sent. A newer replica may have added fields.
pub fn decode_reply<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, ValueError> {
    decode_losslessly(
        bytes,
        Limits { unknown_fields: UnknownFields::IgnoredUnlessMoved, ..Limits::REPLY },
    )
    .map(|(value, _)| value)
}

/// Decodes all of `bytes`, which come from a client, in bounded memory.
pub fn decode_untrusted<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, ValueError> {
    decode_losslessly(bytes, Limits::compute_for_input(bytes)).map(|(value, _)| value)
}

/// Decodes all of `bytes`, which a replica has encoded from its own state, at any depth.
///
/// Also returns whether `serde` has buffered a part of the value, as it does for a flattened map.
pub fn decode_state<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
) -> Result<(T, bool), ValueError> {
    decode_losslessly(bytes, Limits::NONE).map(|(value, trace)| (value, trace.is_buffered))
}

/// Decodes the fields that `T` has from `bytes`, which encode a struct of the library, and skips all others.
pub fn decode_fields<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, ValueError> {
    let bytes = bytes.strip_prefix(&[tag::UNORDERED]).unwrap_or(bytes);
    Decoder::with_limits(bytes, Limits::NONE).decode_exactly()
}

fn decode_losslessly<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
    limits: Limits,
) -> Result<(T, DecodingTrace), ValueError> {
    decode_and_compare(bytes, limits, OrderCheck::Strict)
}

fn decode_and_compare<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
    limits: Limits,
    order_check: OrderCheck,
) -> Result<(T, DecodingTrace), ValueError> {
    let (bytes, order_check) = match bytes {
        [tag::UNORDERED, bytes @ ..] => (bytes, OrderCheck::Disabled),
        _ => (bytes, order_check),
    };
    let mut decoder = Decoder::with_limits(bytes, limits);
    let value: T = decoder.decode_exactly()?;
    if encode_value(&value, Vec::with_capacity(bytes.len()))? != bytes {
        let (restored, trace) = Encoder::encode_with_trace(&value)?;
        let decode_again = || Decoder::with_limits(bytes, limits).decode_exactly();
        let compare = |resolved_names: &BTreeMap<_, _>| {
            let check_encodings = |exemption: OrderExemption<'_>| {
                let stored = (Document::with_resolved_names(bytes, resolved_names), &decoder.trace);
                let restored = (Document::new(&restored), &trace);
                Comparison::check_encodings(stored, restored, exemption, limits.unknown_fields)
            };
            let check_paths = |paths: &BTreeSet<u64>| check_encodings(OrderExemption::Paths(paths));
            let Err(error) = check_paths(&BTreeSet::new()) else { return Ok(()) };
            check_encodings(OrderExemption::All).map_err(|_| error)?;
            match order_check {
                OrderCheck::Strict => check_with_varying_paths(&value, decode_again, check_paths),
                OrderCheck::Disabled => Ok(()),
            }
        };
        compare(&BTreeMap::new()).or_else(|error| {
            resolve_aliases::<T>(bytes, &restored, &trace)
                .map_or(Err(error), |names| compare(&names))
        })?;
    }
    Ok((value, decoder.trace))
}

/// Returns by offset the names that `T` writes for the aliases in `stored`, if it has any.
///
/// `stored` has already been decoded within its limits, and `restored` is the encoding of the result.
fn resolve_aliases<T: DeserializeOwned>(
    stored: &[u8],
    restored: &[u8],
    encoding: &EncodingTrace,
) -> Option<BTreeMap<usize, &'static str>> {
    let trace_names = |bytes| Decoder::new(bytes).trace_names::<T>();
    let trace_replacement =
        |offset, name| Decoder::new(stored).trace_replacement::<T>(offset, name);
    let restored = (&trace_names(restored)?, encoding);
    Some(trace_names(stored)?.resolve_aliases(restored, trace_replacement))
        .filter(|aliases| !aliases.is_empty())
}

/// Decodes all of `bytes`, which are in the encoding of the first format.
pub fn decode_postcard<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, ValueError> {
    match postcard::take_from_bytes(bytes).map_err(ValueError::new)? {
        (value, []) => Ok(value),
        (_, remainder) => Err(ValueError::new(format_args!("{} bytes remain", remainder.len()))),
    }
}
