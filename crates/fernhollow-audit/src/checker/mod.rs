//! Checks a history against the promises, as its events arrive. It has no clock and no I/O but its
//! log, so the same events always give the same verdict.

mod availability;
mod ledger;
mod replay;
mod report;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use availability::Availability;
use replay::Replay;
use report::Check;
pub(crate) use report::Report;
use stream::Stream;

use crate::history::{Answer, Consistency, Consumer, Event, Outcome, Read};

/// The limits for the promises that state none.
#[derive(Clone, Copy, Debug, clap::Args)]
pub(crate) struct Limits {
    /// The longest time without a reply while the clients reach a quorum
    #[arg(long, default_value_t = 3_000)]
    max_gap_ms: u64,
    /// The largest resident size of a replica
    #[arg(long, default_value_t = 4_096)]
    max_memory_mib: u64,
    /// The largest size of a data directory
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
            report: Report::default(),
        }
    }

    pub(crate) fn get_report(&self) -> &Report {
        &self.report
    }

    pub(crate) fn into_report(self) -> Report {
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
                    self.availability.record_reply(write.end);
                }
                self.replay.add_write(write, report);
            }
            Event::Read(read) => self.handle_read(read),
            Event::Stream { consumer, item } => self.streams[consumer as usize].add_item(item),
            Event::Barrier { op } => {
                self.replay.advance_to(op, report);
                self.streams.iter_mut().for_each(|stream| stream.check_items(&self.replay, report));
            }
            Event::Sample { time, reports } => {
                if let Some(diverged) = reports.iter().find(|replica| replica.has_divergence) {
                    report.add_violation(Check::Agreement, format_args!("{diverged:?}"));
                }
                let max_gap = Duration::from_millis(self.limits.max_gap_ms);
                self.availability.check_sample(time, &reports, max_gap, report);
            }
            Event::Usage { replica, memory_mib, disk_mib } => {
                report.record_maximum("MiB of memory per replica, at most", memory_mib);
                report.record_maximum("MiB of disk per replica, at most", disk_mib);
                if memory_mib > self.limits.max_memory_mib || disk_mib > self.limits.max_disk_mib {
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
        for &member in members {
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
