//! The digest of a typed state or reply: that of its [bytes](super::digest), plus two distinctions that only its type shows.
//!
//! An empty field counts if the type omits another value of that field, and the order of a map counts if the type
//! preserves it. Both show in the decoding of modified bytes. `journal/comparing-two-releases.md` has the alternatives.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::decode_state;
use super::decoder::Decoder;
use super::digest::{Entry, IgnoredOrders, compute_refined_digest, compute_unordered_digest};
use super::encoder::Encoder;
use super::fingerprint::mix_hashes;
use super::trace::{Collection, CollectionKind, EncodingTrace};

/// A randomly hashed map keeps the order of two keys in this many decodings with a probability near 2^-40.
const PAIR_DECODING_COUNT: usize = 48;

/// Each group of fields or maps costs a decoding. A handwritten `Serialize` that passes data as a `str`, like a
/// name or a tag, has a group for each element, which would take quadratic time.
pub(super) const MAX_GROUP_COUNT: usize = 256;

/// The hashes by which replicas compare a state.
#[derive(Clone, Copy)]
pub struct StateDigests {
    /// Depends on the order of the elements of lists.
    pub ordered: u64,
    /// Ignores the order of every collection, since an application can encode a hashed one as any other.
    pub unordered: u64,
}

/// Returns `None` if `state` has no encoding, or is nested more deeply than a reply.
pub fn compute_state_digests<T: Serialize + DeserializeOwned>(state: &T) -> Option<StateDigests> {
    let encoding = Encoding::encode_state(state)?;
    let (ordered, offsets) = encoding.compute_digest::<T>()?;
    let unordered = encoding.compute_unordered_digest(&offsets)?;
    Some(StateDigests { ordered, unordered })
}

/// Returns the ordered digest of the `T` in `bytes`. It decodes them only if they have an empty field or a map entry.
pub fn compute_message_digest<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<u64> {
    let mut depends_on_type = false;
    let digest = compute_refined_digest(bytes, |entry| {
        depends_on_type |= entry.is_empty || !entry.is_field;
        false
    })?;
    if !depends_on_type {
        return Some(digest);
    }
    let Ok((message, _)) = decode_state::<T>(bytes) else { return Some(digest) };
    let encoding = Encoding::encode_state(&message)?;
    let (refined_digest, offsets) = encoding.compute_digest::<T>()?;
    // A decoding may reorder a list that was written from a hashed collection.
    Some(if offsets.is_empty() { digest } else { refined_digest })
}

pub(super) struct Encoding {
    pub(super) bytes: Vec<u8>,
    pub(super) trace: EncodingTrace,
}

impl Encoding {
    pub(super) fn encode_state(state: &impl Serialize) -> Option<Self> {
        Encoder::encode_with_trace(state).ok().map(|(bytes, trace)| Self { bytes, trace })
    }

    /// Returns the ordered digest, and the sorted offsets of the entries that only the type makes significant.
    pub(super) fn compute_digest<T: Serialize + DeserializeOwned>(
        &self,
    ) -> Option<(u64, Vec<usize>)> {
        let mut empty_fields = BTreeMap::<_, Vec<_>>::new();
        let mut map_entries = BTreeMap::<_, Vec<_>>::new();
        let digest = self.visit_entries(|Collection { type_hash, kind, .. }, entry| {
            if entry.is_field {
                if entry.is_empty {
                    empty_fields.entry((type_hash, entry.key_hash)).or_default().push(entry);
                }
            } else if !matches!(kind, CollectionKind::Hashed | CollectionKind::BTreeMap) {
                map_entries.entry(type_hash).or_default().push(entry);
            }
        })?;
        if empty_fields.len() + map_entries.len() > MAX_GROUP_COUNT {
            return Some((digest, Vec::new()));
        }
        empty_fields.retain(|&(type_hash, _), fields| self.omits_default::<T>(type_hash, fields));
        map_entries.retain(|&type_hash, entries| self.preserves_order::<T>(type_hash, entries));

        let entries = empty_fields.into_values().chain(map_entries.into_values()).flatten();
        let mut offsets = Vec::from_iter(entries.map(|entry| entry.range.start));
        if offsets.is_empty() {
            return Some((digest, offsets));
        }
        offsets.sort_unstable();
        let is_significant = |entry: Entry| offsets.binary_search(&entry.range.start).is_ok();
        Some((compute_refined_digest(&self.bytes, is_significant)?, offsets))
    }

