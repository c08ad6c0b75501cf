//! A checksum of what `postcard` omits from a value: its field names, variant names and kinds of
//! primitives. Bytes that decode as another type by coincidence yield another checksum.
//!
//! It covers only the variants that the value contains, so appending a variant changes nothing. It
//! also ignores type names, newtype wrappers and the width of varints. Requests of release 0.1.0 end
//! with it, so the function must never change.

use postcard::{Error, Result};
use serde::ser::{self, Serialize};

pub(super) fn compute_shape_checksum(value: &impl Serialize) -> Result<[u8; 4]> {
    let hash = value.serialize(ShapeHasher)?;
    Ok(((mix_hash(0, hash) >> 32) as u32).to_le_bytes())
}

#[inline]
fn mix_hash(hash: u64, value: u64) -> u64 {
    (hash.rotate_left(27) ^ value).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

#[inline]
fn hash_name(name: &str) -> u64 {
    name.bytes().map(u64::from).fold(0, mix_hash)
}

struct ShapeHasher;

/// The hash of a compound value's parts so far.
struct CompoundHasher(u64);

macro_rules! define_primitives {
    ($($method:ident($type:ty) => $kind:literal,)*) => {
        $(#[inline] fn $method(self, _: $type) -> Result<u64> { Ok(hash_name($kind)) })*
    };
}

macro_rules! define_compounds {
    ($($method:ident($($name:ident: $type:ty),*) => $kind:expr,)*) => {
        $(#[inline] fn $method(self, $($name: $type),*) -> Result<CompoundHasher> {
            Ok(CompoundHasher(hash_name($kind)))
        })*
    };
}

type Name = &'static str;

impl ser::Serializer for ShapeHasher {
    type Ok = u64;
    type Error = Error;
    type SerializeSeq = CompoundHasher;
    type SerializeTuple = CompoundHasher;
    type SerializeTupleStruct = CompoundHasher;
    type SerializeTupleVariant = CompoundHasher;
    type SerializeMap = CompoundHasher;
    type SerializeStruct = CompoundHasher;
    type SerializeStructVariant = CompoundHasher;

    define_primitives! {
        serialize_bool(bool) => "bool",
        serialize_i8(i8) => "i8",
        serialize_i16(i16) => "signed",
        serialize_i32(i32) => "signed",
        serialize_i64(i64) => "signed",
        serialize_i128(i128) => "signed",
        // The hash of the empty name is zero, so a sequence of `u8` has the hash of a byte string.
        serialize_u8(u8) => "",
        serialize_bytes(&[u8]) => "sequence",
        serialize_u16(u16) => "unsigned",
        serialize_u32(u32) => "unsigned",
        serialize_u64(u64) => "unsigned",
        serialize_u128(u128) => "unsigned",
        serialize_f32(f32) => "f32",
        serialize_f64(f64) => "f64",
        serialize_char(char) => "string",
        serialize_str(&str) => "string",
        serialize_unit_struct(Name) => "unit",
    }

    define_compounds! {
        serialize_seq(_length: Option<usize>) => "sequence",
        serialize_map(_length: Option<usize>) => "map",
        serialize_tuple(_length: usize) => "tuple",
        serialize_tuple_struct(_name: Name, _length: usize) => "tuple",
        serialize_struct(_name: Name, _length: usize) => "struct",
        serialize_tuple_variant(_name: Name, _index: u32, variant: Name, _length: usize) => variant,
        serialize_struct_variant(_name: Name, _index: u32, variant: Name, _length: usize) => variant,
    }

    fn serialize_unit(self) -> Result<u64> {
        Ok(hash_name("unit"))
    }

    fn serialize_none(self) -> Result<u64> {
        Ok(hash_name("None"))
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<u64> {
        self.serialize_newtype_variant("Option", 1, "Some", value)
    }

    fn serialize_unit_variant(self, _name: Name, _index: u32, variant: Name) -> Result<u64> {
        Ok(hash_name(variant))
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Result<u64> {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _name: Name,
        _index: u32,
        variant: Name,
        value: &T,
    ) -> Result<u64> {
        Ok(mix_hash(hash_name(variant), value.serialize(self)?))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Implements each trait with methods that pass the previous hash and that of a part to `$combine`.
macro_rules! implement_compounds {
    ($($trait:ident { $($method:ident($($field:ident)?) => $combine:expr),* })*) => {
        $(impl ser::$trait for CompoundHasher {
            type Ok = u64;
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(
                &mut self,
                $($field: Name,)?
                value: &T,
            ) -> Result<()> {
                $(self.0 = mix_hash(self.0, hash_name($field));)?
                self.0 = $combine(self.0, value.serialize(ShapeHasher)?);
                Ok(())
            })*

            fn end(self) -> Result<u64> {
                Ok(self.0)
            }
        })*
    };
}

// Sequences and maps use a sum, because a decoded `HashSet` or `HashMap` has another order.
implement_compounds! {
    SerializeSeq { serialize_element() => u64::wrapping_add }
    SerializeMap {
        serialize_key() => |sum: u64, key| sum.wrapping_add(mix_hash(0, key)),
        serialize_value() => u64::wrapping_add
    }
    SerializeTuple { serialize_element() => mix_hash }
    SerializeTupleStruct { serialize_field() => mix_hash }
    SerializeTupleVariant { serialize_field() => mix_hash }
    SerializeStruct { serialize_field(field) => mix_hash }
    SerializeStructVariant { serialize_field(field) => mix_hash }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, HashMap};

    use serde::de::DeserializeOwned;
    use serde::{Deserialize, Serialize};

    use crate::typed::decode_input;

    fn encode_input(value: &impl Serialize) -> postcard::Result<Vec<u8>> {
        Ok([postcard::to_stdvec(value)?, super::compute_shape_checksum(value)?.into()].concat())
    }

    #[derive(Serialize, Deserialize)]
    enum Original {
        Transfer { from: u32, to: u32 },
        Clear,
    }

    #[derive(Serialize, Deserialize)]
    enum Changed {
        Transfer { to: u32, from: u32 },
        Close,
    }

    #[derive(Serialize, Deserialize)]
    enum Compatible {
        Transfer {
            #[serde(rename = "from")]
            source: u64,
            to: u32,
        },
        Clear,
        Close,
    }

    /// `postcard` alone must decode `value` as a `T`, so that only the checksum can refuse it.
    fn is_accepted_as<T: Serialize + DeserializeOwned>(value: &impl Serialize) -> bool {
        postcard::from_bytes::<T>(&postcard::to_stdvec(value).unwrap()).unwrap();
        decode_input::<T>(&encode_input(value).unwrap()).is_ok()
    }

    #[test]
    fn only_changes_that_keep_the_meaning_are_accepted() {
        for value in [Original::Transfer { from: 1, to: 2 }, Original::Clear] {
            assert!(is_accepted_as::<Compatible>(&value));
            assert!(!is_accepted_as::<Changed>(&value));
            assert!(!is_accepted_as::<Vec<Option<Changed>>>(&vec![Some(value)]));
        }
        assert!(!is_accepted_as::<i32>(&2u32));
        assert!(!is_accepted_as::<(bool, u32)>(&(1u32, true)));
        assert!(!is_accepted_as::<BTreeMap<i32, u32>>(&BTreeMap::from([(2u32, 2i32)])));
        assert!(is_accepted_as::<bytes::Bytes>(&vec![1u8, 2]));
    }

    #[test]
    fn order_of_a_hash_map_is_ignored() {
        let map: BTreeMap<u32, _> = (0..100).map(|key| (key, vec![key; key as usize])).collect();
        assert!(is_accepted_as::<HashMap<u32, Vec<u32>>>(&map));
    }

    #[test]
    fn encoding_is_stable() {
        let bytes = encode_input(&vec![Original::Transfer { from: 1, to: 2 }]).unwrap();
        assert_eq!(bytes, [1, 0, 1, 2, 2, 31, 63, 28]);
    }
}
