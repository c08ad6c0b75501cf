//! Reads a value, and refuses every conversion that would drop or reinterpret stored data.

use std::any::type_name;
use std::collections::BTreeMap;

use serde::de::value::BorrowedStrDeserializer;
use serde::de::{self, DeserializeSeed, Deserializer as _, Visitor};
use serde::{Deserialize, forward_to_deserialize_any};

use super::aliases::NameTrace;
use super::document::Position;
use super::order::get_base_name;
use super::stack_limit::StackLimit;
use super::tuple::TupleVisitor;
use super::{BUFFERED_ELEMENT_BYTES, Limits, NEW_NAME, ValueError, find_name, tag};

type Name = &'static str;
type Result<T> = std::result::Result<T, ValueError>;

/// How a type has read its value. Offsets are in ascending order.
#[derive(Default)]
pub(super) struct DecodingTrace {
    matched_offsets: Vec<usize>,
    ignored_offsets: Vec<usize>,
    /// Whether the type has read a value without naming its kind, as `serde` does to buffer it.
    pub(super) is_buffered: bool,
}

impl DecodingTrace {
    /// Returns whether a struct has read the names at `position` without a buffer. A name
    /// that it has neither ignored nor written again is then an alias.
    pub(super) fn has_matched_names(&self, position: Position<'_>) -> bool {
        position.is_among(&self.matched_offsets)
    }

    pub(super) fn has_ignored_values(&self) -> bool {
        !self.ignored_offsets.is_empty()
    }

    pub(super) fn is_ignored(&self, position: Position<'_>) -> bool {
        position.is_among(&self.ignored_offsets)
    }
}

pub(super) struct Decoder<'de> {
    bytes: &'de [u8],
    total_bytes: usize,
    names: Vec<&'de str>,
    limits: Limits,
    depth: usize,
    stack_limit: StackLimit,
    /// The sizes of the types of all values so far, and of each occurrence of a name.
    decoded_bytes: usize,
    /// The name of the field or variant whose value is being decoded.
    last_name: &'de str,
    /// The declared fields of the next value, if it is a struct.
    next_fields: &'static [Name],
    pub(super) trace: DecodingTrace,
    name_trace: Option<NameTrace>,
    /// An offset, and the name that is read instead of the one there.
    replacement: Option<(usize, Name)>,
    struct_sizes: Option<BTreeMap<Name, usize>>,
}

impl<'de> Decoder<'de> {
    pub(super) fn new(bytes: &'de [u8]) -> Self {
        Self::with_limits(bytes, Limits::NONE)
    }

    /// `names` have the first numbers, whichever names `bytes` define.
    pub(super) fn with_names(bytes: &'de [u8], names: Vec<&'de str>) -> Self {
        Self { names, ..Self::new(bytes) }
    }

    pub(super) fn with_limits(bytes: &'de [u8], limits: Limits) -> Self {
        let (names, depth, decoded_bytes, last_name, trace) = Default::default();
        Self {
            bytes,
            total_bytes: bytes.len(),
            names,
            limits,
            depth,
            stack_limit: StackLimit::new(),
            decoded_bytes,
            last_name,
            trace,
            name_trace: None,
            replacement: None,
            struct_sizes: None,
            next_fields: &[],
        }
    }