    /// Returns [`StateDigests::unordered`]. `offsets` are those of [`compute_digest`](Self::compute_digest).
    fn compute_unordered_digest(&self, offsets: &[usize]) -> Option<u64> {
        compute_unordered_digest(&self.bytes, IgnoredOrders::AllExcept(&[]), |entry| {
            entry.is_field && offsets.binary_search(&entry.range.start).is_ok()
        })
    }

    /// Passes each field and map entry to `visit`, after those that it contains. Returns the digest of the bytes.
    fn visit_entries(&self, mut visit: impl FnMut(Collection, Entry)) -> Option<u64> {
        compute_refined_digest(&self.bytes, |entry| {
            visit(self.trace.get_collection(entry.collection_offset), entry);
            false
        })
    }

    pub(super) fn reencode_bytes<T: Serialize + DeserializeOwned>(
        &self,
        modified_bytes: &[u8],
    ) -> Option<Self> {
        self.inspect_decoding(modified_bytes, |state: &T| Self::encode_state(state))?
    }

    /// Passes the `T` in `modified_bytes` to `inspect`. In them, the definition of a name may be late or absent.
    pub(super) fn inspect_decoding<T: DeserializeOwned, R>(
        &self,
        modified_bytes: &[u8],
        inspect: impl FnOnce(&T) -> R,
    ) -> Option<R> {
        let mut decoder = Decoder::with_names(modified_bytes, self.trace.names.clone());
        // A correct `Deserialize` may panic at bytes that its `Serialize` never writes.
        catch_unwind(AssertUnwindSafe(|| Some(inspect(&decoder.decode_exactly().ok()?)))).ok()?
    }

    fn count_collections(&self, type_hash: u64) -> usize {
        self.trace.collections.iter().filter(|collection| collection.type_hash == type_hash).count()
    }

    fn count_fields(&self, type_hash: u64, key_hash: u64) -> usize {
        let mut count = 0;
        self.visit_entries(|collection, entry| {
            count += usize::from(collection.type_hash == type_hash && entry.key_hash == key_hash);
        });
        count
    }

    /// Returns whether `fields`, the empty occurrences of one field, stay absent if they are removed.
    fn omits_default<T: Serialize + DeserializeOwned>(
        &self,
        type_hash: u64,
        fields: &mut [Entry],
    ) -> bool {
        fields.sort_unstable_by_key(|field| field.range.start);
        let (mut bytes, mut offset) = (Vec::new(), 0);
        for Entry { range, .. } in &*fields {
            if range.start >= offset {
                bytes.extend_from_slice(&self.bytes[offset..range.start]);
                offset = range.end;
            }
        }
        bytes.extend_from_slice(&self.bytes[offset..]);
        let count_fields = |encoding: &Self| encoding.count_fields(type_hash, fields[0].key_hash);
        self.reencode_bytes::<T>(&bytes).is_some_and(|restored| {
            // Without a required field, a struct may become an `untagged` variant that only one release has.
            restored.bytes != self.bytes
                && restored.count_collections(type_hash) >= self.count_collections(type_hash)
                && count_fields(&restored) < count_fields(self)
        })
    }

    /// Returns whether the maps that consist of `entries` keep both their order and its reverse in a decoding.
    fn preserves_order<T: Serialize + DeserializeOwned>(
        &self,
        type_hash: u64,
        entries: &mut [Entry],
    ) -> bool {
        if split_into_maps(entries).all(|map| map.len() < 2) {
            return false;
        }
        let mut reversed_bytes = self.bytes.clone();
        let order = hash_order(entries);
        // An inner map is reversed before the entry that contains it moves.
        for map in split_into_maps(entries).rev() {
            reverse_entries(&mut reversed_bytes, map);
            map.reverse();
        }
        let inputs = [(&reversed_bytes, hash_order(entries)), (&self.bytes, order)];
        // Maps with equal keys may share a seed, so only disjoint pairs of keys are independent.
        let maps = split_into_maps(entries).filter(|map| map.len() > 1);
        let pair_count = BTreeSet::from_iter(maps.flatten().map(|entry| entry.key_hash)).len() / 2;
        let decoding_count = PAIR_DECODING_COUNT.div_ceil(pair_count.max(1)).max(inputs.len());
        inputs.iter().cycle().take(decoding_count).all(|&(bytes, expected_order)| {
            let Some(restored) = self.reencode_bytes::<T>(bytes) else { return false };
            let mut entries = Vec::new();
            restored.visit_entries(|collection, entry| {
                entries.extend(
                    (collection.type_hash == type_hash && !entry.is_field).then_some(entry),
                );
            });
            hash_order(&mut entries) == expected_order
        })
    }
}

