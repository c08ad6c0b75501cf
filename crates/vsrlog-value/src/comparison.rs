//! Finds stored data that a type has dropped, converted or reordered without the decoder's knowledge.
//!
//! `serde` skips fields and converts numbers in the buffer of a flattened struct or of an untagged or
//! internally tagged enum, and any `Deserialize` may discard what it has read. A decoded value is
//! therefore encoded again, and must have each stored value at the same path. It may have more fields.

use std::collections::{BTreeMap, BTreeSet};

use super::decoder::DecodingTrace;
use super::document::{Document, Node, Position};
use super::fingerprint::{hash_bytes, mix_hashes};
use super::trace::{CollectionKind, EncodingTrace};
use super::{UnknownFields, ValueError};

type Result<T = ()> = std::result::Result<T, ValueError>;

/// The collections that may have another order although their type does not show it. So may all that
/// they contain, because elements are matched by a hash without order. A `BTreeSet` is never exempt.
#[derive(Clone, Copy)]
pub(super) enum OrderExemption<'a> {
    Paths(&'a BTreeSet<u64>),
    All,
}

/// The bytes that were decoded, and the encoding of the result.
pub(super) struct Comparison<'a> {
    stored: Document<'a>,
    decoding: &'a DecodingTrace,
    restored: Document<'a>,
    encoding: &'a EncodingTrace,
    exemption: OrderExemption<'a>,
    /// The fields, string keys and variants that lead to the current value.
    path: Vec<&'a str>,
    unknown_fields: UnknownFields,
    /// A stored field that the type has ignored.
    unknown_field: Option<&'a str>,
    /// Whether the type has a field that is not stored, which `unknown_field` may have replaced.
    has_default_field: bool,
}

impl<'a> Comparison<'a> {
    /// Fails unless `restored` has all the data of `stored`.
    pub(super) fn check_encodings(
        (stored, decoding): (Document<'a>, &'a DecodingTrace),
        (restored, encoding): (Document<'a>, &'a EncodingTrace),
        exemption: OrderExemption<'a>,
        unknown_fields: UnknownFields,
    ) -> Result {
        let mut this = Self {
            stored,
            decoding,
            restored,
            encoding,
            exemption,
            path: Vec::new(),
            unknown_fields,
            unknown_field: None,
            has_default_field: false,
        };
        match this.check_value(Position::Offset(0), Position::Offset(0)) {
            Err(error) if !this.path.is_empty() => {
                Err(ValueError::new(format_args!("{error}, in `{}`", this.path.join("."))))
            }
            result => result,
        }?;
        let replacing_field = this.unknown_field.filter(|_| this.has_default_field);
        replacing_field.map_or(Ok(()), |name| Err(create_field_error(name)))
    }

    fn check_value(&mut self, stored: Position<'a>, restored: Position<'a>) -> Result {
        let outer_exemption = self.exemption;
        if let OrderExemption::Paths(paths) = outer_exemption
            && !paths.is_empty()
            && let Some(collection) = self.encoding.find_collection(restored)
            && matches!(
                collection.kind,
                CollectionKind::Other | CollectionKind::IndexSet | CollectionKind::HashedIterator
            )
            && paths.contains(&collection.path)
        {
            self.exemption = OrderExemption::All;
        }
        let result = self.check_nodes(stored, restored);
        self.exemption = outer_exemption;
        result
    }

