//! Decides whether the order of a collection is part of its value.

use std::any::type_name;

use serde::Serialize;

use super::ValueError;
use super::fingerprint::compute_fingerprint;

/// A hashed collection of two elements has one order in all these decodings with a probability near 2^-32.
const DECODING_COUNT: usize = 32;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum OrderCheck {
    /// Only a collection for which [`is_hashed`] holds may have another order.
    Strict,
    /// So may the entries of a map that `flatten` or `tag` merges with fields, which hides its type.
    ExceptMergedMaps,
    /// Every collection may have another order.
    Disabled,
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
