//! Checks a history against the promises, as its events arrive. It has no clock and no I/O but its
//! log, so the same events always give the same verdict.

mod availability;
mod ledger;
mod replay;
mod report;
mod rules;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use availability::Availability;
pub(crate) use availability::Gap;
use replay::Replay;
use report::Check;
pub(crate) use report::Report;
use stream::Stream;

use crate::digest::Digest;
use crate::history::{Answer, Consistency, Consumer, Event, Outcome, Read};

const MAX_HISTORY_BYTES_PER_TRANSFER: u64 = 48;

/// The limits for the promises that state none.
#[derive(Clone, Copy, Debug, clap::Args)]
pub(crate) struct Limits {
    /// The longest time without a reply while the clients reach a quorum
    #[arg(long, default_value_t = 3_000)]
    max_gap_ms: u64,
    /// The largest resident size of a replica
    #[arg(long, default_value_t = 4_096)]
    max_memory_mib: u64,
    /// The largest size of a data directory, apart from 48 bytes of history per executed transfer
    #[arg(long, default_value_t = 3_072)]
    max_disk_mib: u64,
}

pub(crate) struct Checker {
    account_count: u32,
    limits: Limits,
    replay: Replay,
    streams: [Stream; 3],
    availability: Availability,
    /// For each replica, the number of accounts and summaries in its final reads.
    final_item_counts: BTreeMap<Option<u8>, usize>,
    final_exports: BTreeMap<u8, Digest>,
    /// The transfers of the reported writes, which the replay may not have reached.
    transfer_count: u64,
    report: Report,
}

impl Checker {
    pub(crate) fn new(account_count: u32, id_budget: u64, limits: Limits) -> Self {
        Self {
            account_count,
            limits,
            replay: Replay::new(account_count, id_budget),
            streams: Consumer::ALL.map(Stream::new),
            availability: Availability::default(),
            final_item_counts: BTreeMap::new(),
            final_exports: BTreeMap::new(),
            transfer_count: 0,
            report: Report::default(),
        }
    }

    pub(crate) fn get_report(&self) -> &Report {
        &self.report
    }

    pub(crate) fn get_current_gap(&self) -> Duration {
        self.availability.get_current_gap()
    }

    pub(crate) fn into_report(mut self) -> Report {
        self.availability.record_end(&mut self.report);
        self.report
    }

    pub(crate) fn handle_event(&mut self, event: Event) {
        let report = &mut self.report;
        match event {
            Event::AccountCreation { op, account_count } => {
                self.replay.add_account_creation(op, account_count);
            }
            Event::Write(write) => {
                if matches!(write.outcome, Outcome::Reply { .. }) {
                    self.availability.record_reply(write.end, report);
                }
                self.transfer_count += write.batch.get_size() as u64;
                self.replay.add_write(write, report);
            }
            Event::Read(read) => self.handle_read(read),
            Event::Stream { consumer, item } => self.streams[consumer as usize].add_item(item),
            Event::Expiries { expiries, refused_release_ids } => {
                self.replay.add_expiries(&expiries, refused_release_ids)
            }
            Event::Barrier { op } => {
                self.replay.advance_to(op, report);
                self.streams.iter_mut().for_each(|stream| stream.check_items(&self.replay, report));
                let [export, resumed_export, _] = &self.streams;
                self.replay.discard_requests(export.last_op.min(resumed_export.last_op));
            }
            Event::RepeatedRead { replica, op, expected, states } => {
                report.add_count("reads of an old op", 1);
                if states != expected {
                    let evidence = format_args!(
                        "replica {replica:?} has {states:?} at op {op}, not {expected:?}"
                    );
                    report.add_violation(Check::History, evidence);
                }
            }
            Event::FinalExport { replica, digest } => {
                _ = self.final_exports.insert(replica, digest)
            }
            Event::Deletion { call } => {
                report.add_violation(Check::History, format_args!("{call}"))
            }
            Event::FullDisks { replicas } => self.availability.full_replicas = replicas,
            Event::Sample { time, mut reports } => {
                if let Some(diverged) = reports.iter().find(|replica| replica.has_divergence) {
                    report.add_violation(Check::Agreement, format_args!("{diverged:?}"));
                }
                reports.retain(|report| !self.availability.full_replicas.contains(&report.replica));
                let max_gap = Duration::from_millis(self.limits.max_gap_ms);
                self.availability.check_sample(time, &reports, max_gap, report);
            }
            Event::Usage { replica, memory_mib, disk_mib } => {
                report.record_maximum("MiB of memory per replica, at most", memory_mib);
                report.record_maximum("MiB of disk per replica, at most", disk_mib);
                let history_mib = (self.transfer_count * MAX_HISTORY_BYTES_PER_TRANSFER) >> 20;
                if memory_mib > self.limits.max_memory_mib
                    || disk_mib > self.limits.max_disk_mib + history_mib
                {
                    let evidence = format_args!(
                        "replica {replica} uses {memory_mib} MiB of memory and {disk_mib} MiB of disk"
                    );
                    report.add_violation(Check::Bounds, evidence);
                }
            }
            Event::Exit { replica, status } => {
                report.add_violation(Check::NoCrash, format_args!("replica {replica}: {status}"));
            }
            Event::RecoveryTimeout { condition } => {
                report.add_violation(
                    Check::Recovery,
                    format_args!("timed out waiting until {condition}"),
                );
            }
            Event::End { members, last_write_op } => self.check_end(&members, last_write_op),
        }
    }

    fn handle_read(&mut self, read: Read) {
        if read.consistency == Consistency::Final {
            *self.final_item_counts.entry(read.replica).or_default() += match &read.answer {
                Answer::Accounts { ids, .. } | Answer::Transfers { ids, .. } => ids.len(),
                Answer::Summary(_) => 1,
            };
        }
        self.replay.add_read(read);
    }

    fn check_end(&mut self, members: &[u8], last_write_op: u64) {
        let report = &mut self.report;
        self.replay.check_end(report);
        self.streams
            .iter_mut()
            .for_each(|stream| stream.check_end(&self.replay, last_write_op, report));
        let expected_count = self.account_count as usize + 1;
        // That consumer has been compared with the replay op by op.
        let history = self.streams[Consumer::Export as usize].digest;
        for &member in members {
            let export = self.final_exports.get(&member);
            report.add_count(
                "transfers in the final exports",
                export.map_or(0, |digest| digest.transfer_count),
            );
            if export != Some(&history) {
                let evidence =
                    format_args!("replica {member} exports {export:?} from op 1, not {history:?}");
                report.add_violation(Check::History, evidence);
            }
            let count = self.final_item_counts.get(&Some(member)).copied().unwrap_or(0);
            if count != expected_count {
                let evidence = format_args!(
                    "replica {member} returned {count} of {expected_count} final items"
                );
                report.add_violation(Check::Agreement, evidence);
            }
        }
    }
}
