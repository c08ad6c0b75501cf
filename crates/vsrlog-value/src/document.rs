//! Reads an encoded value without its type, one level at a time, so that a large one needs no tree in memory.

use std::collections::BTreeMap;

use super::decoder::Decoder;
use super::{NEW_NAME, ValueError, tag};

/// The size of the smallest value whose end is cached.
const MIN_CACHED_BYTES: usize = 256;

/// Where a value is in the bytes of a [`Document`].
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Position<'a> {
    /// The offset of its tag.
    Offset(usize),
    /// An element of a sequence of bytes, which has no tag.
    Byte(u8),
    /// The name of a field, which has no tag either.
    Name(&'a str),
}

impl Position<'_> {
    /// `offsets` are in ascending order.
    pub(super) fn is_among(self, offsets: &[usize]) -> bool {
        matches!(self, Self::Offset(offset) if offsets.binary_search(&offset).is_ok())
    }
}

/// One level of a value. Encodings of equal values, such as integers of two widths, yield equal nodes.
#[derive(PartialEq)]
pub(super) enum Node<'a> {
    /// A tag, and the bits of its number if it has one.
    Scalar(u8, u128),
    String(&'a str),
    Bytes(&'a [u8]),
    Some(Position<'a>),
    Sequence(Vec<Position<'a>>),
    /// The entries of a map, or the fields of a struct.
    Map(Vec<Position<'a>>, Vec<Position<'a>>),
    Variant(&'a str, Option<Position<'a>>),
}

pub(super) struct Document<'a> {
    bytes: &'a [u8],
    /// Each name, after the number of bytes that follow its definition.
    names: Vec<(usize, &'a str)>,
    /// By start offset. Without it, a value would be scanned once for each level above it.
    end_offsets: BTreeMap<usize, usize>,
    /// By offset, the names that replace aliases.
    resolved_names: &'a BTreeMap<usize, &'static str>,
}

impl<'a> Document<'a> {
    pub(super) fn new(bytes: &'a [u8]) -> Self {
        Self::with_resolved_names(bytes, const { &BTreeMap::new() })
    }

    pub(super) fn with_resolved_names(
        bytes: &'a [u8],
        resolved_names: &'a BTreeMap<usize, &'static str>,
    ) -> Self {
        Self { bytes, names: Vec::new(), end_offsets: BTreeMap::new(), resolved_names }
    }

    pub(super) fn is_set(&self, position: Position<'_>) -> bool {
        matches!(position, Position::Offset(offset) if self.bytes[offset] == tag::SET)
    }

    pub(super) fn is_merged_field(&self, position: Position<'_>) -> bool {
        matches!(position, Position::Offset(offset) if self.bytes[offset] == tag::FIELD_NAME)
    }

    /// `position` is offset 0, or comes from an earlier result.
    pub(super) fn read_node(&mut self, position: Position<'a>) -> Result<Node<'a>, ValueError> {
        match position {
            Position::Offset(offset) => self.take_node(&mut Decoder::new(&self.bytes[offset..])),
            Position::Byte(byte) => Ok(Node::Scalar(tag::UNSIGNED, byte.into())),
            Position::Name(name) => Ok(Node::String(name)),
        }
    }

    fn take_node(&mut self, decoder: &mut Decoder<'a>) -> Result<Node<'a>, ValueError> {
        let create_float = |value: f64| Node::Scalar(tag::F64, value.to_bits().into());
        let [tag] = decoder.take_array()?;
        Ok(match tag {
            tag::UNIT | tag::FALSE | tag::TRUE | tag::NONE => Node::Scalar(tag, 0),
            tag::BYTE => Node::Scalar(tag::UNSIGNED, decoder.take_array::<1>()?[0].into()),
            tag::UNSIGNED | tag::NEGATIVE => Node::Scalar(tag, decoder.take_varint()?),
            tag::F32 => create_float(f32::from_le_bytes(decoder.take_array()?).into()),
            tag::F64 => create_float(f64::from_le_bytes(decoder.take_array()?)),
            tag::STRING | tag::FIELD_NAME => Node::String(decoder.take_string()?),
            tag::BYTE_STRING | tag::BYTE_SEQUENCE => Node::Bytes(decoder.take_sized()?),
            tag::SOME => Node::Some(self.skip_value(decoder)?),
            tag::UNIT_VARIANT => Node::Variant(self.take_name(decoder)?, None),
            tag::VARIANT => {
                Node::Variant(self.take_name(decoder)?, Some(self.skip_value(decoder)?))
            }
            tag::SEQUENCE | tag::SET | tag::MAP | tag::STRUCT => {
                let (mut keys, mut values) = (Vec::new(), Vec::new());
                while decoder.peek_tag()? != tag::END {
                    match tag {
                        tag::MAP => keys.push(self.skip_value(decoder)?),
                        tag::STRUCT => keys.push(Position::Name(self.take_name(decoder)?)),
                        _ => {}
                    }
                    values.push(self.skip_value(decoder)?);
                }
                decoder.take_array::<1>()?;
                if matches!(tag, tag::SEQUENCE | tag::SET) {
                    Node::Sequence(values)
                } else {
                    Node::Map(keys, values)
                }
            }
            _ => return Err(ValueError::new(format_args!("tag {tag} does not begin a value"))),
        })
    }

    fn skip_value(&mut self, decoder: &mut Decoder<'a>) -> Result<Position<'a>, ValueError> {
        let offset = self.bytes.len() - decoder.count_remaining_bytes();
        if let Some(&end_offset) = self.end_offsets.get(&offset) {
            decoder.skip_bytes(end_offset - offset);
        } else {
            self.take_node(decoder)?;
            let end_offset = self.bytes.len() - decoder.count_remaining_bytes();
            if end_offset - offset >= MIN_CACHED_BYTES {
                self.end_offsets.insert(offset, end_offset);
            }
        }
        Ok(Position::Offset(offset))
    }

    fn take_name(&mut self, decoder: &mut Decoder<'a>) -> Result<&'a str, ValueError> {
        let offset = self.bytes.len() - decoder.count_remaining_bytes();
        let name = self.take_stored_name(decoder)?;
        Ok(self.resolved_names.get(&offset).copied().unwrap_or(name))
    }

    fn take_stored_name(&mut self, decoder: &mut Decoder<'a>) -> Result<&'a str, ValueError> {
        let number = decoder.take_varint()?;
        if number != NEW_NAME {
            return super::find_name(&self.names, number).map(|(_, name)| name);
        }
        let (name, remaining_bytes) = (decoder.take_string()?, decoder.count_remaining_bytes());
        if self.names.last().is_none_or(|&(previous, _)| remaining_bytes < previous) {
            self.names.push((remaining_bytes, name));
        }
        Ok(name)
    }
}

impl Node<'_> {
    /// Turns bytes into a sequence of integers.
    pub(super) fn expand_bytes(self) -> Self {
        match self {
            Self::Bytes(bytes) => {
                Self::Sequence(bytes.iter().copied().map(Position::Byte).collect())
            }
            node => node,
        }
    }
}
