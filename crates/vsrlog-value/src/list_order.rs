//! Finds the lists in a typed state whose order is no part of it, because `into` or `with` wrote them from a
//! hashed collection. `journal/state-comparison.md` has the alternatives.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::digest::{IgnoredOrders, List, compute_unordered_digest, find_lists};
use super::trace::CollectionKind;
use super::typed_digest::{Encoding, MAX_GROUP_COUNT};

/// A map of two keys has the same order in all of this many decodings with probability 2^-32.
const MAX_DECODING_COUNT: usize = 32;
const MAX_DECODED_BYTES: usize = 1 << 20;

/// Returns a digest that covers the order of each list that affects the equality of `state`.
///
/// If a decoding reorders such a list, as with the keys and the values of a `HashMap` in two lists, the digest
/// covers the order of the lists that no decoding reorders.
pub fn compute_typed_state_digest<T: Serialize + DeserializeOwned + PartialEq>(
    state: &T,
) -> Option<u64> {
    let encoding = Encoding::encode_state(state)?;
    let (_, significant_offsets) = encoding.compute_digest::<T>()?;
    let unordered_types = find_unordered_types(state, &encoding)?;

    let compute_digest = |encoding: &Encoding, significant_offsets: &[usize]| {
        let offsets = find_offsets(encoding, &unordered_types);
        compute_list_digest(encoding, IgnoredOrders::Offsets(&offsets), significant_offsets)
    };

    let expected_digest = compute_digest(&encoding, &[]);
    let decoding_count = MAX_DECODING_COUNT.min(MAX_DECODED_BYTES.div_ceil(encoding.bytes.len()));
    let is_order_stable = (0..decoding_count)
        .filter_map(|_| encoding.reencode_bytes::<T>(&encoding.bytes))
        .all(|restored| compute_digest(&restored, &[]) == expected_digest);
    if is_order_stable {
        return compute_digest(&encoding, &significant_offsets);
    }
    let offsets = find_offsets(&encoding, &find_stable_types::<T>(&encoding, &unordered_types));
    compute_list_digest(&encoding, IgnoredOrders::AllExcept(&offsets), &significant_offsets)
}

/// Returns the type hashes of the lists and tuples, apart from `unordered_types`, whose order every decoding preserves.
fn find_stable_types<T: Serialize + DeserializeOwned>(
    encoding: &Encoding,
    unordered_types: &BTreeSet<u64>,
) -> BTreeSet<u64> {
    let lists = find_lists(&encoding.bytes).into_iter().flatten();
    let mut types =
        BTreeSet::from_iter(lists.map(|list| encoding.trace.get_collection(list.offset).type_hash));
    types.retain(|type_hash| !unordered_types.contains(type_hash));
    if types.len() > MAX_GROUP_COUNT {
        return BTreeSet::new();
    }
    for _ in 0..MAX_DECODING_COUNT {
        let Some(restored) = encoding.reencode_bytes::<T>(&encoding.bytes) else { break };
        let has_same_order = |types: &BTreeSet<u64>| {
            let [expected, actual] = [encoding, &restored].map(|encoding| {
                let offsets = find_offsets(encoding, types);
                compute_list_digest(encoding, IgnoredOrders::AllExcept(&offsets), &[])
            });
            expected == actual
        };
        if !has_same_order(&types) {
            types.retain(|&type_hash| has_same_order(&BTreeSet::from([type_hash])));
        }
    }
    types
}

/// Returns the type hashes of the lists that can be rotated without changing `state`.
fn find_unordered_types<T: DeserializeOwned + PartialEq>(
    state: &T,
    encoding: &Encoding,
) -> Option<BTreeSet<u64>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for list in find_lists(&encoding.bytes)? {
        let collection = encoding.trace.get_collection(list.offset);
        if matches!(collection.kind, CollectionKind::Other | CollectionKind::HashedIterator) {
            groups.entry(collection.type_hash).or_default().push(list);
        }
    }
    if groups.len() > MAX_GROUP_COUNT {
        return Some(BTreeSet::new());
    }
    groups.retain(|_, lists| {
        let mut bytes = encoding.bytes.clone();
        // Unlike a reversal, a rotation changes every list that has two different elements.
        for List { elements, first_element_size, .. } in lists {
            bytes[elements.clone()].rotate_left(*first_element_size);
        }
        encoding.inspect_decoding(&bytes, |decoded: &T| decoded == state) == Some(true)
    });
    Some(groups.into_keys().collect())
}

/// Returns the ascending offsets of the collections whose type hash is in `types`.
fn find_offsets(encoding: &Encoding, types: &BTreeSet<u64>) -> Vec<usize> {
    let collections = encoding.trace.collections.iter();
    collections
        .filter(|collection| types.contains(&collection.type_hash))
        .map(|collection| collection.offset)
        .collect()
}