    fn check_nodes(&mut self, stored: Position<'a>, restored: Position<'a>) -> Result {
        let nodes = (self.stored.read_node(stored)?, self.restored.read_node(restored)?);
        if matches!(nodes.0, Node::Scalar(..) | Node::String(_) | Node::Bytes(_))
            && nodes.0 == nodes.1
        {
            return Ok(());
        }
        match (nodes.0.expand_bytes(), nodes.1.expand_bytes()) {
            (Node::Some(stored), Node::Some(restored)) => self.check_value(stored, restored),
            (_, Node::Some(restored)) => self.check_value(stored, restored),
            (Node::Variant(name, content), Node::Variant(restored_name, restored_content))
                if content.is_some() == restored_content.is_some() && name == restored_name =>
            {
                let contents = content.zip(restored_content);
                contents.map_or(Ok(()), |contents| self.check_child(Some(name), contents))
            }
            (Node::Sequence(elements), Node::Sequence(restored_elements)) => {
                check_count(elements.len(), restored_elements.len())?;
                let indexes = self.match_keys(&elements, &restored_elements, (stored, restored))?;
                elements.into_iter().zip(indexes).try_for_each(|(element, index)| {
                    self.check_value(element, restored_elements[index.ok_or_else(create_error)?])
                })
            }
            (Node::Map(keys, values), Node::Map(restored_keys, restored_values)) => {
                let indexes = self.match_keys(&keys, &restored_keys, (stored, restored))?;
                let is_merged = self
                    .encoding
                    .find_collection(restored)
                    .is_some_and(|collection| collection.kind == CollectionKind::MergedMap);
                let mut added_values: Vec<_> = restored_values.iter().copied().map(Some).collect();
                indexes.iter().flatten().for_each(|&index| added_values[index] = None);
                for ((key, value), index) in keys.into_iter().zip(values).zip(indexes) {
                    let name = match self.stored.read_node(key)? {
                        Node::String(name) => Some(name),
                        _ => None,
                    };
                    // A flattened map takes every field that the struct lacks.
                    if let Some(index) = index
                        && (!is_merged
                            || !self.stored.is_merged_field(key)
                            || self.restored.is_merged_field(restored_keys[index]))
                    {
                        self.check_value(key, restored_keys[index])?;
                        self.check_child(name, (value, restored_values[index]))?;
                        continue;
                    }
                    let name = name.ok_or_else(create_error)?;
                    let is_kept = !self.decoding.is_ignored(value)
                        && (self.encoding.has_skipped_field(restored, name)
                            || self.decoding.has_matched_names(stored)
                                && self.take_aliased_field(value, &mut added_values));
                    if is_kept {
                        continue;
                    }
                    // A field that a buffer of `serde` has dropped may select another `untagged` variant.
                    if self.unknown_fields == UnknownFields::Refused
                        || !self.decoding.is_ignored(value)
                    {
                        return Err(create_field_error(name));
                    }
                    self.unknown_field = Some(name);
                }
                self.has_default_field |= added_values.iter().any(Option::is_some)
                    || self.encoding.has_skipped_fields(restored);
                Ok(())
            }
            _ => Err(create_error()),
        }
    }

    fn check_child(
        &mut self,
        name: Option<&'a str>,
        (stored, restored): (Position<'a>, Position<'a>),
    ) -> Result {
        let depth = self.path.len();
        self.path.extend(name);
        self.check_value(stored, restored)?;
        self.path.truncate(depth);
        Ok(())
    }

