//! Finds a stored field that a type has dropped without the decoder's knowledge.
//!
//! `serde` buffers the content of flattened structs and of untagged and internally tagged enums, and
//! skips the unknown fields in that buffer. Such a value is therefore encoded again, and must have every
//! field that was stored.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};

use super::ValueError;
use super::decoder::Decoder;

/// Fails if a field name or a string key is more frequent in `stored` than in `restored`.
pub(super) fn check_fields(stored: &[u8], restored: &[u8]) -> Result<(), ValueError> {
    if stored == restored {
        return Ok(());
    }
    let count_keys = |bytes| {
        let mut counts = BTreeMap::new();
        let counter = KeyCounter { counts: &mut counts, is_key: false };
        Decoder::new(bytes, usize::MAX).decode_exactly(counter)?;
        Ok::<_, ValueError>(counts)
    };
    let restored_counts = count_keys(restored)?;
    match count_keys(stored)?.iter().find(|&(key, count)| restored_counts.get(key) < Some(count)) {
        Some((key, _)) => Err(ValueError::new(format_args!("the type has no field `{key}`"))),
        None => Ok(()),
    }
}

struct KeyCounter<'a, 'de> {
    counts: &'a mut BTreeMap<&'de str, u64>,
    is_key: bool,
}

impl<'de> KeyCounter<'_, 'de> {
    fn create_child(&mut self, is_key: bool) -> KeyCounter<'_, 'de> {
        KeyCounter { counts: self.counts, is_key }
    }
}

impl<'de> DeserializeSeed<'de> for KeyCounter<'_, 'de> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

macro_rules! ignore_values {
    ($($method:ident($($type:ty)?)),*) => {
        $(fn $method<E>(self, $(_: $type)?) -> Result<(), E> { Ok(()) })*
    };
}

impl<'de> Visitor<'de> for KeyCounter<'_, 'de> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("any value")
    }

    ignore_values! {
        visit_unit(), visit_none(), visit_bool(bool), visit_u64(u64), visit_u128(u128),
        visit_i64(i64), visit_i128(i128), visit_f64(f64), visit_bytes(&[u8])
    }

    fn visit_borrowed_str<E>(self, text: &'de str) -> Result<(), E> {
        if self.is_key {
            *self.counts.entry(text).or_default() += 1;
        }
        Ok(())
    }

    fn visit_some<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        self.deserialize(deserializer)
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut elements: A) -> Result<(), A::Error> {
        while elements.next_element_seed(self.create_child(false))?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<(), A::Error> {
        while entries.next_key_seed(self.create_child(true))?.is_some() {
            entries.next_value_seed(self.create_child(false))?;
        }
        Ok(())
    }
}
