//! A hash of an encoded value that a compatible change of its type preserves, so that two releases of an
//! application can compare their results.
//!
//! It ignores the width of a number, the order of fields, map entries and set elements, and every *empty*
//! field. A value is empty if it is zero, `false`, `None`, `()`, a string or collection without content, or a
//! struct of empty fields. Digests are part of the replicated state, so they must not change within a format.

use std::ops::Range;

use super::decoder::Decoder;
use super::fingerprint::hash_bytes;
use super::{Limits, NEW_NAME, ValueError, find_name, tag};

#[derive(Clone, Copy)]
struct Digest {
    hash: u64,
    is_empty: bool,
}

impl Digest {
    /// `content` is zero for an empty value of the kind `tag`.
    fn new(tag: u8, content: u128) -> Self {
        let mut bytes = [tag; 17];
        bytes[1..].copy_from_slice(&content.to_le_bytes());
        Self { hash: hash_bytes(bytes), is_empty: content == 0 }
    }

    fn from_bytes(tag: u8, bytes: &[u8]) -> Self {
        Self { is_empty: bytes.is_empty(), ..Self::new(tag, hash_bytes(bytes).into()) }
    }

    fn from_pair(tag: u8, first: Self, second: Self) -> Self {
        Self::new(tag, u128::from(first.hash) << 64 | u128::from(second.hash))
    }
}

/// A field of a struct, or an entry of a map.
pub(super) struct Entry {
    pub(super) collection_offset: usize,
    /// The bytes of its key and its value.
    pub(super) range: Range<usize>,
    pub(super) key_hash: u64,
    pub(super) is_field: bool,
    pub(super) is_empty: bool,
}

/// Where the elements of a sequence with several elements are.
pub(super) struct List {
    pub(super) offset: usize,
    pub(super) elements: Range<usize>,
    pub(super) first_element_size: usize,
}

/// The sequences whose order does not count.
#[derive(Clone, Copy)]
pub(super) enum IgnoredOrders<'a> {
    /// Those at these ascending offsets.
    Offsets(&'a [usize]),
    /// All but those at these ascending offsets, and also the order of the bytes in a string.
    AllExcept(&'a [usize]),
}

impl IgnoredOrders<'_> {
    const NONE: Self = Self::Offsets(&[]);

    fn contains_offset(self, offset: usize) -> bool {
        match self {
            Self::Offsets(offsets) => offsets.binary_search(&offset).is_ok(),
            Self::AllExcept(offsets) => offsets.binary_search(&offset).is_err(),
        }
    }
}

struct DigestReader<'a, F> {
    decoder: Decoder<'a>,
    names: Vec<Digest>,
    ignored_orders: IgnoredOrders<'a>,
    lists: Option<&'a mut Vec<List>>,
    is_significant: F,
}

