//! Measures where the time of requests goes in a running cluster.
//!
//! A [`StageSampler`] makes every replica take timestamps of the same sample of requests, fetches them, and
//! converts them to its own clock. Its [`StageSamples`] yield a [`StageReport`], which divides each request's
//! latency along its critical path. Without a sampler, a replica takes no timestamps.

mod analysis;
mod clock;
mod core_usage;
mod counters;
mod critical_path;
mod recorder;
mod report;
mod sampler;
mod table;
#[cfg(test)]
mod tests;

#[doc(hidden)]
pub use self::counters::{CoreTimes, convert_ticks};
pub use self::critical_path::{Activity, ClientTimes, Segment};
pub(crate) use self::recorder::StageRecorder;
pub use self::report::{
    Breakdown, LimitPart, PhaseRow, ReplicaRow, SegmentRow, SlowRequest, StageReport, TailCause,
    ThreadRow,
};
pub use self::sampler::{StageSampler, StageSamples};
#[doc(hidden)]
pub use self::table::format_table;