fn compute_list_digest(
    encoding: &Encoding,
    ignored_orders: IgnoredOrders<'_>,
    significant_offsets: &[usize],
) -> Option<u64> {
    compute_unordered_digest(&encoding.bytes, ignored_orders, |entry| {
        significant_offsets.binary_search(&entry.range.start).is_ok()
    })
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, RandomState};

    use indexmap::IndexSet;
    use serde::{Deserialize, Deserializer, Serializer};

    use super::*;
    use crate::{compute_message_digest, encode_value};

    /// A set that is written as a list in its iteration order.
    struct ListedSet<T, S = RandomState>(HashSet<T, S>);

    impl<T: Eq + Hash, S: BuildHasher> PartialEq for ListedSet<T, S> {
        fn eq(&self, other: &Self) -> bool {
            self.0 == other.0
        }
    }

    impl<T: Serialize, S> Serialize for ListedSet<T, S> {
        fn serialize<W: Serializer>(&self, serializer: W) -> Result<W::Ok, W::Error> {
            Vec::from_iter(&self.0).serialize(serializer)
        }
    }

    impl<'de, T: Deserialize<'de> + Eq + Hash, S: BuildHasher + Default> Deserialize<'de>
        for ListedSet<T, S>
    {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
            Vec::deserialize(deserializer).map(|items| Self(HashSet::from_iter(items)))
        }
    }

    fn create_set<T: Eq + Hash, const N: usize>(elements: [T; N]) -> ListedSet<T> {
        ListedSet(HashSet::from(elements))
    }

    fn count_digests<T: Serialize + DeserializeOwned + PartialEq>(
        states: impl IntoIterator<Item = T>,
    ) -> usize {
        BTreeSet::from_iter(
            states.into_iter().map(|state| compute_typed_state_digest(&state).unwrap()),
        )
        .len()
    }

    #[test]
    fn two_hashed_elements_in_a_large_state_have_one_digest() {
        let create_state = |_| {
            let padding = "a".repeat(MAX_DECODED_BYTES);
            (padding, create_set([(1, 2), (2, 1)]), create_set([1_u8, 2]))
        };
        assert_eq!(count_digests((0..32).map(create_state)), 1);
    }

    #[test]
    fn capacity_of_a_set_with_a_fixed_hasher_does_not_change_the_digest() {
        let create_state = |capacity| {
            let hasher = BuildHasherDefault::<DefaultHasher>::default();
            let mut set = HashSet::with_capacity_and_hasher(capacity, hasher);
            set.extend(0..5);
            ListedSet(set)
        };
        assert_eq!(count_digests([0, 10, 100, 1000].map(create_state)), 1);
    }

    #[test]
    fn order_of_a_list_counts_beside_and_within_a_hashed_one() {
        let lists = || [[1, 2, 2, 1], [2, 1, 1, 2]].map(Vec::from).into_iter().cycle().take(20);
        assert_eq!(count_digests(lists().map(|list| (list, create_set([1, 2, 3])))), 2);
        assert_eq!(count_digests(lists().map(|list| create_set([list, vec![3]]))), 2);
        assert_eq!(count_digests(lists().map(IndexSet::<u8>::from_iter)), 2);
    }

    trait Map: Clone + FromIterator<(u32, u64)> + IntoIterator<Item = (u32, u64)> {}
    impl<S: BuildHasher + Clone + Default> Map for HashMap<u32, u64, S> {}

    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    #[serde(from = "(Vec<u32>, Vec<u64>)", into = "(Vec<u32>, Vec<u64>)")]
    struct Columns<M: Map>(M);

    impl<M: Map> From<(Vec<u32>, Vec<u64>)> for Columns<M> {
        fn from((keys, values): (Vec<u32>, Vec<u64>)) -> Self {
            Self(keys.into_iter().zip(values).collect())
        }
    }

    impl<M: Map> From<Columns<M>> for (Vec<u32>, Vec<u64>) {
        fn from(columns: Columns<M>) -> Self {
            columns.0.into_iter().unzip()
        }
    }

    /// An open bug: the bytes do not say which permutations the type undoes.
    #[test]
    #[should_panic(expected = "different states have one digest")]
    fn pairing_of_keys_and_values_in_two_lists_counts() {
        let create_state = |step: u64| {
            Columns(HashMap::<_, _>::from_iter(
                (0..20).map(|key| (key, u64::from(key) * step % 20)),
            ))
        };
        assert_eq!(count_digests([1, 3].map(create_state)), 2, "different states have one digest");
    }

    /// An open bug: no decoding shows that the order of these lists varies.
    #[test]
    #[should_panic(expected = "equal states have several digests")]
    fn keys_and_values_of_a_map_with_a_fixed_hasher_have_one_digest() {
        let create_state = |capacity| {
            let hasher = BuildHasherDefault::<DefaultHasher>::default();
            let mut map = HashMap::with_capacity_and_hasher(capacity, hasher);
            map.extend((0..20).map(|key| (key, u64::from(key))));
            Columns(map)
        };
        let digest_count = count_digests([0, 100, 1000].map(create_state));
        assert_eq!(digest_count, 1, "equal states have several digests");
    }

    /// An open bug: the digest of a reply covers the order of every list.
    #[test]
    #[should_panic(expected = "equal replies have several digests")]
    fn replies_with_a_listed_hash_set_have_one_digest() {
        let [first, second] = [(); 2].map(|()| {
            let reply = create_set::<_, 40>(std::array::from_fn(|index| index));
            compute_message_digest::<ListedSet<usize>>(&encode_value(&reply, Vec::new()).unwrap())
        });
        assert_eq!(first, second, "equal replies have several digests");
    }

    #[test]
    fn keys_and_values_in_two_lists_have_one_digest() {
        let states = (0..20).map(|_| Columns(HashMap::from([(1, 10), (2, 20), (3, 30)])));
        assert_eq!(count_digests(states.clone()), 1);
        let queues = [[1, 2, 3], [3, 2, 1]].map(Vec::<u32>::from).into_iter().cycle();
        assert_eq!(count_digests(states.zip(queues)), 2);
    }

    #[test]
    fn order_of_a_list_counts_beside_a_hashed_one_and_a_nan() {
        let queues = [[1, 2, 3], [3, 2, 1]].map(Vec::<u32>::from).into_iter().cycle().take(20);
        let states = queues.map(|queue| (f64::NAN, queue, create_set([(1, 2), (2, 1), (3, 4)])));
        assert_eq!(count_digests(states), 2);
    }
}