impl<F: FnMut(Entry) -> bool> DigestReader<'_, F> {
    fn take_name(&mut self) -> Result<Digest, ValueError> {
        let number = self.decoder.take_varint()?;
        if number != NEW_NAME {
            return find_name(&self.names, number);
        }
        let name = Digest::from_bytes(tag::STRING, self.decoder.take_sized()?);
        self.names.push(name);
        Ok(name)
    }

    fn take_value(&mut self, max_depth: usize) -> Result<Digest, ValueError> {
        let max_depth = max_depth
            .checked_sub(1)
            .ok_or_else(|| ValueError::new("the value exceeds max_depth"))?;
        let digest_float = |value: f64| Digest::new(tag::F64, value.to_bits().into());
        let decoder = &mut self.decoder;
        let offset = decoder.get_offset();
        let [tag] = decoder.take_array()?;
        Ok(match tag {
            tag::UNIT | tag::FALSE | tag::NONE => Digest::new(tag, 0),
            tag::TRUE => Digest::new(tag, 1),
            tag::BYTE => Digest::new(tag::UNSIGNED, decoder.take_array::<1>()?[0].into()),
            tag::UNSIGNED => Digest::new(tag, decoder.take_varint()?),
            // The content of -1 is zero.
            tag::NEGATIVE => Digest { is_empty: false, ..Digest::new(tag, decoder.take_varint()?) },
            tag::F32 => digest_float(f32::from_le_bytes(decoder.take_array()?).into()),
            tag::F64 => digest_float(f64::from_le_bytes(decoder.take_array()?)),
            tag::STRING | tag::BYTE_STRING | tag::BYTE_SEQUENCE
                if self.ignored_orders.contains_offset(offset) =>
            {
                let mut bytes = decoder.take_sized()?.to_vec();
                bytes.sort_unstable();
                Digest::from_bytes(tag::BYTE_STRING, &bytes)
            }
            tag::STRING | tag::FIELD_NAME => Digest::from_bytes(tag::STRING, decoder.take_sized()?),
            tag::BYTE_STRING | tag::BYTE_SEQUENCE => {
                let (bytes, end) = (decoder.take_sized()?, decoder.get_offset());
                if tag == tag::BYTE_SEQUENCE {
                    self.record_list(offset, end - bytes.len()..end, 1);
                }
                Digest::from_bytes(tag::BYTE_STRING, bytes)
            }
            tag::SOME => Digest::new(tag, self.take_value(max_depth)?.hash.into()),
            tag::UNIT_VARIANT => Digest::new(tag, self.take_name()?.hash.into()),
            tag::VARIANT => Digest::from_pair(tag, self.take_name()?, self.take_value(max_depth)?),
            tag::SEQUENCE | tag::SET | tag::MAP | tag::STRUCT => {
                self.take_collection(tag, max_depth)?
            }
            _ => return Err(ValueError::new(format_args!("tag {tag} does not begin a value"))),
        })
    }

    fn record_list(&mut self, offset: usize, elements: Range<usize>, first_element_size: usize) {
        if let Some(lists) = &mut self.lists
            && elements.len() > first_element_size
        {
            lists.push(List { offset, elements, first_element_size });
        }
    }

    fn take_collection(&mut self, tag: u8, max_depth: usize) -> Result<Digest, ValueError> {
        let (mut sum, mut index) = (0_u128, 0_u128);
        let collection_offset = self.decoder.get_offset() - 1;
        let is_ordered = !self.ignored_orders.contains_offset(collection_offset);
        let mut first_element_size = 0;
        while self.decoder.peek_tag()? != tag::END {
            let start = self.decoder.get_offset();
            let (is_field, mut key) = match tag {
                tag::STRUCT => (true, self.take_name()?),
                tag::MAP => {
                    (self.decoder.peek_tag()? == tag::FIELD_NAME, self.take_value(max_depth)?)
                }
                tag::SEQUENCE if is_ordered => (false, Digest::new(tag, index)),
                _ => (false, Digest::new(tag, 0)),
            };
            let value = self.take_value(max_depth)?;
            if index == 0 {
                first_element_size = self.decoder.get_offset() - start;
            }
            let is_significant = matches!(tag, tag::STRUCT | tag::MAP)
                && (self.is_significant)(Entry {
                    collection_offset,
                    range: start..self.decoder.get_offset(),
                    key_hash: key.hash,
                    is_field,
                    is_empty: value.is_empty,
                });
            if is_significant && !is_field {
                key = Digest::from_pair(tag, key, Digest::new(tag, index));
            }
            if is_significant || !(is_field && value.is_empty) {
                sum += u128::from(Digest::from_pair(tag::END, key, value).hash);
            }
            index += u128::from(!is_field);
        }
        if tag == tag::SEQUENCE {
            let elements = collection_offset + 1..self.decoder.get_offset();
            self.record_list(collection_offset, elements, first_element_size);
        }
        self.decoder.take_array::<1>()?;
        Ok(Digest::new(if tag == tag::STRUCT { tag::MAP } else { tag }, sum))
    }
}

/// Returns the digest of the value in `bytes`, or `None` if they are malformed or nested more deeply than a reply.
pub fn compute_digest(bytes: &[u8]) -> Option<u64> {
    compute_refined_digest(bytes, |_| false)
}

/// Like [`compute_digest`], but an empty field or the index of a map entry counts if it satisfies `is_significant`.
pub(super) fn compute_refined_digest(
    bytes: &[u8],
    is_significant: impl FnMut(Entry) -> bool,
) -> Option<u64> {
    compute_unordered_digest(bytes, IgnoredOrders::NONE, is_significant)
}

/// Like [`compute_refined_digest`], and also ignores the order of the sequences in `ignored_orders`.
pub(super) fn compute_unordered_digest(
    bytes: &[u8],
    ignored_orders: IgnoredOrders<'_>,
    is_significant: impl FnMut(Entry) -> bool,
) -> Option<u64> {
    read_digest(bytes, ignored_orders, None, is_significant)
}

