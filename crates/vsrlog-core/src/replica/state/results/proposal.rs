//! Compares the reports of the replicas: the primary to append `Digest` entries, and every replica to find a
//! dispute.

use std::time::Duration;

use vsrlog_format::digest::{DigestKind, Divergence, ExecutableSet, ResultDigest};
use vsrlog_format::message::{Heartbeat, ReplyMark, ResultReport};
use vsrlog_format::types::{Instant, OpNumber, ReplicaId};

use super::LoggedResult;
use super::tally::{Ballot, Comparison, Seniority, Support, find_support};
use crate::replica::action::{Actions, TraceEvent};
use crate::replica::context::StepContext;
use crate::replica::state::StateManager;

/// The time between two `Digest` entries for replies if no reply waits for them.
const UNAWAITED_DIGEST_INTERVAL: Duration = Duration::from_millis(100);

/// The `Digest` entries that a primary has appended in its view.
#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct DigestSchedule {
    replies: LoggedResult,
    /// The op of the entry with `replies`, and the earliest time of the next one.
    entry_op: OpNumber,
    next_due_at: Instant,
    /// The op of the last checkpoint whose digest was appended.
    checkpoint_op: OpNumber,
    /// The last checkpoint that any replica has reported, and since when this primary knows that.
    reported_checkpoint: Option<(OpNumber, Instant)>,
    /// Since when peers have reported replies before this primary has computed them.
    behind_since: Option<Instant>,
}

impl DigestSchedule {
    pub(in crate::replica) fn get_checkpoint_op(&self) -> OpNumber {
        self.checkpoint_op
    }
}

/// The last report of a member, which may be this replica.
struct Reporter {
    replica: ReplicaId,
    report: ResultReport,
    /// The op and the digest of its last written or saved checkpoint.
    checkpoint: (OpNumber, u64),
    /// Whether its disk or its executor stays behind those of its peers.
    is_slow: bool,
    is_disk_full: bool,
    is_superseded: bool,
    is_linked: bool,
    /// Whether its last heartbeat is younger than the witness timeout.
    is_recent: bool,
}

impl Reporter {
    /// The report of an unreachable member can only oppose a value, or delay a checkpoint's, for which no client waits.
    fn create_ballot(&self, kind: DigestKind, comparison: Comparison) -> Option<Ballot> {
        let ResultReport { is_replaying, restored_op, executable, .. } = self.report;
        let is_checkpoint = kind == DigestKind::Checkpoint;
        let comparison = match comparison {
            _ if self.is_superseded => Comparison::Unable,
            // It finds the difference itself once the replies of the serving replicas are logged.
            Comparison::Different if is_replaying && !is_checkpoint => Comparison::Pending,
            // Replies must not wait for a slow replica, and a checkpoint can.
            Comparison::Pending
                if self.report.is_blocked
                    || if is_checkpoint { self.is_disk_full } else { self.is_slow } =>
            {
                Comparison::Unable
            }
            comparison => comparison,
        };
        let required_executables = match is_replaying && !is_checkpoint {
            true => ExecutableSet::ALL,
            false => self.report.required_executables,
        };
        let replica = self.replica;
        let is_awaited = is_checkpoint && self.is_recent && comparison == Comparison::Pending;
        (self.is_linked || is_awaited || comparison == Comparison::Different).then_some(Ballot {
            replica,
            comparison,
            is_replaying,
            restored_op,
            executable,
            required_executables,
        })
    }

    fn find_checkpoint_digest(&self, op: OpNumber) -> Option<u64> {
        let (checkpoint_op, digest) = self.checkpoint;
        (checkpoint_op == op && digest != 0 && !self.is_superseded).then_some(digest)
    }
}

impl StepContext<'_> {
    /// Iterates over the peers whose last results count. The silence of an application's replica does not withdraw
    /// the results that it has computed while it was serving.
    pub(super) fn iter_reporting_peers(&self) -> impl Iterator<Item = (ReplicaId, &Heartbeat)> {
        self.peers.iter_last_heartbeats().filter(|(replica, heartbeat)| {
            self.peers.get_linked().contains(*replica)
                || self.config.holds_results() && !heartbeat.results.is_replaying
        })
    }
}

