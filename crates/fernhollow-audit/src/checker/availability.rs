//! Checks that writes are acknowledged whenever the documented number of replicas is present.
//!
//! The promise has no time limit, so the caller supplies one. It counts from the later of the last
//! reply and the last sample without a quorum.

use std::time::Duration;

use vsrlog::Standing;

use super::report::{Check, Report};
use crate::history::ReplicaReport;
use crate::print_event;

const GAP_METRIC: &str = "ms without a reply despite a quorum, at most";
/// The logs of a longer gap are kept, although it may be within the limit.
const MIN_KEPT_GAP: Duration = Duration::from_secs(1);

/// A time without a reply, in which every sample showed a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Gap {
    pub(crate) start: Duration,
    pub(crate) end: Duration,
}

#[derive(Default)]
pub(super) struct Availability {
    /// They count as down.
    pub(super) full_replicas: Vec<u8>,
    gap_start: Duration,
    /// The last sample that showed a quorum.
    quorum_time: Duration,
    longest_gap: Duration,
    /// The start of the last gap that was reported, so that each is reported once.
    reported_gap_start: Option<Duration>,
}

impl Availability {
    pub(super) fn record_reply(&mut self, time: Duration, report: &mut Report) {
        // Without a recent sample, the load has ended or nothing is known about the quorum.
        let is_sampled =
            self.quorum_time > self.gap_start && time < self.quorum_time + MIN_KEPT_GAP;
        self.end_gap(if is_sampled { time } else { time.min(self.quorum_time) }, report);
        self.gap_start = self.gap_start.max(time);
    }

    /// Returns the time from the start of the current gap to its last sample.
    pub(super) fn get_current_gap(&self) -> Duration {
        self.quorum_time.saturating_sub(self.gap_start)
    }

    pub(super) fn record_end(&mut self, report: &mut Report) {
        self.end_gap(self.quorum_time, report);
    }

    fn end_gap(&mut self, end: Duration, report: &mut Report) {
        let duration = end.saturating_sub(self.gap_start);
        if duration > self.longest_gap {
            self.longest_gap = duration;
            report.record_maximum(GAP_METRIC, duration.as_millis() as u64);
        }
        if duration > MIN_KEPT_GAP {
            print_event(format_args!("a gap of {duration:?} despite a quorum has ended"));
            report.add_count("gaps over 1 s despite a quorum", 1);
            report.gaps.push(Gap { start: self.gap_start, end });
        }
    }

    pub(super) fn check_sample(
        &mut self,
        time: Duration,
        reports: &[ReplicaReport],
        max_gap: Duration,
        report: &mut Report,
    ) {
        report.add_count("status samples", 1);
        if has_quorum(reports) {
            self.quorum_time = time;
        } else {
            self.end_gap(self.quorum_time, report);
            report.add_count("status samples without a quorum", 1);
            self.gap_start = self.gap_start.max(time);
        }
        let gap = time.saturating_sub(self.gap_start);
        if gap > max_gap && self.reported_gap_start.replace(self.gap_start) != Some(self.gap_start)
        {
            let evidence = format_args!("no reply for {gap:?} at {time:?}, with {reports:?}");
            report.add_violation(Check::Availability, evidence);
        }
    }
}

/// Returns whether all but two of five or more voters are caught up, or all but one of four or
/// more have their disks, and these are all linked to each other. That may hold with the demoted voters
/// or without them, except that four voters beside demoted ones must be caught up.
fn has_quorum(reports: &[ReplicaReport]) -> bool {
    [false, true].into_iter().any(|includes_demoted| has_quorum_among(reports, includes_demoted))
}

fn has_quorum_among(reports: &[ReplicaReport], includes_demoted: bool) -> bool {
    (1u32..1 << reports.len()).any(|selection| {
        let group = || (0..reports.len()).filter(|i| selection >> i & 1 == 1).map(|i| &reports[i]);
        group().all(|member| {
            let demoted = if includes_demoted { &member.demoted[..] } else { &[] };
            let voters = [&member.voters, demoted].concat();
            let absent_count = voters.len().saturating_sub(selection.count_ones() as usize);
            let max_absent_count = match member.standing {
                Standing::Empty => return false,
                Standing::Verified if voters.len() >= 5 => 2,
                Standing::Unverified if voters.len() == 4 && !member.demoted.is_empty() => 0,
                _ => 1,
            };
            voters.len() >= 4
                && absent_count <= max_absent_count
                && !member.is_fetching_checkpoint
                && voters.contains(&member.replica)
                && group().all(|peer| {
                    peer.replica == member.replica || member.linked_replicas.contains(&peer.replica)
                })
        })
    })
}
