//! Applies a load: one thread that spins between submitting requests and collecting replies.
//!
//! Latency counts from the time at which a request was due. In an open loop that time comes from the
//! harness's [`Schedule`], whatever the replies do, so a stall also counts against the requests that it delays.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use hdrhistogram::Histogram;
use vsrlog_harness::Schedule;
use vsrlog_harness::scenario::{self, Scenario};

use crate::cluster::{Cluster, TIMEOUT};
use crate::systems::System;

/// Bounds the memory and the drain time of an overloaded open loop. Later requests stay due.
const MAX_ITEMS_IN_FLIGHT: usize = 1 << 20;
/// Replies are collected after at most this many submissions.
const MAX_BURST_REQUESTS: usize = 256;
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Arrivals {
    Closed { requests_in_flight: usize },
    Open { items_per_s: usize },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Load {
    pub(crate) arrivals: Arrivals,
    /// The number of items in each request.
    pub(crate) batch_size: usize,
    /// Whether the leader is killed when the warm-up ends.
    pub(crate) kills_leader: bool,
}

#[derive(Debug)]
pub(crate) struct Measurement {
    /// The items acknowledged during the measured time.
    pub(crate) items_per_s: f64,
    /// Of the requests that were answered after the warm-up.
    pub(crate) p50_ms: f64,
    pub(crate) p99_ms: f64,
    /// The longest time after the warm-up without any reply while a request was waiting.
    pub(crate) gap_ms: Option<f64>,
}

impl FromStr for Load {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (kind, numbers) = text.split_once(':').context("expected KIND:NUMBER")?;
        let (number, batch_size) = numbers.split_once('x').unwrap_or((numbers, "1"));
        let (number, batch_size) = (number.parse()?, batch_size.parse()?);
        ensure!(number > 0 && batch_size > 0, "the number and the batch size must be at least 1");
        let arrivals = match kind {
            "closed" => Arrivals::Closed { requests_in_flight: number },
            "open" | "kill" => Arrivals::Open { items_per_s: number },
            _ => bail!("the kind {kind:?} is not closed, open or kill"),
        };
        Ok(Self { arrivals, batch_size, kills_leader: kind == "kill" })
    }
}

impl fmt::Display for Load {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.arrivals {
            Arrivals::Closed { requests_in_flight } => {
                write!(formatter, "closed:{requests_in_flight}")
            }
            Arrivals::Open { items_per_s } => {
                let kind = if self.kills_leader { "kill" } else { "open" };
                write!(formatter, "{kind}:{items_per_s}")
            }
        }?;
        if self.batch_size > 1 { write!(formatter, "x{}", self.batch_size) } else { Ok(()) }
    }
}

impl Load {
    /// Returns the endless schedule of an open loop.
    fn create_schedule(&self) -> Option<Schedule> {
        let Arrivals::Open { items_per_s } = self.arrivals else { return None };
        let load = scenario::Load {
            transfers_per_s: items_per_s as f64,
            batch_sizes: vec![(self.batch_size as u32, self.batch_size as u32, 1.0)],
            duplicate_fraction: 0.0,
            ..scenario::Load::default()
        };
        let scenario = Scenario { duration_s: f64::INFINITY, load, ..Scenario::default() };
        Some(Schedule::new(&scenario, 0, 1))
    }

    /// Applies the load, waits for every reply, and adds the acknowledged items to `item_count`.
    pub(crate) fn measure(
        &self,
        system: &mut dyn System,
        cluster: &mut Cluster,
        warmup: Duration,
        duration: Duration,
        item_count: &mut u64,
    ) -> anyhow::Result<Measurement> {
        let find_leader = || cluster.retry_until_success(|cluster| system.find_leader(cluster));
        let mut leader_to_kill = self.kills_leader.then(find_leader).transpose()?;
        let mut max_request_count = MAX_ITEMS_IN_FLIGHT / self.batch_size;
        if let Arrivals::Closed { requests_in_flight } = self.arrivals {
            max_request_count = max_request_count.min(requests_in_flight);
        }
        let (mut schedule, mut due_times) = (self.create_schedule(), Vec::new());
        let origin = Instant::now();
        let (mut due_time, mut health_check_time) = (origin, origin);
        let mut recorder = Recorder::new(due_time + warmup, duration);
        loop {
            let now = Instant::now();
            if now >= recorder.start_time
                && let Some(replica) = leader_to_kill.take()
            {
                cluster.kill_replica(replica);
            }
            if now >= health_check_time {
                health_check_time = now + HEALTH_CHECK_INTERVAL;
                cluster.check_health()?;
            }
            if now < recorder.end_time {
                for _ in 0..MAX_BURST_REQUESTS.min(max_request_count - recorder.pending_count) {
                    if matches!(self.arrivals, Arrivals::Closed { .. }) {
                        due_time = now;
                    }
                    if due_time > now || !system.try_submit(due_time, self.batch_size)? {
                        break;
                    }
                    recorder.record_request(due_time);
                    *item_count += self.batch_size as u64;
                    if let Some(arrival) = schedule.as_mut().and_then(Iterator::next) {
                        due_time = origin + arrival.intended;
                    }
                }
            } else if recorder.pending_count == 0 {
                return Ok(recorder.compute_measurement(self.batch_size));
            }
            ensure!(
                now < recorder.end_time + TIMEOUT,
                "{} requests of load {self} have no reply after {TIMEOUT:?}",
                recorder.pending_count
            );
            system.poll_replies(&mut due_times)?;
            if !due_times.is_empty() {
                let now = Instant::now();
                due_times.drain(..).for_each(|due_time| recorder.record_reply(due_time, now));
            }
        }
    }
}

