//! A hash of all that a `Serializer` can observe of a value, including the types that the encoding omits.
//!
//! An `untagged` enum writes no variant name, and is decoded as the first variant that fits. The decoded
//! value usually has the same encoding, but other types in it. Fingerprints contain `type_name`, so they
//! are compared within one process and never stored.

use std::any::type_name;
use std::sync::LazyLock;

use serde::ser::{self, Serialize};

use super::ValueError;
use super::byte_sequence::{extract_byte, is_byte};
use super::order::{OrderCheck, is_hashed};

type Name = &'static str;
type Result<T = u64> = std::result::Result<T, ValueError>;

pub(super) fn compute_fingerprint<T: Serialize + ?Sized>(
    value: &T,
    order_check: OrderCheck,
) -> Result {
    Ok(mix_hashes(hash_bytes(type_name::<T>()), value.serialize(Fingerprinter(order_check))?))
}

#[inline]
pub(super) fn hash_bytes(bytes: impl AsRef<[u8]>) -> u64 {
    twox_hash::XxHash3_128::oneshot(bytes.as_ref()) as u64
}

#[inline]
pub(super) fn mix_hashes(first: u64, second: u64) -> u64 {
    let scramble = |hash: u64| (hash ^ hash >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    scramble(scramble(scramble(first).wrapping_add(second)).wrapping_add(1))
}

fn hash_variant(name: Name, variant: Name) -> u64 {
    mix_hashes(hash_bytes(name), hash_bytes(variant))
}

/// The `Serializer` methods without a type name.
enum Method {
    Bool,
    U8,
    U16,
    U32,
    U64,
    U128,
    I8,
    I16,
    I32,
    I64,
    I128,
    F32,
    F64,
    Char,
    Str,
    Bytes,
    None,
    Some,
    Unit,
    Seq,
    Tuple,
    Map,
}

#[derive(Clone, Copy)]
struct Fingerprinter(OrderCheck);

impl Fingerprinter {
    /// Returns how the order of the elements of an `I` counts.
    fn get_order_check<I>(self) -> OrderCheck {
        if is_hashed::<I>() { OrderCheck::Disabled } else { self.0 }
    }
}

/// Adds the hash of a part to that of the parts before it.
#[inline]
fn append_hash(hash: u64, part: u64, order_check: OrderCheck) -> u64 {
    match order_check {
        OrderCheck::Strict => mix_hashes(hash, part),
        OrderCheck::Disabled => hash.wrapping_add(part),
    }
}

fn hash_byte_sequence(bytes: &[u8], order_check: OrderCheck) -> u64 {
    static BYTE_HASHES: LazyLock<[u64; 256]> =
        LazyLock::new(|| std::array::from_fn(|byte| mix_hashes(1, byte as u64)));
    let hashes = &*BYTE_HASHES;
    match order_check {
        OrderCheck::Strict => hash_bytes(bytes),
        OrderCheck::Disabled => {
            bytes.iter().map(|&byte| hashes[usize::from(byte)]).fold(0, u64::wrapping_add)
        }
    }
}

macro_rules! define_primitives {
    ($($method:ident($type:ty) => $kind:ident,)*) => {
        $(#[inline] fn $method(self, value: $type) -> Result {
            Ok(mix_hashes(Method::$kind as u64, value as u64))
        })*
    };
}

impl ser::Serializer for Fingerprinter {
    type Ok = u64;
    type Error = ValueError;
    type SerializeSeq = Compound;
    type SerializeTuple = Compound;
    type SerializeTupleStruct = Compound;
    type SerializeTupleVariant = Compound;
    type SerializeMap = Compound;
    type SerializeStruct = Compound;
    type SerializeStructVariant = Compound;

    define_primitives! {
        serialize_bool(bool) => Bool,
        serialize_char(char) => Char,
        serialize_u8(u8) => U8,
        serialize_u16(u16) => U16,
        serialize_u32(u32) => U32,
        serialize_u64(u64) => U64,
        serialize_i8(i8) => I8,
        serialize_i16(i16) => I16,
        serialize_i32(i32) => I32,
        serialize_i64(i64) => I64,
    }

    fn serialize_u128(self, value: u128) -> Result {
        Ok(mix_hashes(Method::U128 as u64, hash_bytes(value.to_le_bytes())))
    }

    fn serialize_i128(self, value: i128) -> Result {
        Ok(mix_hashes(Method::I128 as u64, hash_bytes(value.to_le_bytes())))
    }

    fn serialize_f32(self, value: f32) -> Result {
        Ok(mix_hashes(Method::F32 as u64, value.to_bits().into()))
    }

    fn serialize_f64(self, value: f64) -> Result {
        Ok(mix_hashes(Method::F64 as u64, value.to_bits()))
    }

    fn serialize_str(self, value: &str) -> Result {
        Ok(mix_hashes(Method::Str as u64, hash_bytes(value)))
    }

    fn serialize_bytes(self, value: &[u8]) -> Result {
        Ok(mix_hashes(Method::Bytes as u64, hash_bytes(value)))
    }