    /// Decodes a `T`, and returns the names that it has read.
    pub(super) fn trace_names<T: Deserialize<'de>>(mut self) -> Option<NameTrace> {
        self.name_trace = Some(NameTrace::default());
        self.decode_exactly::<T>().ok()?;
        self.name_trace
    }

    /// Decodes a `T` up to the name at `offset`, and returns only how it reads `name` there.
    pub(super) fn trace_replacement<T: Deserialize<'de>>(
        mut self,
        offset: usize,
        name: Name,
    ) -> Option<NameTrace> {
        self.replacement = Some((offset, name));
        self.decode_exactly::<T>().err().and(self.name_trace)
    }

    /// Decodes a `T`, and returns the size of each struct in it by the name of its type.
    pub(super) fn trace_struct_sizes<T: Deserialize<'de>>(
        mut self,
    ) -> Result<BTreeMap<Name, usize>> {
        self.struct_sizes = Some(BTreeMap::new());
        self.decode_exactly::<T>()?;
        Ok(self.struct_sizes.unwrap_or_default())
    }

    #[inline]
    fn record_struct_size<T>(&mut self) {
        if let Some(sizes) = &mut self.struct_sizes {
            sizes.insert(type_name::<T>(), size_of::<T>());
        }
    }

    pub(super) fn count_remaining_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub(super) fn skip_bytes(&mut self, count: usize) {
        self.bytes = &self.bytes[count..];
    }

    pub(super) fn get_offset(&self) -> usize {
        self.total_bytes - self.bytes.len()
    }

    #[inline]
    fn add_decoded_bytes(&mut self, size: usize) -> Result<()> {
        self.decoded_bytes = self.decoded_bytes.saturating_add(size);
        match self.limits.max_decoded_bytes {
            limit if self.decoded_bytes <= limit => Ok(()),
            limit => Err(ValueError::new(format_args!("the decoded value exceeds {limit} bytes"))),
        }
    }

    /// Decodes an element of a collection, which counts at least the size of its type.
    #[inline]
    fn decode_element<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        let (bytes, previous_bytes) = (self.bytes, self.decoded_bytes);
        let element = seed.deserialize(&mut *self)?;
        if self.limits.max_decoded_bytes < usize::MAX {
            let size = estimate_element_size::<S::Value>(bytes);
            self.add_decoded_bytes(size.saturating_sub(self.decoded_bytes - previous_bytes))?;
        }
        Ok(element)
    }

    pub(super) fn decode_exactly<T: Deserialize<'de>>(&mut self) -> Result<T> {
        match (T::deserialize(&mut *self), self.bytes.len(), self.last_name) {
            (Ok(value), 0, _) => Ok(value),
            (Ok(_), size, _) => Err(ValueError::new(format_args!("{size} bytes remain"))),
            (Err(error), _, "") => Err(error),
            (Err(error), _, name) => {
                Err(ValueError::new(format_args!("{error}, at or after `{name}`")))
            }
        }
    }

    #[inline]
    pub(super) fn peek_tag(&self) -> Result<u8> {
        self.bytes.first().copied().ok_or_else(create_truncation_error)
    }

    #[inline]
    pub(super) fn take_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (array, remainder) =
            self.bytes.split_first_chunk().ok_or_else(create_truncation_error)?;
        self.bytes = remainder;
        Ok(*array)
    }

    #[inline]
    pub(super) fn take_varint(&mut self) -> Result<u128> {
        let mut value = 0;
        for shift in (0..u128::BITS).step_by(7) {
            let [byte] = self.take_array()?;
            let bits = u128::from(byte & 0x7f);
            if bits.leading_zeros() < shift {
                break;
            }
            value |= bits << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(ValueError::new("an integer exceeds 128 bits"))
    }

    pub(super) fn take_sized(&mut self) -> Result<&'de [u8]> {
        let size = usize::try_from(self.take_varint()?).unwrap_or(usize::MAX);
        self.bytes.split_off(..size).ok_or_else(create_truncation_error)
    }

    pub(super) fn take_string(&mut self) -> Result<&'de str> {
        str::from_utf8(self.take_sized()?).map_err(ValueError::new)
    }

    fn take_name(&mut self) -> Result<BorrowedStrDeserializer<'de, ValueError>> {
        let number = self.take_varint()?;
        self.last_name = if number == NEW_NAME {
            let name = self.take_string()?;
            self.names.push(name);
            name
        } else {
            find_name(&self.names, number)?
        };
        // A type may copy the name into a string.
        self.add_decoded_bytes(self.last_name.len())?;
        Ok(BorrowedStrDeserializer::new(self.last_name))
    }

    #[inline]
    fn decode_name<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
        declared_names: &'static [Name],
    ) -> Result<S::Value> {
        let offset = self.get_offset();
        if let Some((_, name)) =
            self.replacement.filter(|(replaced_offset, _)| *replaced_offset == offset)
        {
            let identifier = seed.deserialize(BorrowedStrDeserializer::<ValueError>::new(name))?;
            self.name_trace.get_or_insert_default().record_name(
                &identifier,
                declared_names,
                name,
                offset,
            );
            return Err(ValueError::new("decoding ends at the replaced name"));
        }
        let identifier = seed.deserialize(self.take_name()?)?;
        if let Some(trace) = &mut self.name_trace {
            trace.record_name(&identifier, declared_names, self.last_name, offset);
        }
        Ok(identifier)
    }

    #[inline]
    fn decode_nested<T>(&mut self, decode: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.depth == self.limits.max_depth {
            return Err(ValueError::new("the value is nested too deeply"));
        }
        self.stack_limit.check_usage()?;
        self.depth += 1;
        let value = decode(self)?;
        self.depth -= 1;
        Ok(value)
    }

    #[inline]
    fn decode_compound<T>(&mut self, decode: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let value = self.decode_nested(decode)?;
        match self.take_array()? {
            [tag::END] => Ok(value),
            _ => Err(create_count_error()),
        }
    }

    #[inline]
    fn decode_any<V: Visitor<'de>>(&mut self, visitor: V) -> Result<V::Value> {
        let fields = std::mem::take(&mut self.next_fields);
        self.add_decoded_bytes(size_of::<V::Value>())?;
        let [tag] = self.take_array()?;
        match tag {
            tag::UNIT => visitor.visit_unit(),
            tag::FALSE | tag::TRUE => visitor.visit_bool(tag == tag::TRUE),
            tag::BYTE => visitor.visit_u8(self.take_array::<1>()?[0]),
            // Most visitors accept 64 bits and not 128.
            tag::UNSIGNED => match self.take_varint()? {
                value if value <= u64::MAX.into() => visitor.visit_u64(value as u64),
                value => visitor.visit_u128(value),
            },
            tag::NEGATIVE => match !i128::try_from(self.take_varint()?).map_err(ValueError::new)? {
                value if value >= i64::MIN.into() => visitor.visit_i64(value as i64),
                value => visitor.visit_i128(value),
            },
            tag::F32 => visitor.visit_f32(f32::from_le_bytes(self.take_array()?)),
            tag::F64 => visitor.visit_f64(f64::from_le_bytes(self.take_array()?)),
            tag::STRING | tag::FIELD_NAME => visitor.visit_borrowed_str(self.take_string()?),
            tag::BYTE_STRING => visitor.visit_borrowed_bytes(self.take_sized()?),
            tag::NONE => visitor.visit_none(),
            tag::SOME => self.decode_nested(|decoder| visitor.visit_some(decoder)),
            tag::SEQUENCE | tag::SET => self.decode_compound(|decoder| visitor.visit_seq(decoder)),
            tag::BYTE_SEQUENCE => {
                let bytes = self.take_sized()?;
                self.add_decoded_bytes(bytes.len())?;
                let mut unread_count = bytes.len();
                let elements =
                    ByteElements { bytes, decoder: self, unread_count: &mut unread_count };
                let value = visitor.visit_seq(elements)?;
                if unread_count == 0 { Ok(value) } else { Err(create_count_error()) }
            }
            tag::MAP | tag::STRUCT => self.decode_compound(|decoder| {
                visitor.visit_map(Entries { decoder, fields, has_names: tag == tag::STRUCT })
            }),
            // As in JSON, which is what `serde` expects when it buffers an enum.
            tag::UNIT_VARIANT => self.take_name()?.deserialize_any(visitor),
            tag::VARIANT => self.decode_nested(|decoder| {
                visitor.visit_map(VariantEntry { decoder, is_name_taken: false })
            }),
            _ => Err(ValueError::new(format_args!("tag {tag} does not begin a value"))),
        }
    }

    /// Decodes a value whose tag must be one of `tags`, because `visitor` would convert others.
    fn decode_strictly<V: Visitor<'de>>(&mut self, tags: &[u8], visitor: V) -> Result<V::Value> {
        if tags.contains(&self.peek_tag()?) {
            return self.decode_any(visitor);
        }
        Err(de::Error::invalid_type(de::Unexpected::Other("another kind of value"), &visitor))
    }
}

