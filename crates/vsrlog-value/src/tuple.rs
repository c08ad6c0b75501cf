//! Refuses a tuple with too few fields. They have no names, so those after a skipped one would be
//! restored in the wrong positions.

use std::fmt;

use serde::de::{DeserializeSeed, Error, SeqAccess, Visitor};

pub(super) struct TupleVisitor<V> {
    pub(super) visitor: V,
    pub(super) length: usize,
}

impl<'de, V: Visitor<'de>> Visitor<'de> for TupleVisitor<V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.visitor.expecting(formatter)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, fields: A) -> Result<V::Value, A::Error> {
        self.visitor.visit_seq(TupleFields { fields, length: self.length, index: 0 })
    }
}

struct TupleFields<A> {
    fields: A,
    length: usize,
    index: usize,
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for TupleFields<A> {
    type Error = A::Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        let Self { length, index, .. } = *self;
        self.index += 1;
        match self.fields.next_element_seed(seed)? {
            None if index < length => {
                Err(Error::custom(format_args!("a tuple of {length} fields has only {index}")))
            }
            field => Ok(field),
        }
    }
}
