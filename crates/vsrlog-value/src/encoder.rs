//! Writes a value. Equal values yield equal bytes, on any machine.

use std::any::type_name;
use std::collections::BTreeMap;

use serde::ser::{self, Serialize};

use super::byte_sequence::{extract_byte, is_byte};
use super::fingerprint::{hash_bytes, mix_hashes};
use super::order::{get_base_name, is_hashed};
use super::stack_limit::StackLimit;
use super::trace::{Collection, CollectionKind, EncodingTrace};
use super::{MAX_ENCODED_DEPTH, NEW_NAME, SetEncoding, ValueError, tag};

type Name = &'static str;
type Result<T = ()> = std::result::Result<T, ValueError>;

pub(super) struct Encoder {
    bytes: Vec<u8>,
    /// The position of each name that has been written.
    names: BTreeMap<Name, u32>,
    /// The number of occurrences of names so far.
    name_count: usize,
    set_encoding: SetEncoding,
    depth: usize,
    stack_limit: StackLimit,
    trace: Option<EncodingTrace>,
    /// The [path](Collection::path) of the next value, if there is a `trace`.
    path: u64,
    /// The last component of `path`.
    last_component: u64,
    /// The name of the next value's type, if there is a `trace`.
    next_type_name: Name,
    /// Whether `bytes` only determine an order, and are never decoded.
    is_sort_key: bool,
}

impl Encoder {
    pub(super) fn new(bytes: Vec<u8>, set_encoding: SetEncoding) -> Self {
        Self {
            bytes,
            names: BTreeMap::new(),
            name_count: 0,
            set_encoding,
            depth: 0,
            stack_limit: StackLimit::new(),
            trace: None,
            path: 0,
            last_component: 0,
            next_type_name: "",
            is_sort_key: false,
        }
    }

    pub(super) fn encode_with_trace(value: &impl Serialize) -> Result<(Vec<u8>, EncodingTrace)> {
        let mut encoder = Self {
            trace: Some(EncodingTrace::default()),
            ..Self::new(Vec::new(), SetEncoding::Tagged)
        };
        value.serialize(&mut encoder)?;
        let mut trace = encoder.trace.unwrap_or_default();
        trace.names = Vec::from_iter(encoder.names.keys().copied());
        trace.names.sort_by_key(|name| encoder.names[name]);
        Ok((encoder.bytes, trace))
    }

    pub(super) fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }

    #[inline]
    fn write_tagged(&mut self, tag: u8, content: &[u8]) -> Result {
        self.bytes.push(tag);
        self.bytes.extend_from_slice(content);
        Ok(())
    }

    #[inline]
    fn write_varint(&mut self, mut value: u128) {
        while value >= 0x80 {
            self.bytes.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.bytes.push(value as u8);
    }

    #[inline]
    fn write_sized(&mut self, tag: u8, content: &[u8]) -> Result {
        self.bytes.push(tag);
        self.write_varint(content.len() as u128);
        self.bytes.extend_from_slice(content);
        Ok(())
    }

    fn write_name(&mut self, name: Name) -> Result {
        self.name_count += 1;
        if let Some(&position) = self.names.get(name) {
            self.write_varint(NEW_NAME + u128::from(position));
            return Ok(());
        }
        self.names.insert(name, self.names.len() as u32 + 1);
        self.write_sized(NEW_NAME as u8, name.as_bytes())
    }

    #[inline]
    fn increase_depth(&mut self) -> Result {
        self.depth += 1;
        if self.depth > MAX_ENCODED_DEPTH {
            return Err(ValueError::new(format_args!(
                "the value has over {MAX_ENCODED_DEPTH} levels of nesting"
            )));
        }
        self.stack_limit.check_usage()
    }

    #[inline]
    fn encode_nested<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        self.increase_depth()?;
        self.set_next_type::<T>();
        value.serialize(&mut *self)?;
        self.depth -= 1;
        Ok(())
    }

    #[inline]
    fn should_sort<I>(&self) -> bool {
        self.set_encoding == SetEncoding::Sorted && is_hashed::<I>()
    }

    /// Returns an encoding of `key` that does not depend on the names before it.
    #[inline(never)]
    fn compute_sort_key(&self, key: &impl Serialize) -> Result<Vec<u8>> {
        let mut encoder = Self {
            depth: self.depth,
            stack_limit: self.stack_limit,
            is_sort_key: true,
            ..Self::new(Vec::new(), self.set_encoding)
        };
        key.serialize(&mut encoder)?;
        Ok(encoder.bytes)
    }

    fn begin_variant(&mut self, tag: u8, variant: Name) -> Result<&mut Self> {
        self.bytes.push(tag);
        self.write_name(variant)?;
        self.set_path(self.path, || hash_bytes(variant));
        Ok(self)
    }

    #[inline]
    fn set_path(&mut self, parent_path: u64, hash_component: impl FnOnce() -> u64) {
        if self.trace.is_some() {
            self.last_component = hash_component();
            self.path = mix_hashes(parent_path, self.last_component);
        }
    }

    #[inline]
    fn set_next_type<T: ?Sized>(&mut self) {
        if self.trace.is_some() {
            self.next_type_name = type_name::<T>();
        }
    }

    #[inline]
    fn begin_collection(
        &mut self,
        tag: u8,
        get_kind: impl FnOnce() -> CollectionKind,
    ) -> Result<CompoundEncoder<'_>> {
        self.increase_depth()?;
        let (start, path) = (self.bytes.len(), self.path);
        let mut trace_index = 0;
        if let Some(trace) = &mut self.trace {
            trace_index = trace.collections.len();
            // The wrappers that `with` generates for the fields of a struct all have one name.
            let type_hash = mix_hashes(hash_bytes(self.next_type_name), self.last_component);
            trace.collections.push(Collection { offset: start, path, type_hash, kind: get_kind() });
        }
        self.bytes.push(tag);
        Ok(CompoundEncoder { encoder: self, start, trace_index, path, path_component: 0 })
    }
}