/// Returns the final size of an element that is read as a `T` from the start of `bytes`.
///
/// Below `tag`, `untagged` and `flatten`, `T` is the buffer of `serde`, which builds the final type
/// without a call to the decoder. An `Option`, an enum or a struct can far exceed its content.
#[inline]
fn estimate_element_size<T>(bytes: &[u8]) -> usize {
    let is_unknown = type_name::<T>().starts_with("serde")
        && matches!(
            bytes.iter().find(|&&tag| tag != tag::SOME),
            Some(
                &(tag::NONE
                    | tag::UNIT
                    | tag::UNIT_VARIANT
                    | tag::VARIANT
                    | tag::STRUCT
                    | tag::MAP)
            )
        )
        && get_base_name::<T>() == "Content";
    if is_unknown { BUFFERED_ELEMENT_BYTES } else { size_of::<T>() }
}

fn create_count_error() -> ValueError {
    ValueError::new("more elements are stored than the type has")
}

fn create_truncation_error() -> ValueError {
    ValueError::new("the bytes end inside a value")
}

macro_rules! forward_to_decode_any {
    ($($method:ident($($type:ty),*))*) => {
        $(#[inline]
        fn $method<V: Visitor<'de>>(self, $(_: $type,)* visitor: V) -> Result<V::Value> {
            self.decode_any(visitor)
        })*
    };
}

