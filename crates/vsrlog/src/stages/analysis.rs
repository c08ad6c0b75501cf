//! Summarizes the critical paths and the timestamps of all sampled requests.

use std::collections::{BTreeMap, BTreeSet};

use vsrlog_format::stage_records::{RequestKey, Stage};

use super::core_usage::{CoreUsage, list_threads};
use super::critical_path::{ClientLookup, CriticalPath, Event, Segment, Trace};
use super::report::{
    Breakdown, LimitPart, PhaseRow, ReplicaRow, SegmentRow, SlowRequest, StageReport, TailCause,
};
use super::sampler::StageSamples;
use crate::ReplicaId;

const TYPICAL_RANKS: [f64; 2] = [0.4, 0.6];
const MAIN_RANKS: [f64; 2] = [0.0, 0.9];
const TAIL_RANKS: [f64; 2] = [0.99, 1.0];
const LISTED_REQUEST_COUNT: usize = 8;
/// Slow requests that begin this close together probably have one cause.
const EPISODE_GAP_NS: i64 = 50_000_000;

type Request<'a> = (CriticalPath, Trace<'a>);
type GetWeight = fn(&CriticalPath) -> f64;
type FindTime = fn(Trace, ReplicaId) -> Option<i64>;

const GET_UNIT_WEIGHT: GetWeight = |_| 1.0;
const GET_SIZE_WEIGHT: GetWeight = |path| f64::from(path.body_bytes.max(1));
const FIND_LOGGED: FindTime = |trace, replica| trace.find_log_time(replica);
const FIND_WRITE_START: FindTime = |trace, replica| trace.find_time(replica, Stage::WriteStarted);
const FIND_SYNCED: FindTime = |trace, replica| trace.find_time(replica, Stage::Synced);
const FIND_COMMITTED: FindTime = |trace, replica| Some(trace.find_commit(replica)?.0);
const FIND_APPLY_START: FindTime = |trace, replica| trace.find_time(replica, Stage::ApplyStarted);
const FIND_APPLIED: FindTime = |trace, replica| trace.find_time(replica, Stage::Applied);

fn to_milliseconds(duration_ns: i64) -> f64 {
    duration_ns as f64 / 1e6
}

fn compute_quantiles<const COUNT: usize>(
    durations_ns: impl Iterator<Item = i64>,
    ranks: [f64; COUNT],
) -> [f64; COUNT] {
    let mut durations_ns = Vec::from_iter(durations_ns);
    durations_ns.sort_unstable();
    ranks.map(|rank| {
        let index = ((rank * durations_ns.len() as f64).ceil() as usize).saturating_sub(1);
        durations_ns.get(index).copied().map_or(0.0, to_milliseconds)
    })
}

/// The requests between two ranks of latency, with their weights.
struct Group<'a> {
    requests: &'a [Request<'a>],
    get_weight: GetWeight,
}

impl<'a> Group<'a> {
    /// `requests` is sorted by latency and is not empty, and neither is the result.
    fn select(requests: &'a [Request<'a>], ranks: [f64; 2], get_weight: GetWeight) -> Self {
        let cumulative_weights = Vec::from_iter(requests.iter().scan(0.0, |sum, (path, _)| {
            *sum += get_weight(path);
            Some(*sum)
        }));
        let [low, high] = ranks.map(|rank| rank * cumulative_weights[requests.len() - 1]);
        let first = cumulative_weights.partition_point(|&sum| sum <= low).min(requests.len() - 1);
        let last = cumulative_weights.partition_point(|&sum| sum < high);
        Self { requests: &requests[first..=last.clamp(first, requests.len() - 1)], get_weight }
    }

    fn iter_paths(&self) -> impl Iterator<Item = &'a CriticalPath> {
        self.requests.iter().map(|(path, _)| path)
    }

    fn compute_mean(&self, get_value: impl Fn(&CriticalPath) -> f64) -> f64 {
        let sum: f64 =
            self.iter_paths().map(|path| (self.get_weight)(path) * get_value(path)).sum();
        sum / self.iter_paths().map(self.get_weight).sum::<f64>()
    }

    fn compute_mean_ms(&self, segment: Segment) -> f64 {
        self.compute_mean(|path| to_milliseconds(path.durations_ns[segment as usize]))
    }
}

