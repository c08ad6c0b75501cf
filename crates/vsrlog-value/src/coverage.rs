//! Proves that a `Serializer` observes all the data of a value.
//!
//! A value with a NaN equals no value, so `PartialEq` cannot show that its decoding has lost something. Equal
//! serializations are enough only if the value has nothing else, such as a skipped field or the variant of an
//! `untagged` enum. That holds for most standard types, for a newtype variant, and for a struct whose serialized fields
//! fill its size. Padding cannot be told from a small skipped field. `journal/values-with-a-nan.md` has the alternatives.

use std::any::type_name;
use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::ser::{self, Impossible, Serialize};

use super::ValueError;
use super::decoder::Decoder;
use super::order::strip_path;

type Name = &'static str;
type Result<T = ()> = std::result::Result<T, ValueError>;

/// Types that serialize their only parameter instead of themselves.
const POINTER_PREFIXES: [&str; 3] = ["alloc::boxed::Box<", "alloc::sync::Arc<", "alloc::rc::Rc<"];

/// The standard types whose `Serialize` has all that their `PartialEq` compares, and their hashers and allocator.
/// `RangeInclusive` omits whether it is exhausted, and a socket address omits the flow label of IPv6.
#[rustfmt::skip]
const COMPLETE_TYPE_NAMES: &[Name] = &[
    "Arc", "BTreeMap", "BTreeSet", "Bound", "Box", "BuildHasherDefault", "CString", "Cell", "Cow", "DefaultHasher",
    "Duration", "Global", "HashMap", "HashSet", "IpAddr", "Ipv4Addr", "Ipv6Addr", "LinkedList", "NonZero", "Option",
    "OsString", "Path", "PathBuf", "PhantomData", "RandomState", "Range", "RangeFrom", "RangeTo", "Rc", "RefCell",
    "Result", "Reverse", "Saturating", "SocketAddrV4", "String", "SystemTime", "Vec", "VecDeque", "Wrapping",
];

/// Fails if `value`, whose encoding is `bytes`, may have data that its `Serialize` omits.
#[inline(never)]
pub(super) fn check_coverage<T: Serialize + DeserializeOwned>(value: &T, bytes: &[u8]) -> Result {
    let struct_sizes = Decoder::new(bytes).trace_struct_sizes::<T>()?;
    let marker = 0_u8;
    Scope { struct_sizes, stack_address: (&raw const marker).addr() }.check_value(value)
}

struct Scope {
    /// By the name of the type. A `Serializer` gets the elements of a collection as references of an opaque type.
    struct_sizes: BTreeMap<Name, usize>,
    /// An address in the frame of [`check_coverage`].
    stack_address: usize,
}

impl Scope {
    #[inline(never)]
    fn check_value<T: Serialize + ?Sized>(&self, value: &T) -> Result {
        let name = strip_pointers(type_name::<T>());
        if size_of_val(value) == 0 || iter_paths(name).all(is_complete_path) {
            return Ok(());
        }
        value.serialize(Checker { scope: self, name, field_bytes: 0 })
    }

    /// Returns whether `field` is a local variable of a running `Serialize`, and so no part of the checked value.
    #[inline(never)]
    fn is_temporary<T: ?Sized>(&self, field: &T) -> bool {
        let marker = 0_u8;
        ((&raw const marker).addr()..self.stack_address).contains(&std::ptr::from_ref(field).addr())
    }
}

fn strip_pointers(name: Name) -> Name {
    let strip_pointer = |prefix: &&str| name.strip_prefix(prefix)?.strip_suffix('>');
    let target = name.strip_prefix('&').or_else(|| POINTER_PREFIXES.iter().find_map(strip_pointer));
    target.map_or(name, strip_pointers)
}

/// Iterates over the paths in the type `name`. The first is empty for a tuple, an array or a slice.
fn iter_paths(name: Name) -> impl Iterator<Item = Name> {
    name.split(['<', '>', '(', ')', '[', ']', ',', ';', ' ', '&'])
}

fn is_complete_path(path: Name) -> bool {
    path.split_once("::").is_none_or(|(root, _)| {
        matches!(root, "core" | "alloc" | "std") && COMPLETE_TYPE_NAMES.contains(&strip_path(path))
    })
}

/// Serializes one value of the type `name`, which is or contains a type outside [`COMPLETE_TYPE_NAMES`].
struct Checker<'a> {
    scope: &'a Scope,
    name: Name,
    field_bytes: usize,
}

