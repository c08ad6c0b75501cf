//! The rules by which the requests, replies and checkpoints of the second format were accepted.
//!
//! They allowed a type to convert, reorder and deduplicate values, so a replay with that type must do the same.
//! The bytes do not show whether the type has changed since, so the application must declare that it has not.

use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::decoder::Decoder;
use super::document::{Document, Node, Position};
use super::encoder::Encoder;
use super::order::OrderCheck;
use super::trace::CollectionKind;
use super::{
    Limits, SetEncoding, ValueError, compare_fingerprints, decode_and_compare, decode_state,
    decode_value, encode_value, encode_with_sets, tag,
};

/// Decodes all of `bytes`, which are a committed request of the second format.
pub fn decode_second_format<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
    is_type_unchanged: bool,
) -> Result<T, ValueError> {
    // A client could send the current encoding with the old suffix.
    if bytes.starts_with(&[tag::UNORDERED]) {
        return decode_value(bytes);
    }
    let mut decoder = Decoder::with_limits(bytes, Limits::MESSAGE);
    let value: T = decoder.decode_exactly()?;
    if decoder.trace.has_ignored_values()
        || decoder.trace.is_buffered && has_dropped_key(bytes, &encode_value(&value, Vec::new())?)?
    {
        decode_value::<T>(bytes)?;
    }
    if !is_type_unchanged {
        check_unambiguous(&value, bytes)?;
    }
    Ok(value)
}

/// Decodes all of `bytes`, which are a state of the second format. Its own type may restore it in another order.
pub fn decode_second_format_state<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
    is_type_unchanged: bool,
) -> Result<T, ValueError> {
    let (value, _) = decode_and_compare(bytes, Limits::NONE, OrderCheck::Disabled)?;
    if !is_type_unchanged {
        check_unambiguous(&value, bytes)?;
    }
    Ok(value)
}

/// Fails if `value`, the decoding of `bytes`, is correct only if its type is the one that accepted them.
fn check_unambiguous<T: Serialize + DeserializeOwned>(
    value: &T,
    bytes: &[u8],
) -> Result<(), ValueError> {
    decode_state::<T>(bytes).and_then(|_| check_flattened_keys(value)).map_err(|cause| {
        ValueError::new(format_args!(
            "{cause}, and data of release a31b98e does not show whether its type has changed; start a \
             binary with the types of that time and `const HAS_UNCHANGED_TYPES: bool = true`, take a \
             checkpoint, and remove that constant; outside a `TypedStateMachine`, call \
             `read_unchanged_value` or `encoding::decode_unchanged_input`"
        ))
    })
}

/// Fails if a flattened map of `value` has a string key. The second format wrote a field in the same way.
fn check_flattened_keys(value: &impl Serialize) -> Result<(), ValueError> {
    let (bytes, trace) = Encoder::encode_with_trace(value)?;
    let mut document = Document::new(&bytes);
    // This reads the definitions of all names.
    document.read_node(Position::Offset(0))?;
    for map in trace.collections.iter().filter(|map| map.kind == CollectionKind::MergedMap) {
        let Node::Map(keys, _) = document.read_node(Position::Offset(map.offset))? else {
            continue;
        };
        for key in keys.into_iter().filter(|&key| !trace.is_field_name(key)) {
            if let Node::String(name) = document.read_node(key)? {
                return Err(ValueError::new(format_args!(
                    "the key `{name}` of a flattened map may have been a field"
                )));
            }
        }
    }
    Ok(())
}

/// A state of the second format is restored in any order without `tag::UNORDERED`.
pub fn remove_order_tag(mut bytes: Vec<u8>) -> Vec<u8> {
    if bytes.starts_with(&[tag::UNORDERED]) {
        bytes.remove(0);
    }
    bytes
}

/// Appends the reply to a request of the second format to `prefix`. Fails if it did at the commit.
pub fn encode_second_format_reply<T: Serialize + DeserializeOwned>(
    reply: &T,
    prefix: Vec<u8>,
) -> Result<Vec<u8>, ValueError> {
    let start = prefix.len();
    let bytes = encode_with_sets(reply, prefix, SetEncoding::Sequence)?;
    let mut decoder = Decoder::with_limits(&bytes[start..], Limits::MESSAGE);
    // An ignored value was a decoding error, which only the receiver reported.
    if let Ok(decoded) = decoder.decode_exactly()
        && !decoder.trace.has_ignored_values()
    {
        compare_fingerprints(reply, &decoded, OrderCheck::Disabled)?;
    }
    Ok(bytes)
}

/// Returns whether a field name or a string key is more frequent in `stored` than in `restored`.
fn has_dropped_key(stored: &[u8], restored: &[u8]) -> Result<bool, ValueError> {
    let restored_counts = count_keys(restored)?;
    Ok(count_keys(stored)?.iter().any(|(key, count)| restored_counts.get(key) < Some(count)))
}

fn count_keys(bytes: &[u8]) -> Result<BTreeMap<&str, u64>, ValueError> {
    let (mut document, mut counts) = (Document::new(bytes), BTreeMap::new());
    let mut pending = vec![(Position::Offset(0), false)];
    while let Some((position, is_key)) = pending.pop() {
        match document.read_node(position)? {
            Node::String(name) | Node::Variant(name, None) if is_key => {
                *counts.entry(name).or_default() += 1;
            }
            Node::Variant(name, Some(content)) => {
                pending.extend([(Position::Name(name), true), (content, false)]);
            }
            Node::Some(content) => pending.push((content, is_key)),
            Node::Sequence(elements) => {
                pending.extend(elements.into_iter().map(|position| (position, false)))
            }
            Node::Map(keys, values) => {
                pending.extend(keys.into_iter().map(|key| (key, true)));
                pending.extend(values.into_iter().map(|value| (value, false)));
            }
            _ => {}
        }
    }
    Ok(counts)
}
