//! Finds stored data that a type has dropped, converted or reordered without the decoder's knowledge.
//!
//! `serde` skips fields and converts numbers in the buffer of a flattened struct or of an untagged or
//! internally tagged enum, and any `Deserialize` may discard what it has read. A decoded value is
//! therefore encoded again, and must have each stored value at the same path. It may have more fields.

use std::collections::{BTreeMap, BTreeSet};

use super::ValueError;
use super::decoder::DecodingTrace;
use super::document::{Document, Node, Position};
use super::encoder::EncodingTrace;
use super::fingerprint::{hash_bytes, mix_hashes};
use super::order::OrderCheck;

type Result<T = ()> = std::result::Result<T, ValueError>;

/// The bytes that were decoded, and the encoding of the result.
pub(super) struct Comparison<'a> {
    stored: Document<'a>,
    decoding: &'a DecodingTrace,
    restored: Document<'a>,
    encoding: &'a EncodingTrace,
    order_check: OrderCheck,
    /// The fields, string keys and variants that lead to the current value.
    path: Vec<&'a str>,
}

impl<'a> Comparison<'a> {
    /// Fails unless `restored` has all the data of `stored`.
    pub(super) fn check_encodings(
        (stored, decoding): (&'a [u8], &'a DecodingTrace),
        (restored, encoding): (&'a [u8], &'a EncodingTrace),
        order_check: OrderCheck,
    ) -> Result {
        let (stored, restored) = (Document::new(stored), Document::new(restored));
        let mut this = Self { stored, decoding, restored, encoding, order_check, path: Vec::new() };
        match this.check_value(Position::Offset(0), Position::Offset(0)) {
            Err(error) if !this.path.is_empty() => {
                Err(ValueError::new(format_args!("{error}, in `{}`", this.path.join("."))))
            }
            result => result,
        }
    }

    fn check_value(&mut self, stored: Position<'a>, restored: Position<'a>) -> Result {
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
                if content.is_some() == restored_content.is_some()
                    && (name == restored_name || self.decoding.has_matched_names(stored)) =>
            {
                let contents = content.zip(restored_content);
                contents.map_or(Ok(()), |contents| self.check_child(Some(name), contents))
            }
            (Node::Sequence(elements), Node::Sequence(restored_elements)) => {
                check_count(elements.len(), restored_elements.len())?;
                let indexes = self.match_keys(&elements, &restored_elements, restored)?;
                elements.into_iter().zip(indexes).try_for_each(|(element, index)| {
                    self.check_value(element, restored_elements[index.ok_or_else(create_error)?])
                })
            }
            (Node::Map(keys, values), Node::Map(restored_keys, restored_values)) => {
                let indexes = self.match_keys(&keys, &restored_keys, restored)?;
                let mut added_values: Vec<_> = restored_values.iter().copied().map(Some).collect();
                indexes.iter().flatten().for_each(|&index| added_values[index] = None);
                for ((key, value), index) in keys.into_iter().zip(values).zip(indexes) {
                    let name = match self.stored.read_node(key)? {
                        Node::String(name) => Some(name),
                        _ => None,
                    };
                    if let Some(index) = index {
                        self.check_value(key, restored_keys[index])?;
                        self.check_child(name, (value, restored_values[index]))?;
                        continue;
                    }
                    let name = name.ok_or_else(create_error)?;
                    let is_kept = self.encoding.has_skipped_field(restored, name)
                        || self.decoding.has_matched_names(stored)
                            && !self.decoding.is_ignored(value)
                            && self.take_aliased_field(value, &mut added_values);
                    if !is_kept {
                        return Err(ValueError::new(format_args!(
                            "the type has no field `{name}`"
                        )));
                    }
                }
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

    /// Returns for each of `keys` a distinct index in `restored_keys`, which belong to `collection`.
    fn match_keys(
        &mut self,
        keys: &[Position<'a>],
        restored_keys: &[Position<'a>],
        collection: Position<'a>,
    ) -> Result<Vec<Option<usize>>> {
        if self.order_check == OrderCheck::Strict && !self.encoding.is_unordered(collection) {
            return Ok((0..keys.len())
                .map(|it| (it < restored_keys.len()).then_some(it))
                .collect());
        }
        let mut hasher = KeyHasher { field_paths: BTreeSet::new(), is_stored: true };
        let hashes = keys.iter().map(|&key| hasher.hash_key(&mut self.stored, key, 0));
        let hashes = hashes.collect::<Result<Vec<_>>>()?;
        hasher.is_stored = false;
        let mut candidates = BTreeMap::<_, Vec<_>>::new();
        for (index, &key) in restored_keys.iter().enumerate().rev() {
            candidates.entry(hasher.hash_key(&mut self.restored, key, 0)?).or_default().push(index);
        }
        let mut indexes: Vec<_> = hashes.iter().map(|it| candidates.get_mut(it)?.pop()).collect();
        // A key with an alias in it has another hash, and usually the same index.
        let unmatched: BTreeSet<_> = candidates.into_values().flatten().collect();
        for &index in unmatched.range(..keys.len()) {
            if indexes[index].is_none() && self.decoding.has_matched_names(keys[index]) {
                indexes[index] = Some(index);
            }
        }
        Ok(indexes)
    }
}

/// Hashes the keys of a collection, without the fields that no stored key has.
struct KeyHasher {
    field_paths: BTreeSet<u64>,
    is_stored: bool,
}

impl KeyHasher {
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
            Node::Some(content) => Ok(mix_hashes(0, self.hash_key(document, content, path)?)),
            Node::Variant(name, Some(content)) => {
                let path = mix_hashes(path, hash_bytes(name));
                Ok(mix_hashes(path, self.hash_key(document, content, path)?))
            }
            Node::Sequence(elements) => elements.into_iter().try_fold(1, |hash, element| {
                Ok(mix_hashes(hash, self.hash_key(document, element, path)?))
            }),
            Node::Map(names, values) => {
                names.into_iter().zip(values).try_fold(0_u64, |sum, (name, value)| {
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

fn create_error() -> ValueError {
    ValueError::new("the type changes a stored value or the order of stored elements")
}
