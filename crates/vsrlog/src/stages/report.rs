//! The figures of a sampling. Times are in milliseconds.

use std::collections::BTreeMap;

use serde::Serialize;

use super::critical_path::Segment;
use crate::OpNumber;

/// Where the time of the sampled requests went. Its `Display` prints it as tables.
#[derive(Clone, Debug, Default, Serialize)]
pub struct StageReport {
    /// One in this many requests was sampled.
    pub sample_period: u64,
    /// The requests that the report covers.
    pub request_count: usize,
    /// The requests that lacked a timestamp, for example because a replica was down.
    pub incomplete_request_count: usize,
    /// The timestamps that a replica overwrote before they were fetched.
    pub lost_record_count: u64,
    /// The largest error of a timestamp that another machine took.
    pub clock_error_ms: f64,
    /// The last error of each replica that failed a query.
    pub errors: BTreeMap<u8, String>,
    /// The median size of a request.
    pub median_bytes: u32,
    /// The critical path, with equal weights.
    pub by_request: Breakdown,
    /// The same with each request's size as its weight, if the sizes differ.
    pub by_size: Option<Breakdown>,
    /// The parts of the least time that a request of the median size could need.
    pub limit: Vec<LimitPart>,
    /// When half, all but one, and all of the replicas had reached each phase.
    pub phases: Vec<PhaseRow>,
    /// One row for each replica that answered.
    pub replicas: Vec<ReplicaRow>,
    /// One row for each name of a thread, the busiest first.
    pub threads: Vec<ThreadRow>,
    /// The slowest request of each of the worst episodes.
    pub slowest_requests: Vec<SlowRequest>,
}

/// The critical path of three groups of requests.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Breakdown {
    /// The median latency.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The mean size of the typical requests.
    pub typical_bytes: f64,
    /// The mean size of the slowest 1%.
    pub tail_bytes: f64,
    /// The segments, in order.
    pub segments: Vec<SegmentRow>,
    /// Why the slowest 1% were slow, the most frequent cause first.
    pub tail_causes: Vec<TailCause>,
    /// The number of separate intervals in which the slowest 1% began.
    pub tail_episode_count: usize,
}

/// The mean duration of one segment.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SegmentRow {
    /// The segment.
    pub segment: Segment,
    /// In the requests between the 40th and the 60th percentile of latency.
    pub typical_ms: f64,
    /// In the fastest 90%.
    pub main_ms: f64,
    /// In the slowest 1%.
    pub tail_ms: f64,
}

/// Those of the slowest 1% that lost most time in one segment, compared with a typical request.
#[derive(Clone, Debug, Serialize)]
pub struct TailCause {
    /// The segment.
    pub segment: Segment,
    /// Their share of the slowest 1%.
    pub share: f64,
    /// The number of them for each replica at which the segment was.
    pub request_counts: BTreeMap<u8, usize>,
}

/// A part of the limit.
#[derive(Clone, Debug, Serialize)]
pub struct LimitPart {
    /// What it is, and how it was counted.
    pub description: String,
    /// Its duration.
    pub duration_ms: f64,
}

/// The median times from a request's start until half, all but one, and all of the replicas had reached a phase.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct PhaseRow {
    /// The phase.
    pub name: &'static str,
    /// For all requests.
    pub typical_ms: [f64; 3],
    /// For the slowest 1%.
    pub tail_ms: [f64; 3],
}

/// One replica. A pair has the median and the 99th percentile over all requests, also those that did not wait for it.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ReplicaRow {
    /// The replica.
    pub replica: u8,
    /// The share of the requests that it ordered.
    pub primary_share: f64,
    /// The share that it answered.
    pub reply_share: f64,
    /// The share whose quorum it completed.
    pub quorum_share: f64,
    /// The share that it was the last to apply.
    pub last_share: f64,
    /// The wait for its writer.
    pub write_queue_ms: [f64; 2],
    /// Its write.
    pub write_ms: [f64; 2],
    /// The wait for its apply thread.
    pub apply_queue_ms: [f64; 2],
    /// The range of entries that contained the request.
    pub apply_ms: [f64; 2],
    /// The cores that its process used. `None` unless it answered until the end.
    pub busy_cores: Option<f64>,
    /// The steal time of the cores that it may use.
    pub steal_cores: Option<f64>,
}

/// The threads of one name, in cores. A pair has the mean and the maximum over the replicas.
#[derive(Clone, Debug, Serialize)]
pub struct ThreadRow {
    /// The name, without its digits.
    pub name: String,
    /// On a core.
    pub running_cores: [f64; 2],
    /// Runnable, but without a core.
    pub runnable_cores: [f64; 2],
}

/// One slow request.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SlowRequest {
    /// Its op.
    pub op: OpNumber,
    /// Its size.
    pub body_bytes: u32,
    /// Its start, in seconds after that of the first request.
    pub start_s: f64,
    /// Its latency.
    pub latency_ms: f64,
    /// The segment in which it lost most time.
    pub segment: Segment,
    /// The duration of that segment.
    pub segment_ms: f64,
    /// The replica at which that segment was.
    pub replica: Option<u8>,
}