impl<'de> de::Deserializer<'de> for &mut Decoder<'de> {
    type Error = ValueError;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.trace.is_buffered = true;
        self.decode_any(visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: Name,
        variants: &'static [Name],
        visitor: V,
    ) -> Result<V::Value> {
        self.add_decoded_bytes(size_of::<V::Value>())?;
        match self.take_array()? {
            [tag::UNIT_VARIANT] => {
                visitor.visit_enum(Variant { decoder: self, variants, has_content: false })
            }
            [tag::VARIANT] => self.decode_nested(|decoder| {
                visitor.visit_enum(Variant { decoder, variants, has_content: true })
            }),
            _ => Err(de::Error::invalid_type(de::Unexpected::Other("no variant"), &visitor)),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: Name, visitor: V) -> Result<V::Value> {
        self.record_struct_size::<V::Value>();
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: Name,
        fields: &'static [Name],
        visitor: V,
    ) -> Result<V::Value> {
        self.record_struct_size::<V::Value>();
        self.next_fields = fields;
        self.trace.matched_offsets.push(self.get_offset());
        self.decode_strictly(&[tag::STRUCT, tag::MAP], visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        self.decode_any(TupleVisitor { visitor, length })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: Name,
        length: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.record_struct_size::<V::Value>();
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.decode_strictly(&[tag::NONE, tag::SOME], visitor)
    }

    fn deserialize_f32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.decode_strictly(&[tag::F32], visitor)
    }

    fn deserialize_f64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.decode_strictly(&[tag::F32, tag::F64], visitor)
    }

    /// A struct ignores its `tag` and each field with `skip_deserializing`, and writes them again. The
    /// comparison with the new encoding refuses any other ignored value.
    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.trace.ignored_offsets.push(self.get_offset());
        self.decode_any(visitor)
    }

    forward_to_decode_any! {
        deserialize_bool() deserialize_char() deserialize_str() deserialize_string()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_bytes() deserialize_byte_buf() deserialize_unit() deserialize_unit_struct(Name)
        deserialize_seq() deserialize_map() deserialize_identifier()
    }
}

impl<'de> de::SeqAccess<'de> for Decoder<'de> {
    type Error = ValueError;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        (self.peek_tag()? != tag::END).then(|| self.decode_element(seed)).transpose()
    }
}

/// A variant of an enum that declares `variants`.
struct Variant<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    variants: &'static [Name],
    has_content: bool,
}

impl<'a, 'de> Variant<'a, 'de> {
    fn into_content(self) -> Result<&'a mut Decoder<'de>> {
        if self.has_content {
            return Ok(self.decoder);
        }
        Err(de::Error::invalid_type(de::Unexpected::UnitVariant, &"a variant with content"))
    }
}

impl<'de> de::EnumAccess<'de> for Variant<'_, 'de> {
    type Error = ValueError;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        Ok((self.decoder.decode_name(seed, self.variants)?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, 'de> {
    type Error = ValueError;

    fn unit_variant(self) -> Result<()> {
        if self.has_content { Deserialize::deserialize(self.decoder) } else { Ok(()) }
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self.into_content()?)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        self.into_content()?.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [Name],
        visitor: V,
    ) -> Result<V::Value> {
        self.into_content()?.deserialize_struct("", fields, visitor)
    }
}

/// The entries of a map, or the fields of a struct.
struct Entries<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    fields: &'static [Name],
    has_names: bool,
}

impl<'de> de::MapAccess<'de> for Entries<'_, 'de> {
    type Error = ValueError;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        if self.has_names && self.decoder.peek_tag()? != tag::END {
            return self.decoder.decode_name(seed, self.fields).map(Some);
        }
        de::SeqAccess::next_element_seed(self.decoder, seed)
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        if self.has_names {
            seed.deserialize(&mut *self.decoder)
        } else {
            self.decoder.decode_element(seed)
        }
    }
}

/// A variant, as a map from its name to its content.
struct VariantEntry<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    is_name_taken: bool,
}

impl<'de> de::MapAccess<'de> for VariantEntry<'_, 'de> {
    type Error = ValueError;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        if std::mem::replace(&mut self.is_name_taken, true) {
            return Ok(None);
        }
        seed.deserialize(self.decoder.take_name()?).map(Some)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.decoder)
    }
}

/// An element of a sequence of bytes. Unlike the deserializer of `serde`, it can be a newtype.
struct ByteDecoder(u8);

impl<'de> de::Deserializer<'de> for ByteDecoder {
    type Error = ValueError;

    #[inline]
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_u8(self.0)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: Name, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    forward_to_deserialize_any! {
        bool u8 u16 u32 u64 u128 i8 i16 i32 i64 i128 f32 f64 char str string bytes byte_buf option
        unit unit_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}

/// The remaining elements of a sequence of bytes.
struct ByteElements<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    bytes: &'de [u8],
    /// Set by `drop`. The visitor owns this struct, so that `bytes` can stay in registers.
    unread_count: &'a mut usize,
}

impl Drop for ByteElements<'_, '_> {
    #[inline]
    fn drop(&mut self) {
        *self.unread_count = self.bytes.len();
    }
}

impl<'de> de::SeqAccess<'de> for ByteElements<'_, 'de> {
    type Error = ValueError;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(&byte) = self.bytes.split_off_first() else { return Ok(None) };
        // One byte per element is counted already.
        if size_of::<S::Value>() > 1 {
            self.decoder.add_decoded_bytes(size_of::<S::Value>() - 1)?;
        }
        seed.deserialize(ByteDecoder(byte)).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.bytes.len())
    }
}
