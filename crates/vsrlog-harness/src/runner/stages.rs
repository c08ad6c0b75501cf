//! `--stages`: joins the replicas' timestamps with the clients' records, and computes the hardware's limit.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::Context;
use vsrlog::stages::{ClientTimes, LimitPart, StageReport, StageSampler, StageSamples};
use vsrlog::{Config, Connector};

use super::Run;
use super::clients::create_connector;
use super::disk_probe::{WRITE_PROBE_COUNT, measure_write};
use crate::metrics::{RequestTiming, to_milliseconds};
use crate::scenario::Scenario;

/// One core sends 6.2 GB/s on loopback, and encrypts or decrypts 18 GB/s (`journal/where-the-time-goes.md`).
const TRANSMISSION_NS_PER_BYTE: f64 = 1.0 / 6.2 + 2.0 / 18.0;
/// Two prefetched updates.
const APPLY_NS_PER_TRANSFER: f64 = 20.0;

pub(super) fn create_operator_connector(config: &Config) -> anyhow::Result<Connector> {
    create_connector(&config.to_operator_config()).context("--stages needs an operator certificate")
}

impl<D> Run<D> {
    /// Returns a sampler if the run has `--stages`.
    pub(super) async fn start_stage_sampler(&self) -> anyhow::Result<Option<StageSampler>> {
        if !self.options.stages {
            return Ok(None);
        }
        let client = create_operator_connector(&self.config)?.connect().await?;
        let load = &self.scenario.load;
        let requests_per_s = load.transfers_per_s / load.get_mean_batch_size();
        Ok(Some(StageSampler::start(&client, self.config.iter_replica_ids(), requests_per_s)))
    }

    /// `origin` is scenario time 0 in the phase of `samples`, which began at `phase_start`.
    pub(super) fn create_stage_report(
        &self,
        samples: &StageSamples,
        (origin, phase_start): (Instant, Duration),
        timings: &[RequestTiming],
    ) -> anyhow::Result<StageReport> {
        if let Some(error) = samples.find_total_failure() {
            return Err(error.clone()).context("no replica has returned timestamps for --stages");
        }
        let start = self.scenario.get_warmup().max(phase_start);
        let measured_timings = timings.iter().filter(|timing| timing.intended >= start);
        let timings_by_op: HashMap<_, _> =
            measured_timings.clone().filter_map(|timing| Some((timing.op?, timing))).collect();
        let mut report = samples.create_report(Some(&|op| {
            let timing = timings_by_op.get(&op.0)?;
            let [intended, sent, completed] =
                [timing.intended, timing.sent, timing.completed].map(|time| origin + time);
            Some(ClientTimes { intended, sent, completed })
        }));
        if let Some(cluster) = self.local.as_ref().filter(|_| report.request_count > 0) {
            let mut counts = Vec::from_iter(measured_timings.map(|timing| timing.transfer_count));
            counts.sort_unstable();
            let (size, transfer_count) = (f64::from(report.median_bytes), counts[counts.len() / 2]);
            let write_time = measure_write(cluster.get_directory(), size as usize)
                .context("cannot time a write for --stages")?;
            report.limit = compute_limit(&self.scenario, size, transfer_count, write_time);
        }
        Ok(report)
    }
}

/// A reply needs a synced copy outside the client's zone.
fn compute_limit(
    scenario: &Scenario,
    size_bytes: f64,
    transfer_count: u32,
    write_time: Duration,
) -> Vec<LimitPart> {
    let [rtt_01, rtt_02, rtt_12] = scenario.network.zone_rtt_ms;
    let nearest_rtts_ms = [rtt_01.min(rtt_02), rtt_01.min(rtt_12), rtt_02.min(rtt_12)];
    let zones = &scenario.load.client_zones;
    let rtt_ms = zones.iter().map(|&zone| nearest_rtts_ms[zone]).sum::<f64>() / zones.len() as f64;
    let parts = [
        (
            rtt_ms + scenario.network.jitter_ms,
            "one round trip to the nearest other zone, with its mean jitter".to_owned(),
        ),
        (
            2.0 * size_bytes * TRANSMISSION_NS_PER_BYTE / 1e6,
            format!(
                "two transmissions of {size_bytes:.0} bytes, at {TRANSMISSION_NS_PER_BYTE:.2} ns per byte"
            ),
        ),
        (
            to_milliseconds(write_time),
            format!(
                "the write and its sync marker, as the fastest of {WRITE_PROBE_COUNT} after the load"
            ),
        ),
        (
            f64::from(transfer_count) * APPLY_NS_PER_TRANSFER / 1e6,
            format!("{transfer_count} transfers, at {APPLY_NS_PER_TRANSFER} ns each"),
        ),
    ];
    parts.map(|(duration_ms, description)| LimitPart { description, duration_ms }).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_has_the_round_trip_from_the_zones_of_the_clients() {
        let text = "network.zone_rtt_ms = [2.0, 60.0, 40.0]\nload.client_zones = [0, 2]";
        let scenario = Scenario::parse(text).unwrap();
        let parts = compute_limit(&scenario, 376_000.0, 8000, Duration::from_micros(430));
        let durations_ms =
            Vec::from_iter(parts.iter().map(|part| format!("{:.2}", part.duration_ms)));
        assert_eq!(durations_ms, ["21.20", "0.20", "0.43", "0.16"]);
    }
}