macro_rules! define_integers {
    ($($method:ident($type:ty) => $wide_method:ident,)*) => {
        $(#[inline] fn $method(self, value: $type) -> Result { self.$wide_method(value.into()) })*
    };
}

impl<'a> ser::Serializer for &'a mut Encoder {
    type Ok = ();
    type Error = ValueError;
    type SerializeSeq = CompoundEncoder<'a>;
    type SerializeTuple = CompoundEncoder<'a>;
    type SerializeTupleStruct = CompoundEncoder<'a>;
    type SerializeTupleVariant = CompoundEncoder<'a>;
    type SerializeMap = CompoundEncoder<'a>;
    type SerializeStruct = CompoundEncoder<'a>;
    type SerializeStructVariant = CompoundEncoder<'a>;

    define_integers! {
        serialize_u16(u16) => serialize_u128,
        serialize_u32(u32) => serialize_u128,
        serialize_u64(u64) => serialize_u128,
        serialize_i8(i8) => serialize_i128,
        serialize_i16(i16) => serialize_i128,
        serialize_i32(i32) => serialize_i128,
        serialize_i64(i64) => serialize_i128,
    }

    #[inline]
    fn serialize_u8(self, value: u8) -> Result {
        self.bytes.extend_from_slice(&[tag::BYTE, value]);
        Ok(())
    }

    #[inline]
    fn serialize_u128(self, value: u128) -> Result {
        self.bytes.push(tag::UNSIGNED);
        self.write_varint(value);
        Ok(())
    }

    #[inline]
    fn serialize_i128(self, value: i128) -> Result {
        let (tag, magnitude) =
            if value < 0 { (tag::NEGATIVE, !value) } else { (tag::UNSIGNED, value) };
        self.bytes.push(tag);
        self.write_varint(magnitude as u128);
        Ok(())
    }

    fn serialize_bool(self, value: bool) -> Result {
        self.write_tagged(if value { tag::TRUE } else { tag::FALSE }, &[])
    }

    fn serialize_f32(self, value: f32) -> Result {
        self.write_tagged(tag::F32, &value.to_le_bytes())
    }

    fn serialize_f64(self, value: f64) -> Result {
        self.write_tagged(tag::F64, &value.to_le_bytes())
    }

    fn serialize_char(self, value: char) -> Result {
        self.serialize_str(value.encode_utf8(&mut [0; 4]))
    }

    #[inline]
    fn serialize_str(self, value: &str) -> Result {
        self.write_sized(tag::STRING, value.as_bytes())
    }

    fn serialize_bytes(self, value: &[u8]) -> Result {
        self.write_sized(tag::BYTE_STRING, value)
    }

    fn serialize_none(self) -> Result {
        self.write_tagged(tag::NONE, &[])
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        self.bytes.push(tag::SOME);
        self.encode_nested(value)
    }

    fn serialize_unit(self) -> Result {
        self.write_tagged(tag::UNIT, &[])
    }

    fn serialize_unit_struct(self, _: Name) -> Result {
        self.serialize_unit()
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Result {
        value.serialize(self)
    }

    fn serialize_unit_variant(self, _: Name, _: u32, variant: Name) -> Result {
        self.begin_variant(tag::UNIT_VARIANT, variant).map(drop)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        _: u32,
        variant: Name,
        value: &T,
    ) -> Result {
        self.begin_variant(tag::VARIANT, variant)?.encode_nested(value)
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<CompoundEncoder<'a>> {
        self.begin_collection(tag::SEQUENCE, || CollectionKind::Other)
    }

    fn serialize_tuple(self, _: usize) -> Result<CompoundEncoder<'a>> {
        self.begin_collection(tag::SEQUENCE, || CollectionKind::Tuple)
    }

    fn serialize_tuple_struct(self, _: Name, _: usize) -> Result<CompoundEncoder<'a>> {
        self.begin_collection(tag::SEQUENCE, || CollectionKind::Tuple)
    }

    fn serialize_tuple_variant(
        self,
        _: Name,
        _: u32,
        variant: Name,
        _: usize,
    ) -> Result<CompoundEncoder<'a>> {
        self.begin_variant(tag::VARIANT, variant)?
            .begin_collection(tag::SEQUENCE, || CollectionKind::Tuple)
    }

    fn serialize_map(self, length: Option<usize>) -> Result<CompoundEncoder<'a>> {
        // A struct with a flattened field has no `length`.
        let get_kind = || length.map_or(CollectionKind::MergedMap, |_| CollectionKind::Entries);
        self.begin_collection(tag::MAP, get_kind)
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, elements: I) -> Result {
        let mut compound =
            self.begin_collection(tag::SEQUENCE, CollectionKind::classify_type::<I>)?;
        if is_byte::<I::Item>() && !is_hashed::<I>() {
            return compound.finish_bytes(&Vec::from_iter(elements.into_iter().map(extract_byte)));
        }
        let name_count = compound.encoder.name_count;
        if compound.encoder.should_sort::<I>() {
            compound.encode_sorted(elements.into_iter().map(|element| (element, None::<()>)))?;
        } else {
            elements.into_iter().try_for_each(|element| compound.encode_part(|| 0, &element))?;
        }
        let is_set = match get_base_name::<I>() {
            "BTreeSet" => compound.encoder.name_count > name_count,
            name => name == "HashSet",
        };
        if is_set && compound.encoder.set_encoding != SetEncoding::Sequence {
            compound.encoder.bytes[compound.start] = tag::SET;
        }
        compound.finish_compound()
    }

    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(
        self,
        entries: I,
    ) -> Result {
        let mut compound = self.begin_collection(tag::MAP, CollectionKind::classify_type::<I>)?;
        if compound.encoder.should_sort::<I>() {
            compound.encode_sorted(entries.into_iter().map(|(key, value)| (key, Some(value))))?;
        } else {
            for (key, value) in entries {
                ser::SerializeMap::serialize_entry(&mut compound, &key, &value)?;
            }
        }
        compound.finish_compound()
    }

    fn serialize_struct(self, _: Name, _: usize) -> Result<CompoundEncoder<'a>> {
        self.begin_collection(tag::STRUCT, || CollectionKind::Struct)
    }

    fn serialize_struct_variant(
        self,
        _: Name,
        _: u32,
        variant: Name,
        _: usize,
    ) -> Result<CompoundEncoder<'a>> {
        self.begin_variant(tag::VARIANT, variant)?
            .begin_collection(tag::STRUCT, || CollectionKind::Struct)
    }

    /// `serde` buffers the content of flattened structs and tagged enums, and then always decodes it as
    /// human-readable. A type with two representations, such as an IP address, must write that one.
    fn is_human_readable(&self) -> bool {
        true
    }
}