impl Checker<'_> {
    fn create_error(&self) -> ValueError {
        ValueError::new(format_args!("`{}` may have data that it does not serialize", self.name))
    }

    /// A type that forwards to the `Serialize` of another one makes a call that `is_own_call` excludes.
    fn accept_if(self, is_own_call: bool) -> Result<Self> {
        if is_own_call { Ok(self) } else { Err(self.create_error()) }
    }

    fn accept_name(self, serialized_name: Name) -> Result<Self> {
        let is_own_call = strip_path(self.name) == serialized_name;
        self.accept_if(is_own_call)
    }

    fn accept_collection<I>(self) -> Result<Self> {
        let is_own_call = strip_pointers(type_name::<I>()) == self.name
            && iter_paths(self.name).next().is_some_and(is_complete_path);
        self.accept_if(is_own_call)
    }

    fn accept_option(self) -> Result<Self> {
        let is_own_call = self.name.starts_with("core::option::Option<");
        self.accept_if(is_own_call)
    }

    fn add_field<T: Serialize + ?Sized>(&mut self, field: &T) -> Result {
        if size_of_val(field) > 0 && self.scope.is_temporary(field) {
            return Err(self.create_error());
        }
        self.field_bytes += size_of_val(field);
        self.scope.check_value(field)
    }

    fn check_size(self) -> Result {
        let is_filled = self.scope.struct_sizes.get(self.name) == Some(&self.field_bytes);
        self.accept_if(is_filled).map(drop)
    }
}

macro_rules! refuse_calls {
    ($($method:ident($($type:ty),*) $(-> $output:ident)?,)*) => {
        $(fn $method(self, $(_: $type),*) -> Result$(<Self::$output>)? {
            Err(self.create_error())
        })*
    };
}

impl ser::Serializer for Checker<'_> {
    type Ok = ();
    type Error = ValueError;
    type SerializeSeq = Impossible<(), ValueError>;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Impossible<(), ValueError>;
    type SerializeMap = Impossible<(), ValueError>;
    type SerializeStruct = Self;
    type SerializeStructVariant = Impossible<(), ValueError>;

    // The size of a variant is unknown, and one whose only field is skipped is serialized as a unit variant.
    refuse_calls! {
        serialize_bool(bool), serialize_char(char), serialize_str(&str), serialize_bytes(&[u8]),
        serialize_u8(u8), serialize_u16(u16), serialize_u32(u32), serialize_u64(u64), serialize_u128(u128),
        serialize_i8(i8), serialize_i16(i16), serialize_i32(i32), serialize_i64(i64), serialize_i128(i128),
        serialize_f32(f32), serialize_f64(f64), serialize_unit(), serialize_unit_struct(Name),
        serialize_unit_variant(Name, u32, Name),
        serialize_tuple_variant(Name, u32, Name, usize) -> SerializeTupleVariant,
        serialize_struct_variant(Name, u32, Name, usize) -> SerializeStructVariant,
        serialize_seq(Option<usize>) -> SerializeSeq,
        serialize_map(Option<usize>) -> SerializeMap,
    }

    fn serialize_none(self) -> Result {
        self.accept_option().map(drop)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        self.accept_option()?.scope.check_value(value)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, field: &T) -> Result {
        let mut checker = self.accept_name(name)?;
        checker.add_field(field)?;
        checker.check_size()
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        _: u32,
        _: Name,
        field: &T,
    ) -> Result {
        self.accept_name(name)?.add_field(field)
    }

    fn serialize_tuple(self, _: usize) -> Result<Self> {
        let is_own_call = self.name.starts_with(['(', '[']);
        self.accept_if(is_own_call)
    }

    fn serialize_tuple_struct(self, name: Name, _: usize) -> Result<Self> {
        self.accept_name(name)
    }

    fn serialize_struct(self, name: Name, _: usize) -> Result<Self> {
        self.accept_name(name)
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, elements: I) -> Result {
        let scope = self.accept_collection::<I>()?.scope;
        elements.into_iter().try_for_each(|element| scope.check_value(&element))
    }

    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(
        self,
        entries: I,
    ) -> Result {
        let scope = self.accept_collection::<I>()?.scope;
        entries.into_iter().try_for_each(|entry| scope.check_value(&entry))
    }
}

impl ser::SerializeTuple for Checker<'_> {
    type Ok = ();
    type Error = ValueError;

    fn serialize_element<T: Serialize + ?Sized>(&mut self, element: &T) -> Result {
        self.scope.check_value(element)
    }

    fn end(self) -> Result {
        Ok(())
    }
}

impl ser::SerializeTupleStruct for Checker<'_> {
    type Ok = ();
    type Error = ValueError;

    fn serialize_field<T: Serialize + ?Sized>(&mut self, field: &T) -> Result {
        self.add_field(field)
    }

    fn end(self) -> Result {
        self.check_size()
    }
}

impl ser::SerializeStruct for Checker<'_> {
    type Ok = ();
    type Error = ValueError;

    fn serialize_field<T: Serialize + ?Sized>(&mut self, _: Name, field: &T) -> Result {
        self.add_field(field)
    }

    fn end(self) -> Result {
        self.check_size()
    }
}
