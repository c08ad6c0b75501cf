//! Measures where the time of requests goes in a running cluster.
//!
//! A [`StageSampler`] makes every replica take timestamps of the same sample of requests, fetches them, and
//! converts them to its own clock. Its [`StageSamples`] yield a [`StageReport`], which divides each request's
//! latency along its critical path. Without a sampler, a replica takes no timestamps.
//!
//! The report has these segments. One that carries a message includes the encryption, and the wait for the receiving thread.
//!
//! | Segment | Ends when |
//! |---|---|
//! | submission | The load generator has submitted the request. |
//! | client to first replica | The event loop of any replica has it. |
//! | to the primary | The primary has the last message that it needs for it. |
//! | admission | The primary has assigned an op. This grows under overload, and while a checkpoint is late. |
//! | to the quorum | The replica whose write completes the quorum has the entry. That can be the primary. |
//! | write queue | Its log writer has finished the earlier work. |
//! | write | The entry is durable there. |
//! | acknowledgement | The replica that replies knows of the commit. |
//! | apply queue | Its apply thread has finished the earlier work. |
//! | apply | That thread has the reply. |
//! | reply to client | The client has the reply. |
//!
//! A replica takes no timestamps unless it was asked within the last 4 s. It then keeps at most 2 MiB of them. All replicas
//! sample the same requests, whose share is chosen so that they are at most 2,000 per second at the initial load.
//!
//! The clocks need not agree. Each replica's offset is estimated from the fastest queries to it, and is exact if both
//! directions are equally fast. The first line has the largest possible error, which is zero on one machine. Such an error
//! moves time between the segments that carry messages. A request counts as incomplete if a timestamp on its path is missing,
//! as after a crash.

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
