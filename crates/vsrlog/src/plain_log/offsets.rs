//! The stored positions of consumers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vsrlog_executor::state_machine::ApplyContext;

use super::OffsetError;
use super::format::{MAX_CONSUMER_COUNT, MAX_CONSUMER_NAME_BYTES, Response};
use crate::Position;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct Offsets(BTreeMap<String, Position>);

impl Offsets {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Stores the offset of `consumer`, or deletes it for `None`.
    pub(super) fn set_offset(
        &mut self,
        context: &ApplyContext,
        consumer: String,
        position: Option<Position>,
    ) -> Response {
        let Some(position) = position else {
            self.0.remove(&consumer);
            return Response::Done;
        };
        let op = context.resolve_op(position.op);
        if let Some(gap) = context.find_lost_history(op) {
            Response::LostHistory { op, restored_op: gap.restored_op, next_op: gap.next_op }
        } else if op > context.op {
            Response::InvalidOffset(OffsetError::AfterLog { position })
        } else if !(1..=MAX_CONSUMER_NAME_BYTES).contains(&consumer.len()) {
            Response::InvalidOffset(OffsetError::NameSize { size: consumer.len() })
        } else if self.0.len() >= MAX_CONSUMER_COUNT && !self.0.contains_key(&consumer) {
            Response::InvalidOffset(OffsetError::TooManyConsumers)
        } else {
            self.0.insert(consumer, Position { op, ..position });
            Response::Done
        }
    }

    /// Returns the offset of `consumer`, or all offsets for `None`.
    pub(super) fn list_offsets(&self, consumer: Option<String>) -> Response {
        Response::Offsets(match consumer {
            Some(consumer) => {
                self.0.get(&consumer).map(|&position| (consumer, position)).into_iter().collect()
            }
            None => self.0.clone(),
        })
    }
}