impl Breakdown {
    fn compute(requests: &[Request], get_weight: GetWeight, has_client_times: bool) -> Self {
        let [typical, main, tail] = [TYPICAL_RANKS, MAIN_RANKS, TAIL_RANKS]
            .map(|ranks| Group::select(requests, ranks, get_weight));
        let segments = (Segment::ALL.into_iter())
            .filter(|segment| has_client_times || !segment.needs_client_times())
            .map(|segment| SegmentRow {
                segment,
                typical_ms: typical.compute_mean_ms(segment),
                main_ms: main.compute_mean_ms(segment),
                tail_ms: tail.compute_mean_ms(segment),
            });
        let [p50_ms, p99_ms] = [0.5, 0.99].map(|rank| {
            to_milliseconds(Group::select(requests, [rank; 2], get_weight).requests[0].0.latency_ns)
        });
        let mut start_times_ns = Vec::from_iter(tail.iter_paths().map(|path| path.start_ns));
        start_times_ns.sort_unstable();
        let episodes = start_times_ns.chunk_by(|first, second| second - first <= EPISODE_GAP_NS);
        let mut breakdown = Self {
            p50_ms,
            p99_ms,
            typical_bytes: typical.compute_mean(GET_SIZE_WEIGHT),
            tail_bytes: tail.compute_mean(GET_SIZE_WEIGHT),
            segments: segments.collect(),
            tail_causes: Vec::new(),
            tail_episode_count: episodes.count(),
        };
        breakdown.tail_causes = breakdown.list_causes(&tail);
        breakdown
    }

    fn find_worst_segment(&self, path: &CriticalPath) -> Segment {
        let get_excess_ms = |row: &SegmentRow| {
            to_milliseconds(path.durations_ns[row.segment as usize]) - row.typical_ms
        };
        let row = self.segments.iter().max_by(|a, b| get_excess_ms(a).total_cmp(&get_excess_ms(b)));
        row.expect("a path has segments").segment
    }

    fn list_causes(&self, tail: &Group) -> Vec<TailCause> {
        let total_weight: f64 = tail.iter_paths().map(tail.get_weight).sum();
        let mut causes = BTreeMap::new();
        for path in tail.iter_paths() {
            let segment = self.find_worst_segment(path);
            let empty_cause = TailCause { segment, share: 0.0, request_counts: BTreeMap::new() };
            let cause = causes.entry(segment).or_insert(empty_cause);
            cause.share += (tail.get_weight)(path) / total_weight;
            if let Some(replica) = path.find_replica(segment) {
                *cause.request_counts.entry(replica.0).or_default() += 1;
            }
        }
        let mut causes = Vec::from_iter(causes.into_values());
        causes.sort_by(|first, second| second.share.total_cmp(&first.share));
        causes
    }

    fn list_slowest_requests(&self, requests: &[Request]) -> Vec<SlowRequest> {
        let origin_ns = requests.iter().map(|(path, _)| path.start_ns).min().unwrap_or_default();
        let mut paths: Vec<&CriticalPath> = Vec::new();
        for (path, _) in requests.iter().rev() {
            let is_same_episode = |slower: &&CriticalPath| {
                (path.start_ns - slower.start_ns).abs() <= slower.latency_ns + EPISODE_GAP_NS
            };
            if paths.len() < LISTED_REQUEST_COUNT && !paths.iter().any(is_same_episode) {
                paths.push(path);
            }
        }
        let describe_request = |path: &CriticalPath| {
            let segment = self.find_worst_segment(path);
            SlowRequest {
                op: path.op,
                body_bytes: path.body_bytes,
                start_s: (path.start_ns - origin_ns) as f64 / 1e9,
                latency_ms: to_milliseconds(path.latency_ns),
                segment,
                segment_ms: to_milliseconds(path.durations_ns[segment as usize]),
                replica: path.find_replica(segment).map(|replica| replica.0),
            }
        };
        paths.into_iter().map(describe_request).collect()
    }
}