/// Groups `entries` by the offset of their map, and keeps the order within each.
fn split_into_maps(entries: &mut [Entry]) -> impl DoubleEndedIterator<Item = &mut [Entry]> {
    entries.sort_by_key(|entry| entry.collection_offset);
    entries.chunk_by_mut(|first, second| first.collection_offset == second.collection_offset)
}

/// Returns a hash of the order within each map. It ignores the order of the maps.
fn hash_order(entries: &mut [Entry]) -> u64 {
    split_into_maps(entries)
        .map(|map| map.iter().map(|entry| entry.key_hash).fold(0, mix_hashes))
        .fold(0, u64::wrapping_add)
}

/// Reverses the order of the entries of `map` in `bytes`. With `flatten`, fields may lie between them.
fn reverse_entries(bytes: &mut [u8], map: &[Entry]) {
    let boundaries =
        Vec::from_iter(map.iter().flat_map(|entry| [entry.range.start, entry.range.end]));
    boundaries.windows(2).for_each(|pair| bytes[pair[0]..pair[1]].reverse());
    bytes[boundaries[0]..boundaries[boundaries.len() - 1]].reverse();
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use indexmap::IndexMap;
    use serde::ser::SerializeStruct;
    use serde::{Deserialize, Deserializer, Serializer};

    use super::*;
    use crate::{compute_digest, encode_value};

    #[derive(Serialize, Deserialize)]
    struct Account {
        #[serde(default = "u64::max_value", skip_serializing_if = "is_unlimited")]
        limit: u64,
        id: u64,
    }

    fn is_unlimited(limit: &u64) -> bool {
        *limit == u64::MAX
    }

    #[derive(Serialize, Deserialize)]
    struct Flattened<T> {
        #[serde(flatten)]
        content: T,
        rate: f64,
    }

    fn flatten_value<T>(content: T) -> Flattened<T> {
        Flattened { content, rate: f64::NAN }
    }

    /// Also asserts that a reply has the same digest as a state.
    fn compute_checked_digest<T: Serialize + DeserializeOwned>(value: &T) -> u64 {
        let digest = compute_state_digests(value).unwrap().ordered;
        let bytes = encode_value(value, Vec::new()).unwrap();
        assert_eq!(compute_message_digest::<T>(&bytes), Some(digest));
        digest
    }

    fn count_digests<T: Serialize + DeserializeOwned>(
        states: impl IntoIterator<Item = T>,
    ) -> usize {
        BTreeSet::from_iter(states.into_iter().map(|state| compute_checked_digest(&state))).len()
    }

    fn assert_unrefined(state: &(impl Serialize + DeserializeOwned)) {
        let expected = compute_digest(&encode_value(state, Vec::new()).unwrap()).unwrap();
        assert_eq!(compute_checked_digest(state), expected);
    }

    #[test]
    fn zero_differs_from_an_omitted_default() {
        #[derive(Serialize, Deserialize)]
        #[serde(tag = "kind")]
        enum Tagged {
            Required { limit: u64, id: u64 },
            Optional(Account),
        }
        let create_accounts = || [0, u64::MAX].map(|limit| Account { limit, id: 0 });
        assert_eq!(count_digests(create_accounts()), 2);
        assert_eq!(count_digests(create_accounts().map(flatten_value)), 2);
        let add_variant =
            |account| [Tagged::Required { limit: 0, id: 0 }, Tagged::Optional(account)];
        assert_eq!(count_digests(create_accounts().map(add_variant)), 2);

        let create_map = |limits: [u64; 3]| {
            HashMap::<u8, _>::from_iter((0..).zip(limits.map(|limit| Account { limit, id: 0 })))
        };
        let limits = [[0, u64::MAX, 5], [u64::MAX, 0, 5]];
        assert_eq!(count_digests(limits.into_iter().cycle().take(50).map(create_map)), 2);
    }

    #[test]
    fn unordered_digest_covers_an_omitted_default_but_no_order() {
        let compute_digest = |entries: [(u8, u64); 2]| {
            let accounts = entries.map(|(key, limit)| (key, Account { limit, id: 0 }));
            compute_state_digests(&IndexMap::from(accounts)).unwrap().unordered
        };
        assert_eq!(compute_digest([(1, 0), (2, 5)]), compute_digest([(2, 5), (1, 0)]));
        assert_ne!(compute_digest([(1, 0), (2, 5)]), compute_digest([(1, u64::MAX), (2, 5)]));
    }

    #[test]
    fn data_in_a_str_causes_no_decoding_for_each_element() {
        static DECODED_COUNT: AtomicUsize = AtomicUsize::new(0);
        #[derive(Deserialize)]
        struct User {
            #[serde(deserialize_with = "decode_name")]
            name: String,
            debt: u64,
        }
        fn decode_name<'de, D: Deserializer<'de>>(decoder: D) -> Result<String, D::Error> {
            DECODED_COUNT.fetch_add(1, Ordering::Relaxed);
            String::deserialize(decoder)
        }
        impl Serialize for User {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let mut fields = serializer.serialize_struct("User", 2)?;
                fields.serialize_field("name", self.name.as_str())?;
                fields.serialize_field("debt", &self.debt)?;
                fields.end()
            }
        }
        let users = Vec::from_iter((0..2000).map(|id| User { name: id.to_string(), debt: 0 }));
        assert!(compute_state_digests(&users).is_some());
        assert!(DECODED_COUNT.load(Ordering::Relaxed) <= users.len());
    }

    #[test]
    fn added_field_with_any_default_keeps_the_digest() {
        #[derive(Default, Serialize, Deserialize)]
        struct Extended {
            id: u64,
            #[serde(default)]
            fee: u64,
            #[serde(default = "u64::max_value")]
            limit: u64,
            note: Option<String>,
        }
        assert_unrefined(&(Extended::default(), Account { limit: u64::MAX, id: 0 }));
    }

    #[test]
    fn added_untagged_variant_keeps_the_digest() {
        #[derive(Serialize, Deserialize)]
        #[serde(untagged)]
        enum Job {
            Original { id: u64, fee: u64 },
            Added { id: u64 },
        }
        assert_unrefined(&Job::Original { id: 1, fee: 0 });
    }

    #[test]
    fn panic_at_an_absent_field_keeps_the_digest() {
        #[derive(Serialize, Deserialize)]
        #[serde(from = "BTreeMap<String, u64>")]
        struct Job {
            id: u64,
        }
        impl From<BTreeMap<String, u64>> for Job {
            fn from(fields: BTreeMap<String, u64>) -> Self {
                Self { id: fields["id"] }
            }
        }
        assert_unrefined(&Job { id: 0 });
    }

    fn create_map<M: FromIterator<(String, Account)>>(keys: &str) -> M {
        keys.chars().map(|key| (key.into(), Account { limit: 1, id: key.into() })).collect()
    }

    #[test]
    fn order_of_an_index_map_counts() {
        let create_maps =
            || ["ab", "ba", "abc", "acb", "cba", "ab"].map(create_map::<IndexMap<_, _>>);
        assert_eq!(count_digests(create_maps()), 5);
        assert_eq!(count_digests(create_maps().map(flatten_value)), 5);
        let create_entries = |map| [(1, map), (2, create_map("xy"))];
        assert_eq!(count_digests(create_maps().map(create_entries).map(IndexMap::from)), 5);
        assert_eq!(count_digests(create_maps().map(create_entries).map(HashMap::from)), 5);
    }

    #[test]
    fn order_of_a_hashed_or_sorted_map_does_not_count() {
        for keys in ["a", "ab", "cab", "dcab"].into_iter().cycle().take(2000) {
            assert_unrefined(&create_map::<HashMap<_, _>>(keys));
            assert_unrefined(&flatten_value(create_map::<HashMap<_, _>>(keys)));
            assert_unrefined(&flatten_value(create_map::<BTreeMap<_, _>>(keys)));
        }
    }
}
