//! The position of an item in the log, and its encodings.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::str::FromStr;

use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use vsrlog_format::timeline::TimelineId;
use vsrlog_format::types::OpNumber;

/// Takes the place of the op in a binary encoding that has a third field. Such an encoding may have neither names nor
/// a length, and the two fields that earlier releases stored must still decode.
const EXTENSION_MARKER: OpNumber = OpNumber(0xf3a5_96e1_7c0d_b428);

/// The position of a record, an event or a transfer. Positions increase along the log, but are not consecutive.
///
/// Store all of it, as text or with `serde`. If the cluster no longer has the history that led to it, a stream from it
/// then fails instead of skipping items. Comparisons use only `op` and `index`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Position {
    /// The op that holds the item.
    pub op: OpNumber,
    /// The index among the items of that op.
    pub index: u32,
    /// Identifies the history before this position. With [`TimelineId::NONE`], the position is valid in any history.
    pub timeline: TimelineId,
}

impl Position {
    /// Returns a position without a timeline, such as one that was stored before release 0.3.0.
    pub const fn new(op: OpNumber, index: u32) -> Self {
        Self { op, index, timeline: TimelineId::NONE }
    }

    /// Returns the position from which a stream continues after the item at this one.
    pub fn to_next(self) -> Self {
        Self { index: self.index.saturating_add(1), ..self }
    }

    /// Returns the position from which a stream continues after all items of this one's op.
    pub fn to_next_op(self) -> Self {
        Self { op: self.op + 1, index: 0, ..self }
    }

    /// Returns the last op that precedes this position at least in part. `timeline` is that of this op. No op with an
    /// item begins a timeline, so it is also that of the item.
    pub(crate) fn get_preceding_op(self) -> OpNumber {
        self.op - u64::from(self.index == 0)
    }
}

impl From<OpNumber> for Position {
    fn from(op: OpNumber) -> Self {
        Self::new(op, 0)
    }
}

impl PartialEq for Position {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Position {}

impl PartialOrd for Position {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Position {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.op, self.index).cmp(&(other.op, other.index))
    }
}

impl Hash for Position {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.op, self.index).hash(hasher);
    }
}

/// Writes `OP.INDEX@TIMELINE`, or `OP.INDEX` without a timeline.
impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.op, self.index)?;
        match self.timeline {
            TimelineId::NONE => Ok(()),
            timeline => write!(formatter, "@{timeline}"),
        }
    }
}

/// A text is not a [`Position`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected OP, OP.INDEX or OP.INDEX@TIMELINE, where TIMELINE has 8 hexadecimal digits")]
#[non_exhaustive]
pub struct ParsePositionError;

/// Reads `OP[.INDEX][@TIMELINE]`.
impl FromStr for Position {
    type Err = ParsePositionError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (text, timeline) = text.split_once('@').unwrap_or((text, "00000000"));
        let (op, index) = text.split_once('.').unwrap_or((text, "0"));
        let is_complete = timeline.len() == 8 && !timeline.starts_with('+');
        match (op.parse(), index.parse(), u32::from_str_radix(timeline, 16)) {
            (Ok(op), Ok(index), Ok(id)) if is_complete => {
                Ok(Self { op: OpNumber(op), index, timeline: TimelineId(id) })
            }
            _ => Err(ParsePositionError),
        }
    }
}

/// Without a timeline, a position has the encoding of earlier releases, in every format.
impl Serialize for Position {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let has_timeline = !self.timeline.is_none();
        let has_marker =
            self.op == EXTENSION_MARKER || has_timeline && !serializer.is_human_readable();
        let field_count = 2 + usize::from(has_timeline || has_marker);
        let mut fields = serializer.serialize_struct("Position", field_count)?;
        fields.serialize_field("op", if has_marker { &EXTENSION_MARKER } else { &self.op })?;
        fields.serialize_field("index", &self.index)?;
        if has_marker {
            fields.serialize_field("extension", &(self.op, self.timeline))?;
        } else if has_timeline {
            fields.serialize_field("timeline", &self.timeline)?;
        }
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Position {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let field_names = &["op", "index", "timeline", "extension"];
        deserializer.deserialize_struct("Position", field_names, PositionVisitor)
    }
}

struct PositionVisitor;

impl<'de> Visitor<'de> for PositionVisitor {
    type Value = Position;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("struct Position")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Position, A::Error> {
        let op = fields.next_element()?.ok_or_else(|| A::Error::missing_field("op"))?;
        let index = fields.next_element()?.ok_or_else(|| A::Error::missing_field("index"))?;
        if op != EXTENSION_MARKER {
            return Ok(Position::new(op, index));
        }
        let (op, timeline) =
            fields.next_element()?.ok_or_else(|| A::Error::missing_field("extension"))?;
        Ok(Position { op, index, timeline })
    }

    fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<Position, A::Error> {
        #[derive(Deserialize)]
        struct Fields {
            op: OpNumber,
            index: u32,
            #[serde(default)]
            timeline: TimelineId,
            #[serde(default, deserialize_with = "deserialize_some")]
            extension: Option<(OpNumber, TimelineId)>,
        }
        let Fields { op, index, timeline, extension } =
            Fields::deserialize(MapAccessDeserializer::new(fields))?;
        let (op, timeline) = extension.unwrap_or((op, timeline));
        Ok(Position { op, index, timeline })
    }
}

fn deserialize_some<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

#[cfg(test)]
mod tests {
    use vsrlog_executor::typed::{decode_input, encode_input};

    use super::*;

    fn get_fields(position: Position) -> (u64, u32, u32) {
        (position.op.0, position.index, position.timeline.0)
    }

    #[test]
    fn every_encoding_keeps_the_timeline() {
        for op in [OpNumber(5), OpNumber(u64::MAX), EXTENSION_MARKER] {
            for timeline in [TimelineId::NONE, TimelineId(1), TimelineId(u32::MAX)] {
                let position = Position { op, index: 7, timeline };
                let postcard_bytes = postcard::to_stdvec(&(position, 9_u8)).unwrap();
                let (from_postcard, next_field): (_, u8) =
                    postcard::from_bytes(&postcard_bytes).unwrap();
                let decoded = [
                    from_postcard,
                    position.to_string().parse().unwrap(),
                    serde_json::from_str(&serde_json::to_string(&position).unwrap()).unwrap(),
                    decode_input(&encode_input(&position).unwrap()).unwrap(),
                ];
                assert_eq!((decoded.map(get_fields), next_field), ([get_fields(position); 4], 9));
            }
        }
    }

    #[test]
    fn position_without_a_timeline_has_the_encodings_of_earlier_releases() {
        let position = Position::new(OpNumber(5), 7);
        assert_eq!(postcard::to_stdvec(&position).unwrap(), [5, 7]);
        assert_eq!(serde_json::to_string(&position).unwrap(), r#"{"op":5,"index":7}"#);
        assert_eq!(position.to_string(), "5.7");
        assert_eq!(position, Position { timeline: TimelineId(9), ..position });
    }

    #[test]
    fn text_with_a_missing_or_truncated_part_is_refused() {
        assert_eq!("5@0000002a".parse().map(get_fields), Ok((5, 0, 42)));
        for text in ["", "5.", ".7", "5.7@", "5.7@2a", "5.7@+000002a", "5.7@0000002g", "5.7.1"] {
            assert_eq!(text.parse::<Position>(), Err(ParsePositionError), "{text}");
        }
    }
}