/// A sampler knows nothing of the hardware, so it takes what the cluster has shown to be possible.
fn estimate_limit(requests: &[Request]) -> Vec<LimitPart> {
    use Segment::*;
    let typical = Group::select(requests, TYPICAL_RANKS, GET_UNIT_WEIGHT);
    let parts: [(_, &[Segment]); 3] = [
        ("messages", &[ToCluster, ToPrimary, ToQuorum, Acknowledgement, ToClient]),
        ("write", &[Write]),
        ("apply", &[Apply]),
    ];
    let find_minimum = |(name, segments): (&str, &[Segment])| {
        let sum_durations = |path: &CriticalPath| {
            segments.iter().map(|&segment| path.durations_ns[segment as usize]).sum()
        };
        LimitPart {
            description: format!("the fastest {name} of any typical request"),
            duration_ms: compute_quantiles(typical.iter_paths().map(sum_durations), [0.0])[0],
        }
    };
    parts.into_iter().map(find_minimum).collect()
}

fn list_phases(requests: &[Request], replicas: &BTreeSet<ReplicaId>) -> Vec<PhaseRow> {
    let tail = Group::select(requests, TAIL_RANKS, GET_UNIT_WEIGHT);
    let compute_times = |requests: &[Request], find_time: FindTime| {
        let rows = Vec::from_iter(requests.iter().filter_map(|(path, trace)| {
            let times_ns = replicas.iter().filter_map(|&replica| find_time(*trace, replica));
            let mut times_ns = Vec::from_iter(times_ns.map(|time_ns| time_ns - path.start_ns));
            times_ns.sort_unstable();
            let last = times_ns.len().checked_sub(1)?;
            Some(
                [last / 2, last.saturating_sub(1).max(last / 2), last].map(|index| times_ns[index]),
            )
        }));
        [0, 1, 2].map(|column| compute_quantiles(rows.iter().map(|row| row[column]), [0.5])[0])
    };
    let phases = [
        ("logged", FIND_LOGGED),
        ("synced", FIND_SYNCED),
        ("committed", FIND_COMMITTED),
        ("applied", FIND_APPLIED),
    ];
    let create_row = |(name, find_time)| PhaseRow {
        name,
        typical_ms: compute_times(requests, find_time),
        tail_ms: compute_times(tail.requests, find_time),
    };
    phases.into_iter().map(create_row).collect()
}

fn create_replica_row(
    requests: &[Request],
    replica: ReplicaId,
    usage: Option<&CoreUsage>,
) -> ReplicaRow {
    let compute_share = |find_replica: fn(&Request) -> Option<ReplicaId>| {
        let matching = requests.iter().filter(|request| find_replica(request) == Some(replica));
        matching.count() as f64 / requests.len().max(1) as f64
    };
    let compute_duration = |find_start: FindTime, find_end: FindTime| {
        let find_duration =
            |&(_, trace): &Request| Some(find_end(trace, replica)? - find_start(trace, replica)?);
        compute_quantiles(requests.iter().filter_map(find_duration), [0.5, 0.99])
    };
    ReplicaRow {
        replica: replica.0,
        primary_share: compute_share(|(path, _)| Some(path.primary)),
        reply_share: compute_share(|(path, _)| Some(path.replying_replica)),
        quorum_share: compute_share(|(path, _)| Some(path.quorum_replica)),
        last_share: compute_share(|(_, trace)| {
            Some(trace.0.iter().rfind(|event| event.stage == Stage::Applied)?.replica)
        }),
        write_queue_ms: compute_duration(FIND_LOGGED, FIND_WRITE_START),
        write_ms: compute_duration(FIND_WRITE_START, FIND_SYNCED),
        apply_queue_ms: compute_duration(FIND_COMMITTED, FIND_APPLY_START),
        apply_ms: compute_duration(FIND_APPLY_START, FIND_APPLIED),
        busy_cores: usage.map(|usage| usage.busy_cores),
        steal_cores: usage.map(|usage| usage.steal_cores),
    }
}

