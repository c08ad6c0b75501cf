//! Recognizes a collection of `u8`, which `serde` passes to a `Serializer` element by element.
//!
//! Both functions reduce to a constant or a load, so a loop over such a collection becomes a copy.

use std::any::type_name;

use postcard::ser_flavors::Slice;
use serde::Serialize;

#[inline]
pub(super) fn is_byte<T>() -> bool {
    type_name::<T>() == type_name::<&u8>()
}

/// Returns the value of `element`, whose type satisfies [`is_byte`].
#[inline]
pub(super) fn extract_byte(element: impl Serialize) -> u8 {
    let mut buffer = [0];
    // `postcard::to_slice` is not `#[inline]`, and can stay a call for each byte in a build without LTO.
    let mut serializer = postcard::Serializer { output: Slice::new(&mut buffer) };
    element.serialize(&mut serializer).expect("postcard encodes a u8 as itself");
    buffer[0]
}
