//! The calls of the clients, and their crashes and cancellations.

use std::time::Duration;

use fastrand::Rng;
use vsrlog_client_core::ReadTarget;
use vsrlog_core::ProtocolConfig;
use vsrlog_format::types::ReplicaId;

use super::Driver;
use crate::cluster::{CallOptions, ClientLocation};
use crate::network::ClientId;
use crate::random::RngExt;
use crate::state_machine::MIN_PAYLOAD_SIZE;

/// A client starts no call while it has this many pending ones.
const MAX_PENDING_CALLS: usize = 48;

#[derive(Clone, Copy, Debug)]
pub(super) struct Workload {
    pub(super) client_count: usize,
    /// The typical time between two bursts of calls.
    pub(super) interval: Duration,
    max_burst_size: u64,
    read_probability: f64,
    short_timeout_probability: f64,
    max_payload_size: u64,
}

impl Workload {
    pub(super) fn generate_random(
        rng: &mut Rng,
        duration: Duration,
        config: &ProtocolConfig,
    ) -> Self {
        let max_burst_size = rng.sample_log_uniform(1, 32);
        let burst_count = rng.sample_log_uniform(24, 256) / (1 + max_burst_size / 8);
        let limit = config.max_request_bytes as u64;
        Self {
            client_count: rng.usize(1..=4),
            interval: duration / burst_count as u32,
            max_burst_size,
            read_probability: rng.sample_element(&[0.0, 0.1, 0.3, 0.3, 0.6]),
            short_timeout_probability: rng.sample_intensity(0.8),
            // Some workloads exceed the limit.
            max_payload_size: rng.sample_element(&[64, 64, limit, limit + limit / 4]),
        }
    }
}

impl Driver {
    pub(super) fn add_client(&mut self) -> ClientId {
        let at_replica = ClientLocation::At(self.sample_replica());
        let locations =
            [ClientLocation::AtPrimary, ClientLocation::Measured, at_replica, at_replica];
        let location = self.rng.sample_element(&locations);
        self.cluster.add_client_at(location)
    }

    pub(super) fn sample_client(&mut self) -> ClientId {
        ClientId(self.rng.usize(..self.parameters.workload.client_count))
    }

    /// Starts one burst of calls of one client.
    pub(super) fn start_calls(&mut self) {
        let (workload, client) = (self.parameters.workload, self.sample_client());
        let free_count =
            MAX_PENDING_CALLS.saturating_sub(self.cluster.iter_pending_calls(client).len());
        for _ in 0..self.rng.sample_log_uniform(1, workload.max_burst_size).min(free_count as u64) {
            let options = self.sample_call_options();
            if !self.rng.sample_bernoulli(workload.read_probability) {
                self.cluster.submit_request_with(client, options);
            } else if self.rng.sample_bernoulli(0.3) {
                self.cluster.start_read_with(client, ReadTarget::Any, options);
            } else {
                let replica = ReplicaId(self.rng.u8(..self.get_replica_count() as u8));
                self.cluster.start_read_with(client, ReadTarget::Replica(replica), options);
            }
        }
    }

    /// Polls one replica for an op near the commit number, or for any earlier one.
    pub(super) fn start_polls(&mut self) {
        let (replica, last_op) = (self.sample_replica(), self.cluster.get_commit() + 3);
        let op = last_op - (self.rng.sample_log_uniform(1, last_op.0) - 1);
        self.cluster.start_polls(replica, op);
    }

    /// Reads from every replica at once, so that any stale one is asked.
    pub(super) fn read_from_all_replicas(&mut self) {
        let client = self.sample_client();
        let options =
            CallOptions { timeout: self.sample_timeouts(1.0, 4.0), ..CallOptions::default() };
        for replica in self.cluster.iter_replicas() {
            self.cluster.start_read_with(client, ReadTarget::Replica(replica), options);
        }
    }

    pub(super) fn cancel_calls(&mut self) {
        let client = self.sample_client();
        for call in self.cluster.iter_pending_calls(client).collect::<Vec<_>>() {
            if self.rng.bool() {
                self.cluster.cancel_call(call);
            }
        }
    }

    pub(super) fn restart_client(&mut self) {
        let client = self.sample_client();
        if self.rng.bool() {
            self.cluster.close_client(client);
        }
        self.cluster.restart_client(client);
    }

    fn sample_call_options(&mut self) -> CallOptions {
        let workload = self.parameters.workload;
        let mut sample_size = || {
            self.rng.sample_log_uniform(MIN_PAYLOAD_SIZE as u64, workload.max_payload_size) as usize
        };
        let mut options = CallOptions {
            request_size: sample_size(),
            reply_size: sample_size(),
            ..Default::default()
        };
        if self.rng.sample_bernoulli(workload.short_timeout_probability) {
            options.timeout = self.sample_timeouts(0.01, 8.0);
        }
        options
    }
}