/// A sequence, a map or a struct whose tag is at `start`.
pub(super) struct CompoundEncoder<'a> {
    encoder: &'a mut Encoder,
    start: usize,
    /// Its index in [`EncodingTrace::collections`].
    trace_index: usize,
    path: u64,
    /// The number of a tuple's fields so far, or the hash of a map's last key if that is the name of a field.
    path_component: u64,
}

impl CompoundEncoder<'_> {
    #[inline]
    fn encode_part<T: Serialize + ?Sized>(
        &mut self,
        hash_component: impl FnOnce() -> u64,
        value: &T,
    ) -> Result {
        self.encoder.set_path(self.path, hash_component);
        self.encoder.set_next_type::<T>();
        value.serialize(&mut *self.encoder)
    }

    /// Writes the value of a field or a map entry.
    #[inline]
    fn encode_entry_value<T: Serialize + ?Sized>(
        &mut self,
        hash_component: impl FnOnce() -> u64,
        value: &T,
    ) -> Result {
        let offset = self.encoder.bytes.len();
        self.encode_part(hash_component, value)?;
        // Only an internal tag is a `str`.
        if type_name::<T>() == type_name::<str>() {
            self.extend_type_hash(|bytes| hash_bytes(&bytes[offset..]));
        }
        Ok(())
    }

    /// Distinguishes the variants of an enum with `tag` or `untagged`. `hash_part` gets the bytes so far.
    #[inline]
    fn extend_type_hash(&mut self, hash_part: impl FnOnce(&[u8]) -> u64) {
        if let Some(trace) = &mut self.encoder.trace {
            let type_hash = &mut trace.collections[self.trace_index].type_hash;
            *type_hash = mix_hashes(*type_hash, hash_part(&self.encoder.bytes));
        }
    }

    /// Writes `entries` in the order of their encoded keys. The entries of a set have no value.
    fn encode_sorted<K: Serialize, V: Serialize>(
        &mut self,
        entries: impl Iterator<Item = (K, Option<V>)>,
    ) -> Result {
        let mut entries = entries
            .map(|(key, value)| Ok((self.encoder.compute_sort_key(&key)?, key, value)))
            .collect::<Result<Vec<_>>>()?;
        entries.sort_unstable_by(|first, second| first.0.cmp(&second.0));
        for (sort_key, key, value) in entries {
            // A second encoding of `key` would double the work for each level of nested sets.
            if self.encoder.is_sort_key {
                self.encoder.bytes.extend(sort_key);
            } else {
                key.serialize(&mut *self.encoder)?;
            }
            value.map_or(Ok(()), |value| value.serialize(&mut *self.encoder))?;
        }
        Ok(())
    }

    /// Replaces the sequence with `content`.
    fn finish_bytes(self, content: &[u8]) -> Result {
        self.encoder.depth -= 1;
        self.encoder.bytes.truncate(self.start);
        self.encoder.write_sized(tag::BYTE_SEQUENCE, content)
    }

    /// A sequence of bytes, such as a `[u8; 32]`, loses the tags of its elements.
    fn finish_compound(self) -> Result {
        let (elements, remainder) = self.encoder.bytes[self.start + 1..].as_chunks::<2>();
        if self.encoder.bytes[self.start] == tag::SEQUENCE
            && remainder.is_empty()
            && elements.iter().all(|&[tag, _]| tag == tag::BYTE)
        {
            let content: Vec<u8> = elements.iter().map(|&[_, byte]| byte).collect();
            return self.finish_bytes(&content);
        }
        self.encoder.depth -= 1;
        self.encoder.write_tagged(tag::END, &[])
    }
}