/// Fails unless the cluster has executed each of the `acknowledged_count` items once.
pub(crate) fn verify_item_count(
    system: &mut dyn System,
    acknowledged_count: u64,
) -> anyhow::Result<()> {
    let executed_count = system.count_items()?;
    ensure!(
        executed_count == acknowledged_count,
        "the cluster has {executed_count} items, but acknowledged {acknowledged_count}"
    );
    Ok(())
}

/// Turns the times of requests and replies into a [`Measurement`].
struct Recorder {
    start_time: Instant,
    end_time: Instant,
    latencies_ns: Histogram<u64>,
    pending_count: usize,
    measured_reply_count: usize,
    /// The last reply, or the last request that found none pending.
    gap_start_time: Instant,
    longest_gap: Duration,
}

impl Recorder {
    fn new(start_time: Instant, duration: Duration) -> Self {
        Self {
            start_time,
            end_time: start_time + duration,
            latencies_ns: Histogram::new(3).expect("the precision is valid"),
            pending_count: 0,
            measured_reply_count: 0,
            gap_start_time: start_time,
            longest_gap: Duration::ZERO,
        }
    }

    fn record_request(&mut self, due_time: Instant) {
        if self.pending_count == 0 {
            self.gap_start_time = self.gap_start_time.max(due_time);
        }
        self.pending_count += 1;
    }

    fn record_reply(&mut self, due_time: Instant, now: Instant) {
        self.pending_count -= 1;
        if now >= self.start_time {
            self.latencies_ns += (now - due_time).as_nanos() as u64;
            self.measured_reply_count += usize::from(now < self.end_time);
            self.longest_gap = self.longest_gap.max(now - self.gap_start_time);
            self.gap_start_time = now;
        }
    }

    fn compute_measurement(&self, batch_size: usize) -> Measurement {
        let get_latency_ms = |quantile| self.latencies_ns.value_at_quantile(quantile) as f64 / 1e6;
        let duration_s = (self.end_time - self.start_time).as_secs_f64();
        Measurement {
            items_per_s: (self.measured_reply_count * batch_size) as f64 / duration_s,
            p50_ms: get_latency_ms(0.5),
            p99_ms: get_latency_ms(0.99),
            gap_ms: Some(self.longest_gap.as_secs_f64() * 1e3),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records requests given as due time and reply time, in milliseconds. The measured time is from 100
    /// to 1,100 ms.
    fn measure_requests(requests_ms: &[(u64, u64)], batch_size: usize) -> Measurement {
        let origin = Instant::now();
        let to_time = |ms| origin + Duration::from_millis(ms);
        let mut recorder = Recorder::new(to_time(100), Duration::from_secs(1));
        let events = requests_ms.iter().flat_map(|&(due, reply)| [(due, None), (reply, Some(due))]);
        let mut events: Vec<_> = events.collect();
        events.sort();
        for event in events {
            match event {
                (due, None) => recorder.record_request(to_time(due)),
                (reply, Some(due)) => recorder.record_reply(to_time(due), to_time(reply)),
            }
        }
        recorder.compute_measurement(batch_size)
    }

    #[test]
    fn warmup_and_idle_time_count_in_no_metric() {
        let measurement = measure_requests(&[(0, 90), (200, 202), (900, 902)], 10);
        assert_eq!((measurement.items_per_s, measurement.gap_ms), (20.0, Some(2.0)));
        assert_eq!(measurement.p99_ms.round(), 2.0);
    }

    #[test]
    fn gap_runs_from_the_last_reply_while_a_request_waits() {
        let measurement = measure_requests(&[(200, 210), (205, 500), (400, 501)], 1);
        assert_eq!(measurement.gap_ms, Some(290.0));
        assert_eq!((measurement.p50_ms.round(), measurement.p99_ms.round()), (101.0, 295.0));
    }

    #[test]
    fn reply_after_the_end_counts_in_latency_and_gap_but_not_in_throughput() {
        let measurement = measure_requests(&[(1000, 1300)], 1);
        assert_eq!((measurement.items_per_s, measurement.gap_ms), (0.0, Some(300.0)));
        assert_eq!(measurement.p50_ms.round(), 300.0);
    }

    #[test]
    fn loads_are_printed_as_parsed_and_malformed_ones_are_refused() {
        for text in ["closed:64", "open:150000x8000", "kill:1000"] {
            assert_eq!(text.parse::<Load>().unwrap().to_string(), text);
        }
        for text in ["64", "closed:0", "open:1x0", "open:-1", "burst:1", "kill:1x"] {
            assert!(text.parse::<Load>().is_err(), "{text}");
        }
    }

    /// A cluster that has executed this many items.
    struct ExecutedCount(u64);

    impl System for ExecutedCount {
        fn try_submit(&mut self, _due_time: Instant, _batch_size: usize) -> anyhow::Result<bool> {
            Ok(false)
        }

        fn poll_replies(&mut self, _due_times: &mut Vec<Instant>) -> anyhow::Result<()> {
            Ok(())
        }

        fn find_leader(&mut self, _cluster: &Cluster) -> anyhow::Result<usize> {
            Ok(0)
        }

        fn count_items(&mut self) -> anyhow::Result<u64> {
            Ok(self.0)
        }
    }

    #[test]
    fn lost_and_repeated_items_fail_the_verification() {
        let results = [9, 10, 11].map(|count| verify_item_count(&mut ExecutedCount(count), 10));
        assert_eq!(results.map(|result| result.is_ok()), [false, true, false]);
    }
}