/// Returns the sequences in `bytes` that have several elements, each after those that it contains.
pub(super) fn find_lists(bytes: &[u8]) -> Option<Vec<List>> {
    let mut lists = Vec::new();
    read_digest(bytes, IgnoredOrders::NONE, Some(&mut lists), |_| false)?;
    Some(lists)
}

fn read_digest(
    bytes: &[u8],
    ignored_orders: IgnoredOrders<'_>,
    lists: Option<&mut Vec<List>>,
    is_significant: impl FnMut(Entry) -> bool,
) -> Option<u64> {
    let bytes = bytes.strip_prefix(&[tag::UNORDERED]).unwrap_or(bytes);
    let mut reader = DigestReader {
        decoder: Decoder::new(bytes),
        names: Vec::new(),
        ignored_orders,
        lists,
        is_significant,
    };
    let digest = reader.take_value(Limits::REPLY.max_depth).ok()?;
    (reader.decoder.count_remaining_bytes() == 0).then_some(digest.hash)
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet, HashMap};
    use std::time::Duration;

    use serde::Serialize;

    use super::*;
    use crate::encode_value;

    #[derive(Serialize)]
    struct Old<T> {
        id: u8,
        amount: T,
    }

    #[derive(Default, Serialize)]
    struct New {
        amount: i64,
        fee: u64,
        id: u64,
        note: String,
        limit: Option<u64>,
        tags: Vec<String>,
        rates: BTreeMap<u8, f64>,
        delay: Duration,
        is_frozen: bool,
    }

    fn digest_value(value: impl Serialize) -> u64 {
        compute_digest(&encode_value(&value, Vec::new()).unwrap()).unwrap()
    }

    fn digest_field(amount: impl Serialize) -> u64 {
        digest_value(Old { id: 1, amount })
    }

    #[test]
    fn compatible_types_have_one_fixed_digest() {
        #[derive(Serialize)]
        struct Flattened {
            #[serde(flatten)]
            inner: New,
        }
        let inner = New { id: 1, amount: 7, ..New::default() };
        let digests = [digest_field(7_u8), digest_value(&inner), digest_value(Flattened { inner })];
        assert_eq!(digests, [8_481_444_645_114_319_829; 3]);

        let entries = (0..100).map(|key| (key, key + 1));
        let hashed = digest_value(HashMap::<_, _>::from_iter(entries.clone()));
        assert_eq!(hashed, digest_value(BTreeMap::from_iter(entries)));
    }

    #[test]
    fn different_values_have_different_digests() {
        let digests = [
            digest_field(0),
            digest_field(-1),
            digest_field(2),
            digest_value(Old { id: 2, amount: 1 }),
            digest_value(Old { id: 0, amount: 1 }),
            digest_field(true),
            digest_field(-0.0),
            digest_field("\0"),
            digest_field(Some(0)),
            digest_field(Some(None::<u8>)),
            digest_field(Ok::<(), ()>(())),
            digest_field(Err::<(), ()>(())),
            digest_field(vec![0_u8]),
            digest_field(vec![0]),
            digest_field(vec![0, 0]),
            digest_field(vec![0, 1]),
            digest_field(vec![1, 0]),
            digest_field(BTreeMap::from([("first", 0)])),
            digest_field(BTreeMap::from([("first", 1), ("second", 2)])),
            digest_field(BTreeMap::from([("first", 2), ("second", 1)])),
        ];
        assert_eq!(BTreeSet::from(digests).len(), digests.len());
    }

    #[test]
    fn unordered_digest_ignores_the_order_of_elements_but_not_their_count() {
        fn digest_list<T: Serialize + From<u8>>(elements: [u8; 3]) -> u64 {
            let value =
                Old { id: 1, amount: elements.map(T::from).into_iter().collect::<Vec<_>>() };
            compute_unordered_digest(
                &encode_value(&value, Vec::new()).unwrap(),
                IgnoredOrders::AllExcept(&[]),
                |_| false,
            )
            .unwrap()
        }
        for digest_list in [digest_list::<u8>, digest_list::<u64>] {
            assert_eq!(digest_list([1, 1, 2]), digest_list([2, 1, 1]));
            assert_ne!(digest_list([1, 1, 2]), digest_list([1, 2, 2]));
        }
    }

    #[test]
    fn malformed_or_deep_bytes_have_no_digest() {
        for bytes in [&[][..], &[tag::UNIT; 2], &[tag::STRUCT], &[tag::END], &[tag::SOME; 1 << 20]]
        {
            assert_eq!(compute_digest(bytes), None);
        }
    }
}
