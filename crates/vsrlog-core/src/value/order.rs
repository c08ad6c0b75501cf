//! Decides whether the order of a collection is part of its value.

use std::any::type_name;

use serde::Serialize;

use super::document::{Document, Node, Position};
use super::fingerprint::compute_fingerprint;
use super::{ValueError, encode_value};

/// A hashed collection of two elements has one order in all these decodings with a probability near 2^-32.
const DECODING_COUNT: usize = 32;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum OrderCheck {
    /// Only a collection for which [`is_hashed`] holds may have another order.
    Strict,
    /// So may the entries of a map that `flatten` or `tag` merges with fields, which hides its type.
    ExceptMergedMaps,
    /// Like `ExceptMergedMaps`, but only if the keys are strings in neither ascending nor descending order.
    /// A `Deserialize` that sorts the entries thus still makes a difference.
    ExceptUnsortedMergedMaps,
    /// Every collection may have another order.
    Disabled,
}

/// How the successive keys of a map compare.
#[derive(Default)]
pub(super) struct KeyOrder {
    previous_key: Option<String>,
    has_ascent: bool,
    has_descent: bool,
}

impl KeyOrder {
    /// Ignores a `key` that is not encoded as a string.
    pub(super) fn add_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), ValueError> {
        let bytes = encode_value(key, Vec::new())?;
        if let Node::String(key) = Document::new(&bytes).read_node(Position::Offset(0))?
            && let Some(previous_key) = self.previous_key.replace(key.to_owned())
        {
            self.has_ascent |= previous_key.as_str() < key;
            self.has_descent |= previous_key.as_str() > key;
        }
        Ok(())
    }

    pub(super) fn is_unsorted(&self) -> bool {
        self.has_ascent && self.has_descent
    }
}

/// Returns the name of `T` without its path and its parameters.
pub(super) fn get_base_name<T>() -> &'static str {
    let path = type_name::<T>().split('<').next().unwrap_or_default();
    // The name of a slice or an array begins with that of its elements.
    if path.contains('[') { "" } else { path.rsplit(':').next().unwrap_or_default() }
}

pub(super) fn is_hashed<T>() -> bool {
    matches!(get_base_name::<T>(), "HashMap" | "HashSet")
}

/// Runs `compare` strictly, unless `decoded` has a hashed collection that its `Serialize` does not
/// reveal. Such a one shows by another order in a result of `decode_again`.
pub(super) fn compare_in_order<T: Serialize>(
    decoded: &T,
    decode_again: impl Fn() -> Result<T, ValueError>,
    compare: impl Fn(OrderCheck) -> Result<(), ValueError>,
) -> Result<(), ValueError> {
    let Err(error) = compare(OrderCheck::Strict) else { return Ok(()) };
    if compare(OrderCheck::Disabled).is_ok() {
        let fingerprint = compute_fingerprint(decoded, OrderCheck::Strict)?;
        for _ in 0..DECODING_COUNT {
            if compute_fingerprint(&decode_again()?, OrderCheck::Strict)? != fingerprint {
                return Ok(());
            }
        }
    }
    Err(error)
}