impl StateManager {
    /// Lists this replica and its reporting peers, except those that are refuted or are about to be.
    fn list_reporters(&self, context: &StepContext) -> Vec<Reporter> {
        let (results, own_report) = (&self.results, self.describe_results(context));
        let own = Reporter {
            replica: context.id,
            report: own_report,
            checkpoint: (results.lineage.checkpoint)
                .map(|(checkpoint, digest)| (checkpoint.head.op, digest))
                .unwrap_or_default(),
            is_slow: false,
            is_disk_full: self.disk_space.is_full(),
            is_superseded: results.is_superseded(),
            is_linked: true,
            is_recent: true,
        };
        let peers = context.iter_reporting_peers().map(|(replica, heartbeat)| Reporter {
            replica,
            report: heartbeat.results,
            checkpoint: match heartbeat.results.written_op {
                OpNumber(0) => (heartbeat.checkpoint.head.op, heartbeat.checkpoint_digest),
                op => (op, heartbeat.results.written_digest),
            },
            is_slow: heartbeat.is_lagging || heartbeat.is_disk_stalled,
            is_disk_full: heartbeat.is_disk_full(),
            is_superseded: heartbeat.results.kept_op < results.latest_kept_op,
            is_linked: context.peers.get_linked().contains(replica),
            is_recent: (context.peers.find_last_heartbeat(replica))
                .is_some_and(|(_, time)| context.get_now() - time < context.get_witness_timeout()),
        });
        let is_valid = |reporter: &Reporter| {
            let differing_op = results.lineage.marks.find_differing_op(reporter.replica);
            reporter.is_superseded
                || reporter.report.refuted_op == OpNumber(0)
                    && differing_op.is_none_or(|op| op > results.lineage.verified_op)
        };
        peers.chain([own]).filter(is_valid).collect()
    }

    /// `waiting_since` is when this replica first knew of the result. With `None`, no report is awaited.
    fn tally_reports(
        context: &StepContext,
        ballots: impl Iterator<Item = Ballot>,
        waiting_since: Option<Instant>,
    ) -> Option<Support> {
        let has_timed_out = waiting_since
            .is_none_or(|time| context.get_now() - time >= context.get_witness_timeout());
        let seniority = match (context.config.holds_results(), has_timed_out) {
            (false, _) => Seniority::Ignored,
            (true, true) => Seniority::Protected,
            (true, false) => Seniority::Awaited,
        };
        find_support(&Vec::from_iter(ballots), context.consensus.get_membership(), seniority)
    }

    fn tally_replies(
        &self,
        context: &StepContext,
        reporters: &[Reporter],
        mark: ReplyMark,
        waiting_since: Option<Instant>,
    ) -> Option<Support> {
        let marks = &self.results.lineage.marks;
        let ballots = reporters.iter().filter_map(|reporter| {
            let comparison = match reporter.replica == context.id {
                true => marks.compare_own(mark),
                false => marks.compare_peer(reporter.replica, mark),
            };
            reporter.create_ballot(DigestKind::Replies, comparison)
        });
        Self::tally_reports(context, ballots, waiting_since)
    }

    fn tally_checkpoint(
        context: &StepContext,
        reporters: &[Reporter],
        (op, value): (OpNumber, u64),
        waiting_since: Option<Instant>,
    ) -> Option<Support> {
        let ballots = reporters.iter().filter_map(|reporter| {
            let comparison = match reporter.find_checkpoint_digest(op) {
                Some(digest) if digest == value => Comparison::Equal,
                Some(_) => Comparison::Different,
                None => Comparison::Pending,
            };
            reporter.create_ballot(DigestKind::Checkpoint, comparison)
        });
        Self::tally_reports(context, ballots, waiting_since)
    }

    /// Finds the dispute, and records a senior opponent, so that a restart during its silence does not end the dispute.
    pub(super) fn update_dispute(&mut self, context: &StepContext) {
        let dispute = self.find_dispute(context);
        let opponent = dispute
            .and_then(|dispute| Some((self.find_senior_opponent(context)?, dispute.get_last_op())));
        let results = &mut self.results;
        results.record.opponent = results.record.opponent.or(opponent).filter(|&(replica, op)| {
            (results.is_replaying || dispute.is_some())
                && op > results.lineage.certified_op
                && !results.is_superseded()
                && context.consensus.get_membership().contains(replica)
        });
        let stored_op = self.find_unheard_opposition(context);
        self.results.dispute = dispute
            .or(stored_op.map(|op| self.results.describe_divergence(DigestKind::Replies, op)));
    }

