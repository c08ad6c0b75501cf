//! Decides whether the order of a collection is part of its value.
//!
//! `flatten`, `into` and `with` hide the type of a hashed collection. It then shows by an order that
//! differs between decodings of the same bytes, which exempts only the collections at its path.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::document::{Document, Node, Position};
use super::encoder::Encoder;
use super::fingerprint::{hash_bytes, mix_hashes};
use super::trace::{CollectionKind, EncodingTrace};
use super::{ValueError, tag};

type Result<T = ()> = std::result::Result<T, ValueError>;

/// A hashed collection of two elements has one order in all these decodings with a probability near 2^-32.
const DECODING_COUNT: usize = 32;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum OrderCheck {
    /// Only a hashed collection may have another order.
    Strict,
    /// Every collection may have another order.
    Disabled,
}

/// Returns the name of `T` without its path and its parameters.
pub(super) fn get_base_name<T>() -> &'static str {
    strip_path(type_name::<T>())
}

/// Does the same for the type `name`.
pub(super) fn strip_path(name: &str) -> &str {
    let path = name.split('<').next().unwrap_or_default();
    // The name of a slice or an array begins with that of its elements.
    if path.contains('[') { "" } else { path.rsplit(':').next().unwrap_or_default() }
}

pub(super) fn is_hashed<T>() -> bool {
    matches!(get_base_name::<T>(), "HashMap" | "HashSet")
}

/// Returns whether `T` iterates over one hashed collection, as in `collect_seq(map.iter())`.
pub(super) fn is_hashed_iterator<T>() -> bool {
    let is_adapter = |path: &str| {
        path.starts_with("core::iter::")
            && matches!(
                path.rsplit(':').next(),
                Some("Map" | "Cloned" | "Copied" | "Filter" | "FilterMap")
            )
    };
    let source = type_name::<T>().split('<').find(|path| !is_adapter(path)).unwrap_or_default();
    ["std::collections::hash::", "hashbrown::"].iter().any(|prefix| source.starts_with(prefix))
}

/// Runs `check` with the paths at which a result of `decode_again` has another order than `decoded`, until it passes.
pub(super) fn check_with_varying_paths<T: Serialize>(
    decoded: &T,
    decode_again: impl Fn() -> Result<T>,
    check: impl Fn(&BTreeSet<u64>) -> Result,
) -> Result {
    let mut varying_paths = BTreeSet::new();
    let mut result = check(&varying_paths);
    let orders = PathOrders::compute_orders(decoded)?;
    for _ in 0..DECODING_COUNT {
        if result.is_ok() {
            break;
        }
        let (other, path_count) =
            (PathOrders::compute_orders(&decode_again()?)?, varying_paths.len());
        varying_paths.extend(orders.find_differences(&other, |sums| sums.all));
        if varying_paths.len() > path_count {
            result = check(&varying_paths);
        }
    }
    result
}

/// Fails unless only hashed collections have another order in `decoded` than in `original`.
///
/// The two values must differ in order, and in nothing else.
pub(super) fn check_reordering<T: Serialize>(
    original: &T,
    decoded: &T,
    decode_again: impl Fn() -> Result<T>,
) -> Result {
    let (orders, other) =
        (PathOrders::compute_orders(original)?, PathOrders::compute_orders(decoded)?);
    let reordered_paths = orders.find_differences(&other, |sums| sums.significant);
    // The sums are equal if collections at one path have exchanged their orders.
    let is_located = !orders.find_differences(&other, |sums| sums.all).is_empty();
    check_with_varying_paths(decoded, decode_again, |varying_paths| {
        if reordered_paths.is_subset(varying_paths) && (is_located || !varying_paths.is_empty()) {
            return Ok(());
        }
        Err(ValueError::new(
            "the value is decoded with the elements of a collection in another order",
        ))
    })
}

/// Sums of the order-dependent hashes of the collections at one path.
#[derive(Default)]
struct OrderSums {
    all: u64,
    /// Without hashed iterators, and merged maps whose keys are unsorted. Repeated decoding does not reveal a
    /// `HashMap` with a fixed hasher, and a `Deserialize` that sorts the keys still changes this sum.
    significant: u64,
}

struct PathOrders(BTreeMap<u64, OrderSums>);

impl PathOrders {
    fn compute_orders(value: &impl Serialize) -> Result<Self> {
        let (bytes, trace) = Encoder::encode_with_trace(value)?;
        let mut orders = Self(BTreeMap::new());
        orders.add_value(&mut Document::new(&bytes), &trace, Position::Offset(0))?;
        Ok(orders)
    }

    fn find_differences(&self, other: &Self, get_sum: fn(&OrderSums) -> u64) -> BTreeSet<u64> {
        let is_different =
            |path: &u64| self.0.get(path).map(get_sum) != other.0.get(path).map(get_sum);
        self.0.keys().copied().filter(is_different).collect()
    }

    /// Returns a hash of the value at `position` that depends on the order of no collection.
    fn add_value<'a>(
        &mut self,
        document: &mut Document<'a>,
        trace: &EncodingTrace,
        position: Position<'a>,
    ) -> Result<u64> {
        let (keys, values) = match document.read_node(position)?.expand_bytes() {
            Node::Scalar(tag, bits) => {
                return Ok(mix_hashes(tag.into(), hash_bytes(bits.to_le_bytes())));
            }
            Node::String(text) | Node::Variant(text, None) => return Ok(hash_bytes(text)),
            Node::Bytes(bytes) => return Ok(hash_bytes(bytes)),
            Node::Some(content) => (Vec::new(), vec![content]),
            Node::Variant(name, Some(content)) => (vec![Position::Name(name)], vec![content]),
            Node::Sequence(elements) => (Vec::new(), elements),
            Node::Map(keys, values) => (keys, values),
        };
        let (mut ordered_hash, mut unordered_hash) = (1, 1_u64);
        for (index, &value) in values.iter().enumerate() {
            let key = keys.get(index).map_or(Ok(0), |&key| self.add_value(document, trace, key))?;
            let part = mix_hashes(key, self.add_value(document, trace, value)?);
            ordered_hash = mix_hashes(ordered_hash, part);
            unordered_hash = unordered_hash.wrapping_add(part);
        }
        let Some(collection) = trace.find_collection(position) else { return Ok(ordered_hash) };
        let is_significant = match collection.kind {
            CollectionKind::Struct | CollectionKind::Tuple => return Ok(ordered_hash),
            CollectionKind::Hashed => return Ok(unordered_hash),
            CollectionKind::HashedIterator => false,
            CollectionKind::MergedMap => has_sorted_keys(document, trace, &keys)?,
            _ => true,
        };
        let sums = self.0.entry(collection.path).or_default();
        sums.all = sums.all.wrapping_add(ordered_hash);
        if is_significant {
            sums.significant = sums.significant.wrapping_add(ordered_hash);
        }
        Ok(unordered_hash)
    }
}

/// Returns whether the strings and the unsigned integers among `keys` ascend or descend. Field names do not count.
fn has_sorted_keys<'a>(
    document: &mut Document<'a>,
    trace: &EncodingTrace,
    keys: &[Position<'a>],
) -> Result<bool> {
    let mut comparable_keys = Vec::new();
    for &key in keys.iter().filter(|&&key| !trace.is_field_name(key)) {
        match document.read_node(key)? {
            Node::String(text) => comparable_keys.push((0, text)),
            Node::Scalar(tag::UNSIGNED, number) => comparable_keys.push((number, "")),
            _ => {}
        }
    }
    Ok(comparable_keys.is_sorted() || comparable_keys.iter().rev().is_sorted())
}
