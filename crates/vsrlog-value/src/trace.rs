//! What a type reveals to the encoder beyond its bytes.

use std::collections::BTreeSet;

use super::document::Position;
use super::order::{get_base_name, is_hashed, is_hashed_iterator};

type Name = &'static str;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum CollectionKind {
    Struct,
    Tuple,
    /// A `HashMap` or a `HashSet`.
    Hashed,
    /// An iterator over one of those. Its order is ignored only between a value and its own decoding.
    HashedIterator,
    BTreeMap,
    BTreeSet,
    /// It preserves an order that its `PartialEq` ignores.
    IndexSet,
    /// The fields and entries that `flatten` or `tag` has merged.
    MergedMap,
    /// Another map that is written entry by entry.
    Entries,
    /// Any other sequence or map.
    Other,
}

impl CollectionKind {
    /// Returns the kind of a collection that is written from an `I`.
    pub(super) fn classify_type<I>() -> Self {
        match get_base_name::<I>() {
            "BTreeMap" => Self::BTreeMap,
            "BTreeSet" => Self::BTreeSet,
            "IndexSet" => Self::IndexSet,
            _ if is_hashed::<I>() => Self::Hashed,
            _ if is_hashed_iterator::<I>() => Self::HashedIterator,
            _ => Self::Other,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Collection {
    pub(super) offset: usize,
    /// A hash of the fields, variants and tuple indexes that lead to it. All elements of a sequence have one path.
    pub(super) path: u64,
    /// Identifies its Rust type or variant within this process. Unlike paths, these do not multiply in a recursive type.
    pub(super) type_hash: u64,
    pub(super) kind: CollectionKind,
}

/// Offsets are in ascending order.
#[derive(Default)]
pub(super) struct EncodingTrace {
    pub(super) collections: Vec<Collection>,
    /// The names of fields and variants, in the order of their definitions.
    pub(super) names: Vec<Name>,
    /// The keys of merged maps that are names of fields.
    field_name_offsets: Vec<usize>,
    /// The offset of a struct, and a field that `skip_serializing_if` has omitted from it.
    skipped_fields: BTreeSet<(usize, Name)>,
    skipped_names: BTreeSet<Name>,
}

impl EncodingTrace {
    pub(super) fn record_skipped_field(&mut self, struct_offset: usize, name: Name) {
        self.skipped_fields.insert((struct_offset, name));
        self.skipped_names.insert(name);
    }

    pub(super) fn record_field_name(&mut self, map_offset: usize, key_offset: usize) {
        self.field_name_offsets.push(key_offset);
        if let Some(index) = self.find_index(map_offset) {
            self.collections[index].kind = CollectionKind::MergedMap;
        }
    }

    fn find_index(&self, offset: usize) -> Option<usize> {
        self.collections.binary_search_by_key(&offset, |collection| collection.offset).ok()
    }

    pub(super) fn get_collection(&self, offset: usize) -> Collection {
        self.collections[self.find_index(offset).expect("the encoder records each collection")]
    }

    pub(super) fn find_collection(&self, position: Position<'_>) -> Option<Collection> {
        let Position::Offset(offset) = position else { return None };
        Some(self.collections[self.find_index(offset)?])
    }

    pub(super) fn is_field_name(&self, position: Position<'_>) -> bool {
        position.is_among(&self.field_name_offsets)
    }

    pub(super) fn is_skipped_anywhere(&self, name: &str) -> bool {
        self.skipped_names.contains(name)
    }

    pub(super) fn has_skipped_fields(&self, position: Position<'_>) -> bool {
        let Position::Offset(offset) = position else { return false };
        self.skipped_fields.range((offset, "")..(offset + 1, "")).next().is_some()
    }

    pub(super) fn has_skipped_field(&self, position: Position<'_>, name: &str) -> bool {
        matches!(position, Position::Offset(offset) if self.skipped_fields.contains(&(offset, name)))
    }
}