    fn serialize_none(self) -> Result {
        Ok(Method::None as u64)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        Ok(mix_hashes(Method::Some as u64, compute_fingerprint(value, self.0)?))
    }

    fn serialize_unit(self) -> Result {
        Ok(Method::Unit as u64)
    }

    fn serialize_unit_struct(self, name: Name) -> Result {
        Ok(hash_bytes(name))
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Result {
        Ok(mix_hashes(hash_bytes(name), compute_fingerprint(value, self.0)?))
    }

    fn serialize_unit_variant(self, name: Name, _: u32, variant: Name) -> Result {
        Ok(hash_variant(name, variant))
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        _: u32,
        variant: Name,
        value: &T,
    ) -> Result {
        Ok(mix_hashes(hash_variant(name, variant), compute_fingerprint(value, self.0)?))
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Compound> {
        Ok(Compound::new(self, Method::Seq as u64))
    }

    fn serialize_tuple(self, _: usize) -> Result<Compound> {
        Ok(Compound::new(self, Method::Tuple as u64))
    }

    fn serialize_tuple_struct(self, name: Name, _: usize) -> Result<Compound> {
        Ok(Compound::new(self, hash_bytes(name)))
    }

    fn serialize_tuple_variant(
        self,
        name: Name,
        _: u32,
        variant: Name,
        _: usize,
    ) -> Result<Compound> {
        Ok(Compound::new(self, hash_variant(name, variant)))
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Compound> {
        Ok(Compound::new(self, Method::Map as u64))
    }

    fn serialize_struct(self, name: Name, _: usize) -> Result<Compound> {
        Ok(Compound::new(self, hash_bytes(name)))
    }

    fn serialize_struct_variant(
        self,
        name: Name,
        _: u32,
        variant: Name,
        _: usize,
    ) -> Result<Compound> {
        Ok(Compound::new(self, hash_variant(name, variant)))
    }

    /// The standard collections call this, which reveals their type even if they are empty.
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, elements: I) -> Result {
        let order_check = self.get_order_check::<I>();
        if is_byte::<I::Item>() {
            let bytes = Vec::from_iter(elements.into_iter().map(extract_byte));
            let content_hash = hash_byte_sequence(&bytes, order_check);
            return Ok(mix_hashes(hash_bytes(type_name::<I>()), content_hash));
        }
        elements.into_iter().try_fold(hash_bytes(type_name::<I>()), |hash, element| {
            Ok(append_hash(hash, mix_hashes(0, element.serialize(self)?), order_check))
        })
    }

    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(
        self,
        entries: I,
    ) -> Result {
        let order_check = self.get_order_check::<I>();
        entries.into_iter().try_fold(hash_bytes(type_name::<I>()), |hash, (key, value)| {
            let entry = mix_hashes(key.serialize(self)?, value.serialize(self)?);
            Ok(append_hash(hash, entry, order_check))
        })
    }
}

/// The hash of the parts of a value so far.
struct Compound {
    hash: u64,
    /// What identifies the next part: its index in a tuple, or the hash of its name or key.
    key: u64,
    order_check: OrderCheck,
}

impl Compound {
    fn new(Fingerprinter(order_check): Fingerprinter, hash: u64) -> Self {
        Self { hash, key: 0, order_check }
    }

    fn add_part<T: Serialize + ?Sized>(&mut self, key: u64, value: &T) -> Result<()> {
        let part = mix_hashes(key, compute_fingerprint(value, self.order_check)?);
        self.hash = append_hash(self.hash, part, self.order_check);
        self.key = key;
        Ok(())
    }
}

macro_rules! implement_compounds {
    ($($trait:ident::$method:ident($compound:ident $(, $field:ident)?) => $key:expr,)*) => {
        $(impl ser::$trait for Compound {
            type Ok = u64;
            type Error = ValueError;

            fn $method<T: Serialize + ?Sized>(&mut self, $($field: Name,)? value: &T) -> Result<()> {
                let $compound = self;
                $compound.add_part($key, value)
            }

            $(fn skip_field(&mut self, $field: Name) -> Result<()> {
                self.add_part(hash_bytes($field), &())
            })?

            fn end(self) -> Result {
                Ok(self.hash)
            }
        })*
    };
}

implement_compounds! {
    SerializeSeq::serialize_element(compound) => 0,
    SerializeTuple::serialize_element(compound) => compound.key + 1,
    SerializeTupleStruct::serialize_field(compound) => compound.key + 1,
    SerializeTupleVariant::serialize_field(compound) => compound.key + 1,
    SerializeStruct::serialize_field(compound, field) => hash_bytes(field),
    SerializeStructVariant::serialize_field(compound, field) => hash_bytes(field),
}

impl ser::SerializeMap for Compound {
    type Ok = u64;
    type Error = ValueError;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<()> {
        self.key = compute_fingerprint(key, self.order_check)?;
        Ok(())
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        self.add_part(self.key, value)
    }

    fn end(self) -> Result {
        Ok(self.hash)
    }
}