macro_rules! implement_sequences {
    ($($trait:ident::$method:ident => $index_step:literal,)*) => {
        $(impl ser::$trait for CompoundEncoder<'_> {
            type Ok = ();
            type Error = ValueError;

            #[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
                let index = self.path_component;
                self.path_component += $index_step;
                self.encode_part(|| index, value)
            }

            fn end(self) -> Result {
                self.finish_compound()
            }
        })*
    };
}

implement_sequences! {
    SerializeSeq::serialize_element => 0,
    SerializeTuple::serialize_element => 1,
    SerializeTupleStruct::serialize_field => 1,
    SerializeTupleVariant::serialize_field => 1,
}

macro_rules! implement_structs {
    ($($trait:ident),*) => {
        $(impl ser::$trait for CompoundEncoder<'_> {
            type Ok = ();
            type Error = ValueError;

            #[inline]
            fn serialize_field<T: Serialize + ?Sized>(&mut self, field: Name, value: &T) -> Result {
                self.encoder.write_name(field)?;
                self.extend_type_hash(|_| hash_bytes(field));
                self.encode_entry_value(|| hash_bytes(field), value)
            }

            fn skip_field(&mut self, field: Name) -> Result {
                self.extend_type_hash(|_| hash_bytes(field));
                if let Some(trace) = &mut self.encoder.trace {
                    trace.record_skipped_field(self.start, field);
                }
                Ok(())
            }

            fn end(self) -> Result {
                self.finish_compound()
            }
        })*
    };
}

implement_structs!(SerializeStruct, SerializeStructVariant);

impl ser::SerializeMap for CompoundEncoder<'_> {
    type Ok = ();
    type Error = ValueError;

    #[inline]
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result {
        let offset = self.encoder.bytes.len();
        self.encode_part(|| 1, key)?;
        self.path_component = 0;
        // The key of a field or an internal tag is a `str`, and that of a collection is a reference.
        if type_name::<T>() != type_name::<str>() {
            return Ok(());
        }
        if self.encoder.set_encoding != SetEncoding::Sequence {
            self.encoder.bytes[offset] = tag::FIELD_NAME;
        }
        if let Some(trace) = &mut self.encoder.trace {
            trace.record_field_name(self.start, offset);
            self.path_component = hash_bytes(&self.encoder.bytes[offset..]);
        }
        Ok(())
    }

    #[inline]
    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        let path_component = self.path_component;
        self.encode_entry_value(|| path_component, value)
    }

    fn end(self) -> Result {
        self.finish_compound()
    }
}
