//! Lets a consumer detect a rollback of all disks, after which the cluster uses ops again.
//!
//! Such a rollback restarts every replica, so only a new connection can lead to another history. The consumer discards
//! the first reply from such a connection, and reads again from its last item. Up to its position, it must then find
//! that item with the same timestamp, and no other.

use vsrlog_core::client::CallError;
use vsrlog_core::types::Timestamp;

use super::{ClientError, Position};

/// The state of that check for one stream of items.
#[derive(Debug)]
pub struct RollbackCheck {
    /// The position of the last fetched item, or one from which no item was fetched.
    start: Position,
    /// The timestamp of the item at `start`, if there is one.
    timestamp: Option<Timestamp>,
    /// That of the newest connection that has answered.
    connection_number: u64,
    reread_position: Option<Position>,
}

impl RollbackCheck {
    /// Creates the check of a stream that begins at `start`.
    pub fn new(start: Position) -> Self {
        Self { start, timestamp: None, connection_number: 0, reread_position: None }
    }

    /// Creates the check of a stream that continues after the item at `position`.
    pub(super) fn from_consumed_item(position: Position, timestamp: Timestamp) -> Self {
        Self { timestamp: Some(timestamp), reread_position: Some(position), ..Self::new(position) }
    }

    /// Returns the position to request. `next_position` is the first that the stream has not fetched.
    pub fn get_request_position(&self, next_position: Position) -> Position {
        self.reread_position.unwrap_or(next_position)
    }

    /// Returns whether the stream may use a reply from the connection `connection_number`.
    pub fn accept_reply(&mut self, next_position: Position, connection_number: u64) -> bool {
        let is_accepted = connection_number <= self.connection_number
            || self.get_request_position(next_position) == self.start;
        self.connection_number = self.connection_number.max(connection_number);
        if !is_accepted {
            self.reread_position = Some(self.start);
        }
        is_accepted
    }

    /// Fails if the `items` of a reply that covers the positions before `end` contradict the earlier replies.
    pub fn compare_items(
        &mut self,
        next_position: Position,
        items: impl Iterator<Item = (Position, Timestamp)>,
        end: Position,
    ) -> Result<(), ClientError> {
        let Some(position) = self.reread_position.filter(|&position| position < end) else {
            return Ok(());
        };
        let expected = self
            .timestamp
            .filter(|_| position == self.start)
            .map(|timestamp| (position, timestamp));
        if items.filter(|item| (position..next_position).contains(&item.0)).ne(expected) {
            return Err(ClientError::RolledBack { position });
        }
        self.reread_position = (end < next_position).then_some(end);
        Ok(())
    }

    /// Returns whether `error` means only that the items before `next_position` can no longer be compared.
    pub fn ignore_error(&mut self, next_position: Position, error: &ClientError) -> bool {
        let is_ignored = self.reread_position.is_some()
            && matches!(
                error,
                ClientError::Call(CallError::Trimmed { .. } | CallError::DataDamaged)
            );
        if is_ignored {
            self.forget_items_before(next_position);
        }
        is_ignored
    }

    /// Excludes the items before `next_position` from all comparisons.
    pub fn forget_items_before(&mut self, next_position: Position) {
        *self = Self { connection_number: self.connection_number, ..Self::new(next_position) };
    }

    /// Records the last item that the stream has fetched.
    pub fn record_item(&mut self, position: Position, timestamp: Timestamp) {
        assert!(self.reread_position.is_none(), "a new item follows all that are read again");
        (self.start, self.timestamp) = (position, Some(timestamp));
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_core::types::OpNumber;

    use super::*;

    /// The stream has an item at op 3, and has found none at the ops 4 and 5.
    #[test]
    fn new_connection_must_return_the_last_item_and_no_skipped_one() {
        let to_position = |op| Position::from(OpNumber(op));
        for (items, is_valid) in [
            (&[(3, 30), (6, 60)][..], true),
            (&[(3, 31)], false),
            (&[(6, 60)], false),
            (&[(3, 30), (5, 50)], false),
        ] {
            let (mut check, next) = (RollbackCheck::new(to_position(1)), to_position(6));
            assert!(check.accept_reply(to_position(1), 2));
            check.record_item(to_position(3), Timestamp(30));
            assert!(check.accept_reply(next, 1) && !check.accept_reply(next, 3));

            let result = [4, 7].into_iter().try_for_each(|end_op| {
                assert!(check.accept_reply(next, 3));
                let items = items.iter().filter(|(op, _)| *op < end_op);
                let items = items.map(|&(op, time)| (to_position(op), Timestamp(time)));
                check.compare_items(next, items, to_position(end_op))
            });

            assert_eq!(result.is_ok(), is_valid, "{items:?}");
            assert_eq!(check.get_request_position(next) == next, is_valid, "{items:?}");
        }
    }
}