impl StageSamples {
    /// Evaluates the samples. Without `find_client_times`, each request's path starts when a replica has received it,
    /// and ends when a replica has its reply. With it, the report covers the ops for which it returns the client's times.
    pub fn create_report(&self, find_client_times: Option<ClientLookup>) -> StageReport {
        let mut report = StageReport {
            sample_period: 1_u64.unbounded_shl(self.sample_level.into()),
            errors: self.errors.iter().map(|(id, error)| (id.0, error.to_string())).collect(),
            ..StageReport::default()
        };
        let events_by_request = self.merge_events(&mut report);
        let mut requests = Vec::new();
        for trace in events_by_request.values().map(|events| Trace(events)) {
            let Some((_, op, _)) = CriticalPath::find_ordering(trace) else {
                let reply = trace.find_event(|event| event.stage == Stage::Replied);
                report.incomplete_request_count += usize::from(reply.is_some());
                continue;
            };
            let client_times = find_client_times.and_then(|find_times| find_times(op));
            if client_times.is_some() || find_client_times.is_none() {
                let path = CriticalPath::find(trace, client_times);
                report.incomplete_request_count += usize::from(path.is_none());
                requests.extend(path.map(|path| (path, trace)));
            }
        }
        requests.sort_by_key(|(path, _)| path.latency_ns);
        report.request_count = requests.len();

        let replicas = BTreeSet::from_iter(self.runs.values().map(|run| run.replica));
        let usages =
            self.runs.values().filter_map(|run| Some((run.replica, CoreUsage::compute(run)?)));
        let usages = BTreeMap::from_iter(usages);
        let create_row = |&replica| create_replica_row(&requests, replica, usages.get(&replica));
        report.replicas = replicas.iter().map(create_row).collect();
        report.threads = list_threads(&usages);
        if !requests.is_empty() {
            let compute_breakdown =
                |get_weight| Breakdown::compute(&requests, get_weight, find_client_times.is_some());
            let mut sizes = Vec::from_iter(requests.iter().map(|(path, _)| path.body_bytes));
            sizes.sort_unstable();
            report.median_bytes = sizes[sizes.len() / 2];
            let has_mixed_sizes = sizes[sizes.len() - 1] / 2 > sizes[0];
            report.by_request = compute_breakdown(GET_UNIT_WEIGHT);
            report.by_size = has_mixed_sizes.then(|| compute_breakdown(GET_SIZE_WEIGHT));
            report.limit = estimate_limit(&requests);
            report.phases = list_phases(&requests, &replicas);
            report.slowest_requests = report.by_request.list_slowest_requests(&requests);
        }
        report
    }

    /// Returns each request's events on the sampler's clock and in order of time.
    fn merge_events(&self, report: &mut StageReport) -> BTreeMap<RequestKey, Vec<Event>> {
        let mut events_by_request = BTreeMap::<_, Vec<_>>::new();
        for run in self.runs.values() {
            let clock = run.estimate_clock();
            report.clock_error_ms = report.clock_error_ms.max(to_milliseconds(clock.max_error_ns));
            report.lost_record_count += run.lost_record_count;
            for record in &run.records {
                let time_ns = clock.convert_time(record.time_ns);
                let event = Event { time_ns, replica: run.replica, stage: record.stage };
                events_by_request.entry(record.key).or_default().push(event);
            }
        }
        events_by_request.values_mut().for_each(|events| events.sort_by_key(|event| event.time_ns));
        events_by_request
    }
}