    /// Returns the serving peer that has run longer than this replica, and the longest of those with another result.
    fn find_senior_opponent(&self, context: &StepContext) -> Option<ReplicaId> {
        let lineage = &self.results.lineage;
        let has_other_result = |peer: &Reporter| {
            lineage.marks.find_differing_op(peer.replica).is_some()
                || lineage.checkpoint.is_some_and(|(checkpoint, digest)| {
                    peer.find_checkpoint_digest(checkpoint.head.op)
                        .is_some_and(|other| other != digest)
                })
        };
        (self.list_reporters(context).into_iter())
            .filter(|peer| {
                context.config.holds_results() && !peer.is_superseded && !peer.report.is_replaying
            })
            .filter(|peer| peer.report.restored_op < lineage.restored_op && has_other_result(peer))
            .min_by_key(|peer| peer.report.restored_op)
            .map(|peer| peer.replica)
    }

    /// Returns the op of a dispute of an earlier boot, until this boot has a report of the opponent.
    fn find_unheard_opposition(&self, context: &StepContext) -> Option<OpNumber> {
        let (replica, op) = self.results.record.opponent?;
        context.peers.find_last_heartbeat(replica).is_none().then_some(op)
    }

    /// Returns the difference from a peer against which the result of this replica has no support.
    fn find_dispute(&self, context: &StepContext) -> Option<Divergence> {
        let (results, lineage) = (&self.results, &self.results.lineage);
        let checkpoint = results.find_uncertified_checkpoint();
        let has_other_replies = context
            .iter_reporting_peers()
            .any(|(id, _)| lineage.marks.find_differing_op(id).is_some());
        if results.is_refuted()
            || results.is_superseded()
            || !has_other_replies && checkpoint.is_none()
        {
            return None;
        }
        let reporters = self.list_reporters(context);
        // The replay of a peer may run another binary, and has answered no client.
        let mut opponents = (reporters.iter()).filter(|peer| {
            let has_own_logic =
                context.config.holds_results() && peer.report.executable == results.executable;
            !peer.is_superseded
                && (results.is_replaying
                    || !peer.report.is_replaying
                    || has_own_logic && peer.report.is_disputed)
        });
        let in_replies = (opponents.clone())
            .filter(|peer| !peer.report.is_replaying)
            .filter_map(|peer| {
                lineage.marks.find_own(lineage.marks.find_differing_op(peer.replica)?)
            })
            .filter(|&(mark, _)| self.tally_replies(context, &reporters, mark, None).is_none())
            .map(|(mark, _)| results.describe_divergence(DigestKind::Replies, mark.op))
            .min_by_key(|divergence| divergence.get_last_op());
        in_replies.or_else(|| {
            let (op, digest) =
                checkpoint.map(|(checkpoint, digest)| (checkpoint.head.op, digest))?;
            (opponents
                .any(|peer| peer.find_checkpoint_digest(op).is_some_and(|other| other != digest))
                && Self::tally_checkpoint(context, &reporters, (op, digest), None).is_none())
            .then(|| results.describe_divergence(DigestKind::Checkpoint, op))
        })
    }

    /// Returns the body of the entry that this primary appends at `entry_op`, if one is due. `checkpoint_op` is that of
    /// the last `Checkpoint` entry of its view, or zero.
    pub(in crate::replica) fn poll_digest_entry(
        &self,
        context: &StepContext,
        actions: &mut Actions,
        schedule: &mut DigestSchedule,
        checkpoint_op: OpNumber,
        entry_op: OpNumber,
    ) -> Option<ResultDigest> {
        let view_start_op = context.consensus.find_primary()?.start.view_start_op;
        // The entries of earlier views may have a digest of the same result.
        if !context.config.checks_replay
            || self.apply_feed.get_sent_op() < view_start_op
            || self.find_unheard_opposition(context).is_some()
        {
            return None;
        }
        let serving_peers = context.peers.iter_linked().filter(|(_, heartbeat)| {
            !heartbeat.results.is_replaying && self.results.is_valid_peer(heartbeat)
        });
        let is_serving = !self.results.is_replaying && !self.results.is_refuted();
        let executables = (serving_peers.map(|(_, heartbeat)| heartbeat.results.executable))
            .chain(is_serving.then_some(self.results.executable))
            .filter(|_| context.config.holds_results())
            .fold(ExecutableSet::default(), ExecutableSet::merge_with);

        let checkpoint_op = checkpoint_op.max(self.apply_feed.get_last_checkpoint_op());
        let (kind, op, value, support) = if schedule.checkpoint_op < checkpoint_op
            && let Some((value, support)) =
                self.find_checkpoint_value(context, schedule, checkpoint_op)
        {
            schedule.checkpoint_op = checkpoint_op;
            (DigestKind::Checkpoint, checkpoint_op, value, support)
        } else {
            let (ReplyMark { op, checksum: value }, support) =
                self.find_reply_mark(context, schedule, executables)?;
            schedule.replies = LoggedResult { op, value, executables };
            schedule.entry_op = entry_op;
            if !context.config.holds_results() {
                schedule.next_due_at = context.get_now() + UNAWAITED_DIGEST_INTERVAL;
            }
            (DigestKind::Replies, op, value, support)
        };
        if support == Support::AllAble {
            actions.trace_event(TraceEvent::CertifiedWithoutQuorum);
        }
        Some(ResultDigest { kind, op_distance: entry_op.count_since(op), value, executables })
    }