    /// Removes the element of `added_values` that equals `stored`, and returns whether there is one.
    fn take_aliased_field(
        &mut self,
        stored: Position<'a>,
        added_values: &mut [Option<Position<'a>>],
    ) -> bool {
        let depth = self.path.len();
        let is_found = (added_values.iter_mut())
            .any(|value| value.take_if(|value| self.check_value(stored, *value).is_ok()).is_some());
        self.path.truncate(depth);
        is_found
    }

    /// Returns for each of `keys` a distinct index in `restored_keys`. They belong to the collections
    /// at `stored` and `restored`.
    fn match_keys(
        &mut self,
        keys: &[Position<'a>],
        restored_keys: &[Position<'a>],
        (stored, restored): (Position<'a>, Position<'a>),
    ) -> Result<Vec<Option<usize>>> {
        let is_unordered =
            match self.encoding.find_collection(restored).map(|collection| collection.kind) {
                Some(CollectionKind::BTreeSet) => self.stored.is_set(stored),
                Some(
                    CollectionKind::Other
                    | CollectionKind::IndexSet
                    | CollectionKind::HashedIterator
                    | CollectionKind::Tuple,
                )
                | None => {
                    matches!(self.exemption, OrderExemption::All)
                }
                // A `BTreeMap` must be able to replace a `HashMap`, which makes a state nondeterministic.
                Some(_) => true,
            };
        if !is_unordered {
            return Ok((0..keys.len())
                .map(|index| (index < restored_keys.len()).then_some(index))
                .collect());
        }
        let mut indexes = vec![None; keys.len()];
        let mut is_matched = vec![false; restored_keys.len()];
        for is_exact in [true, false] {
            let mut hasher = KeyHasher {
                decoding: self.decoding,
                encoding: self.encoding,
                field_paths: BTreeSet::new(),
                is_stored: true,
                is_exact,
            };
            let mut unmatched = Vec::new();
            for (index, &key) in indexes.iter_mut().zip(keys).filter(|(index, _)| index.is_none()) {
                unmatched.push((index, hasher.hash_key(&mut self.stored, key, 0)?));
            }
            if unmatched.is_empty() {
                break;
            }
            hasher.is_stored = false;
            let mut candidates = BTreeMap::<_, Vec<_>>::new();
            for index in (0..restored_keys.len()).rev().filter(|&index| !is_matched[index]) {
                let hash = hasher.hash_key(&mut self.restored, restored_keys[index], 0)?;
                candidates.entry(hash).or_default().push(index);
            }
            for (index, hash) in unmatched {
                *index = candidates
                    .get_mut(&hash)
                    .and_then(Vec::pop)
                    .inspect(|&index| is_matched[index] = true);
            }
        }
        Ok(indexes)
    }
}

/// Hashes the keys of a collection, without the fields that the type has ignored or that no stored key has.
struct KeyHasher<'a> {
    decoding: &'a DecodingTrace,
    encoding: &'a EncodingTrace,
    field_paths: BTreeSet<u64>,
    is_stored: bool,
    /// If false, the hash omits what may differ between equal keys: the order of nested elements,
    /// `Some`, and the fields that `skip_serializing_if` omits.
    is_exact: bool,
}

impl KeyHasher<'_> {
    fn hash_key<'a>(
        &mut self,
        document: &mut Document<'a>,
        key: Position<'a>,
        path: u64,
    ) -> Result<u64> {
        match document.read_node(key)?.expand_bytes() {
            Node::Scalar(tag, bits) => Ok(mix_hashes(tag.into(), hash_bytes(bits.to_le_bytes()))),
            Node::String(text) | Node::Variant(text, None) => Ok(hash_bytes(text)),
            Node::Bytes(bytes) => Ok(hash_bytes(bytes)),
            Node::Some(content) if !self.is_exact => self.hash_key(document, content, path),
            Node::Some(content) => Ok(mix_hashes(0, self.hash_key(document, content, path)?)),
            Node::Variant(name, Some(content)) => {
                let path = mix_hashes(path, hash_bytes(name));
                Ok(mix_hashes(path, self.hash_key(document, content, path)?))
            }
            Node::Sequence(elements) => elements.into_iter().try_fold(1, |hash, element| {
                let part = self.hash_key(document, element, path)?;
                Ok(if self.is_exact { mix_hashes(hash, part) } else { mix_hashes(1, part).wrapping_add(hash) })
            }),
            Node::Map(names, values) => {
                names.into_iter().zip(values).try_fold(0_u64, |sum, (name, value)| {
                    if self.is_stored && self.decoding.is_ignored(value) {
                        return Ok(sum);
                    }
                    if !self.is_exact
                        && matches!(name, Position::Name(name) if self.encoding.is_skipped_anywhere(name))
                    {
                        return Ok(sum);
                    }
                    let path = mix_hashes(path, self.hash_key(document, name, path)?);
                    if self.is_stored {
                        self.field_paths.insert(path);
                    } else if !self.field_paths.contains(&path) {
                        return Ok(sum);
                    }
                    Ok(sum.wrapping_add(mix_hashes(path, self.hash_key(document, value, path)?)))
                })
            }
        }
    }
}

fn check_count(stored_count: usize, restored_count: usize) -> Result {
    if stored_count == restored_count {
        return Ok(());
    }
    Err(ValueError::new(format_args!(
        "the type decodes {stored_count} stored elements as {restored_count}"
    )))
}

fn create_field_error(name: &str) -> ValueError {
    ValueError::new(format_args!("the type has no field `{name}`"))
}

fn create_error() -> ValueError {
    ValueError::new("the type changes a stored value or the order of stored elements")
}
