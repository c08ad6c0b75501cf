//! Compares a value with its decoding by `PartialEq`.
//!
//! Unlike a `Serializer`, that sees skipped fields, the variants of `untagged` enums, and whether the
//! order of a collection is part of the value.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::coverage::check_coverage;
use super::decoder::{Decoder, DecodingTrace};
use super::order::OrderCheck;
use super::{
    Limits, SetEncoding, ValueError, check_round_trip, compare_fingerprints, decode_losslessly,
    encode_value, encode_with_sets, tag,
};

/// Part of a reply, which replicas compare, so it must not change within a format.
pub const INEQUALITY_REMEDIES: &str = "if a field with `#[serde(skip)]` is a cache, implement \
    `PartialEq` to ignore it, and otherwise remove `skip`; give an `untagged` enum a tag; do not \
    deserialize a list in another order";

/// Appends the encoding of `value` to `prefix`. Fails if the receiver would decode another value than `value`.
///
/// A value that cannot be decoded at all passes, because the receiver reports that.
pub fn encode_message<T: Serialize + DeserializeOwned + PartialEq>(
    value: &T,
    prefix: Vec<u8>,
) -> Result<Vec<u8>, ValueError> {
    let start = prefix.len();
    let mut bytes = encode_with_sets(value, prefix, SetEncoding::Sorted)?;
    let mut decoder = Decoder::with_limits(&bytes[start..], Limits::REPLY);
    let Ok(decoded) = decoder.decode_exactly() else { return Ok(bytes) };
    if *value != decoded || compare_fingerprints(value, &decoded, OrderCheck::Strict).is_err() {
        compare_fingerprints(value, &decoded, OrderCheck::Disabled)?;
        drop(decoded);
        let encoding = verify_encoding(value, bytes.split_off(start), Limits::REPLY)?;
        bytes.extend(encoding);
    }
    Ok(bytes)
}

/// Like [`encode_message`], and also fails for a value that no comparison can verify.
///
/// A reply with a NaN results from a committed request, so only an input can be refused for it.
pub fn encode_comparable_message<T: Serialize + DeserializeOwned + PartialEq>(
    value: &T,
) -> Result<Vec<u8>, ValueError> {
    if T::ne(value, value) {
        return Err(ValueError::new(
            "the value does not equal itself, as with a NaN, so its decoding cannot be verified; send \
             `None` instead, or implement `PartialEq` with `total_cmp`",
        ));
    }
    encode_message(value, Vec::new())
}

/// Returns bytes from which an equal state is restored. `bytes` are the encoding of `state`, which has passed
/// [`check_verifiable`].
pub fn verify_comparable_state<T: Serialize + DeserializeOwned + PartialEq>(
    state: &T,
    bytes: Vec<u8>,
) -> Result<Vec<u8>, ValueError> {
    verify_encoding(state, bytes, Limits::NONE)
}

/// Fails if the decoding of `value` could lose data that no comparison would reveal. Every stored value must pass.
pub fn check_verifiable<T: Serialize + DeserializeOwned + PartialEq>(
    value: &T,
) -> Result<(), ValueError> {
    if T::eq(value, value) {
        return Ok(());
    }
    check_coverage(value, &encode_value(value, Vec::new())?).map_err(|cause| {
        ValueError::new(format_args!(
            "the value does not equal itself, as with a NaN, so its decoding cannot be verified, and \
             {cause}; store `None` instead of a NaN, or implement `PartialEq` with `total_cmp`"
        ))
    })
}

/// Returns `bytes`, after `tag::UNORDERED` if a receiver would otherwise refuse the order of an equal value.
fn verify_encoding<T: Serialize + DeserializeOwned + PartialEq>(
    original: &T,
    mut bytes: Vec<u8>,
    limits: Limits,
) -> Result<Vec<u8>, ValueError> {
    let (decoded, trace): (T, DecodingTrace) = decode_losslessly(&bytes, limits).or_else(|_| {
        bytes.insert(0, tag::UNORDERED);
        decode_losslessly(&bytes, limits)
    })?;
    if *original == decoded {
        // A `PartialEq` may ignore fields.
        compare_fingerprints(original, &decoded, OrderCheck::Disabled)?;
    } else if T::eq(original, original) {
        compare_fingerprints(original, &decoded, OrderCheck::Disabled)?;
        return Err(ValueError::new(format_args!(
            "the value is decoded as another value according to `PartialEq`: {INEQUALITY_REMEDIES}"
        )));
    } else if let [tag::UNORDERED, content @ ..] = &bytes[..] {
        check_round_trip(original, content, &decoded, &trace).map_err(|_| {
            ValueError::new(
                "the value is decoded in another order, and does not equal itself, as with a NaN, so \
                 `PartialEq` cannot accept that order; implement it with `total_cmp`",
            )
        })?;
    } else {
        // A value with a NaN equals no value, so only a `Serializer` can compare it.
        check_round_trip(original, &bytes, &decoded, &trace)?;
    }
    Ok(bytes)
}