    fn find_checkpoint_value(
        &self,
        context: &StepContext,
        schedule: &mut DigestSchedule,
        op: OpNumber,
    ) -> Option<(u64, Support)> {
        let results = &self.results;
        let mut heartbeats = context.peers.iter_linked().map(|(_, heartbeat)| heartbeat);
        let is_reported = results.lineage.checkpoint.is_some_and(|(own, _)| own.head.op == op)
            || heartbeats
                .any(|peer| [peer.results.written_op, peer.checkpoint.head.op].contains(&op));
        if !is_reported
            || results.is_checkpoint_logged(op)
            || op <= results.lineage.certified_op.max(results.latest_kept_op)
        {
            return None;
        }
        schedule.reported_checkpoint.take_if(|(reported_op, _)| *reported_op != op);
        let (_, reported_at) = *schedule.reported_checkpoint.get_or_insert((op, context.get_now()));
        let reporters = self.list_reporters(context);
        reporters.iter().filter_map(|reporter| reporter.find_checkpoint_digest(op)).find_map(
            |value| {
                Some((
                    value,
                    Self::tally_checkpoint(context, &reporters, (op, value), Some(reported_at))?,
                ))
            },
        )
    }

    /// Returns the latest certified mark, unless the log has it with all `executables`.
    fn find_reply_mark(
        &self,
        context: &StepContext,
        schedule: &mut DigestSchedule,
        executables: ExecutableSet,
    ) -> Option<(ReplyMark, Support)> {
        let lineage = &self.results.lineage;
        let logged = match schedule.replies.op >= lineage.logged_replies.op {
            true => schedule.replies,
            false => lineage.logged_replies,
        };
        let is_named = logged.executables.contains_all(executables);
        // A peer's last report may precede a reset, which only an executor that has reached this view knows of.
        let view_start_op = context.consensus.find_primary()?.start.view_start_op;
        let settled_op = (lineage.certified_op.max(self.results.latest_kept_op))
            .max(lineage.reset_op.max(lineage.restored_op));
        let last_op = self.apply_feed.get_last_request_op();
        if schedule.entry_op > context.consensus.get_commit()
            || context.get_now() < schedule.next_due_at
            || self.apply_feed.get_applied_op() < view_start_op
            || last_op <= settled_op
            || last_op <= logged.op && is_named
        {
            return None;
        }
        let reporters = self.list_reporters(context);
        let mut marks: Vec<_> = (reporters.iter())
            .flat_map(|reporter| lineage.marks.iter_peer_marks(reporter.replica))
            .chain([lineage.marks.get_latest()])
            .filter(|mark| (settled_op + 1..=last_op).contains(&mark.op))
            .filter(|mark| {
                mark.op > logged.op
                    || (mark.op, mark.checksum) == (logged.op, logged.value) && !is_named
            })
            .collect();
        marks.sort_unstable_by_key(|mark| (mark.op, mark.checksum));
        marks.dedup();
        let is_behind = marks.last().is_some_and(|mark| mark.op > lineage.marks.get_latest().op);
        schedule.behind_since =
            is_behind.then(|| schedule.behind_since.unwrap_or(context.get_now()));
        marks.into_iter().rev().find_map(|mark| {
            let applied_at = lineage.marks.find_own(mark.op).map(|(_, time)| time);
            let waiting_since = applied_at.or(schedule.behind_since);
            Some((mark, self.tally_replies(context, &reporters, mark, waiting_since)?))
        })
    }
}
