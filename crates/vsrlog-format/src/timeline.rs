//! Timelines tell apart the histories that use the same op numbers.
//!
//! A rollback of all disks makes a cluster use ops again, and two restores of one backup can share ops. In both cases
//! every replica restarts, and a restarted replica never leads its stored view. So each history continues with a
//! `ViewStart` entry of its own. That entry begins a *timeline* with a random id. If two histories have the same
//! timeline at an op, they are equal up to that op.

use std::fmt;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::types::{BootId, Checksum, Epoch, OpNumber, View};

/// The number of timelines that the replicated state keeps.
pub const MAX_TIMELINE_COUNT: usize = 4096;
/// Starts a query that the executor answers instead of the state machine.
const QUERY_PREFIX: &[u8] = b"\xffvsrlog timelines\xff";

/// Identifies the entries from one `ViewStart` entry to the next. Ids are compared only at the same op, so two
/// histories are taken for one with a probability of 2^-32.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
)]
#[repr(transparent)]
pub struct TimelineId(pub u32);

impl TimelineId {
    /// Stands for any timeline.
    pub const NONE: Self = Self(0);

    /// Returns the id for a view that the process `boot_id` starts. It is as random as that argument.
    #[doc(hidden)]
    pub fn generate(boot_id: BootId, epoch: Epoch, view: View) -> Self {
        let bytes = [boot_id.as_bytes(), epoch.as_bytes(), view.as_bytes()].concat();
        Self((Checksum::compute(&bytes).to_u64() as u32).max(1))
    }

    /// Returns whether it is [`Self::NONE`].
    pub fn is_none(&self) -> bool {
        *self == Self::NONE
    }

    /// Returns whether both ids can be those of one timeline.
    pub fn matches(self, other: Self) -> bool {
        self == other || self.is_none() || other.is_none()
    }
}

impl fmt::Display for TimelineId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:08x}", self.0)
    }
}

/// The [original](crate::op_gaps) op of a `ViewStart` entry, and its timeline.
type TimelineStart = (OpNumber, TimelineId);

/// The latest timelines of one history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timelines {
    /// In ascending order of their ops.
    starts: Vec<TimelineStart>,
    /// Whether earlier ones were dropped for [`MAX_TIMELINE_COUNT`].
    is_truncated: bool,
}

/// The answer to a query, which lacks the timelines up to the query's last one if `is_continuation`.
#[derive(Serialize, Deserialize)]
struct Answer {
    is_continuation: bool,
    timelines: Timelines,
}

impl Timelines {
    /// Returns whether no view of release 0.3.0 or a later one has started.
    pub fn is_empty(&self) -> bool {
        self.starts.is_empty()
    }

    /// Begins the timeline `id` at `first_op`.
    pub fn push_timeline(&mut self, first_op: OpNumber, id: TimelineId) {
        if self.starts.len() >= MAX_TIMELINE_COUNT {
            self.starts.remove(0);
            self.is_truncated = true;
        }
        self.starts.push((first_op, id));
    }

    /// Returns the timeline of `op`, which is the last one for a future op, and none if it was dropped.
    ///
    /// The ops of earlier releases belong to the first timeline. A constant id would be the same in every cluster.
    pub fn get_timeline(&self, op: OpNumber) -> TimelineId {
        match self.starts.last() {
            Some(&(first_op, id)) if first_op <= op => id,
            _ => match self.starts.partition_point(|&(first_op, _)| first_op <= op) {
                0 if self.is_truncated || self.is_empty() || op == OpNumber(0) => TimelineId::NONE,
                0 => self.starts[0].1,
                count => self.starts[count - 1].1,
            },
        }
    }

    /// Returns the query for the timelines of a replica, whose answer omits those that are known here.
    pub fn encode_query(&self) -> Vec<u8> {
        postcard::to_extend(&self.starts.last(), QUERY_PREFIX.to_vec())
            .expect("integers are encodable")
    }

    /// Returns the answer to `query`, if that is a result of [`Self::encode_query`].
    pub fn answer_query(&self, query: &[u8]) -> Option<Vec<u8>> {
        let last_known: Option<TimelineStart> =
            postcard::from_bytes(query.strip_prefix(QUERY_PREFIX)?).ok()?;
        let index = self.starts.iter().rposition(|&start| Some(start) == last_known);
        let starts = self.starts[index.map_or(0, |index| index + 1)..].to_vec();
        let timelines = Self { starts, is_truncated: self.is_truncated };
        postcard::to_stdvec(&Answer { is_continuation: index.is_some(), timelines }).ok()
    }

    /// Returns the timelines of the replica that has given `answer` to the query of these.
    pub fn decode_answer(&self, answer: &[u8]) -> Option<Self> {
        let Answer { is_continuation, timelines } = postcard::from_bytes(answer).ok()?;
        if !is_continuation {
            return Some(timelines);
        }
        let mut merged = self.clone();
        timelines.starts.into_iter().for_each(|(op, id)| merged.push_timeline(op, id));
        Some(merged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Timeline N begins at op 10 N, and has the id `first_id` + N.
    fn extend_timelines(timelines: &mut Timelines, numbers: std::ops::Range<u32>, first_id: u32) {
        for number in numbers {
            timelines
                .push_timeline(OpNumber(10 * u64::from(number)), TimelineId(first_id + number));
        }
    }

    #[test]
    fn op_has_the_timeline_of_the_last_view_start_unless_that_is_dropped() {
        let mut timelines = Timelines::default();
        extend_timelines(&mut timelines, 1..3, 100);
        let list_ids = |timelines: &Timelines| {
            [0, 9, 10, 19, 20].map(|op| timelines.get_timeline(OpNumber(op)).0)
        };
        assert_eq!(list_ids(&timelines), [0, 101, 101, 101, 102]);
        extend_timelines(&mut timelines, 3..MAX_TIMELINE_COUNT as u32 + 2, 100);
        assert_eq!(list_ids(&timelines), [0, 0, 0, 0, 102]);
        assert_eq!(timelines.starts.len(), MAX_TIMELINE_COUNT);
    }

    #[test]
    fn answer_gives_the_timelines_of_the_replica_whatever_the_client_has_known() {
        let mut common = Timelines::default();
        extend_timelines(&mut common, 1..100, 100);
        let [mut longer, mut forked, mut truncated] = [(); 3].map(|()| common.clone());
        extend_timelines(&mut longer, 100..103, 100);
        extend_timelines(&mut forked, 100..102, 9_000);
        extend_timelines(&mut truncated, 100..MAX_TIMELINE_COUNT as u32 + 50, 100);
        let all = [Timelines::default(), common.clone(), longer.clone(), forked, truncated];
        for (client, replica) in
            all.iter().flat_map(|client| all.iter().map(move |it| (client, it)))
        {
            let answer = replica.answer_query(&client.encode_query()).unwrap();
            assert_eq!(client.decode_answer(&answer).as_ref(), Some(replica));
        }
        assert!(longer.answer_query(&common.encode_query()).unwrap().len() < 32);
        assert_eq!(longer.answer_query(b"balance"), None);
    }
}
