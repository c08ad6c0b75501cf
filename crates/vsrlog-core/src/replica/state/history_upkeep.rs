//! Drives the [`HistoryWorker`](vsrlog_checkpoint::history_store::HistoryWorker)s.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use vsrlog_checkpoint::checkpoint::ChunkId;
use vsrlog_checkpoint::history_store::{
    ChunkIdExt, CopyCheck, HistoryCommand, HistoryEvent, HistoryRoot, HistoryWorkerId,
};
use vsrlog_checkpoint::history_store::{
    HistoryStatus, HistorySummary, Lineage, SegmentSources, StepOutcome,
};
use vsrlog_format::message::Role;
use vsrlog_format::operator::ChangeRefusal;
use vsrlog_format::types::{Instant, OpNumber, ReplicaId, ReplicaSet};

use crate::replica::action::{Action, Actions, FatalError, TraceEvent};
use crate::replica::context::StepContext;
use crate::replica::state::StateManager;
use crate::replica::state::chunks::ChunkFetcher;
use crate::replica::state::removal_check::RemovalCheck;

/// The pause of a worker without work, and after an error, in suspicion timeouts.
const IDLE_TIMEOUTS: u32 = 2;
const ERROR_TIMEOUTS: u32 = 16;
/// A worker uses this part of the transfer window, so that a read for a request waits behind little.
const WORKER_WINDOW_DIVISOR: usize = 4;
/// The most chunks and block ranges that are fetched for readers at a time.
const MAX_DEMANDED_COUNT: usize = 256;
/// Beyond this number, the lowest confirmed loss is forgotten until the next failed fetch of its segment.
const MAX_CONFIRMED_LOSS_COUNT: usize = 1024;

#[derive(Clone, Debug, Default)]
struct WorkerState {
    /// The root of the running step.
    running_root: Option<Arc<HistoryRoot>>,
    running_check: Option<CopyCheck>,
    next_step_at: Instant,
    next_scrub_at: Instant,
    fetcher: ChunkFetcher,
    has_fetch_failed: bool,
    lost_number: Option<u64>,
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct HistoryUpkeep {
    /// That of the checkpoint that the executor has last adopted.
    root: Arc<HistoryRoot>,
    is_restoring: bool,
    /// The applied op and the checkpoint's op while a state transfer waits for them, and since when they are unchanged.
    pub(super) last_progress: Option<([OpNumber; 2], Instant)>,
    /// See [`StateManager::must_verify_sources`].
    pub(super) must_verify_sources: bool,
    /// Whether `status` describes a checkpoint from before the last restore.
    is_outdated: bool,
    workers: [WorkerState; HistoryWorkerId::ALL.len()],
    /// What readers wait for. They give up, and what they ask for may have been freed everywhere.
    demanded: ChunkFetcher,
    confirmed_losses: BTreeSet<u64>,
    pub(in crate::replica) summary: HistorySummary,
    status: HistoryStatus,
    /// The error of the last request to the archive.
    archive_error: Option<String>,
    /// The error of a task that keeps failing, such as an upload. The success of other requests does not end it.
    archive_task_error: Option<String>,
    removal_check: Option<RemovalCheck>,
}

impl HistoryUpkeep {
    pub(super) fn iter_fetchers(&mut self) -> impl Iterator<Item = &mut ChunkFetcher> {
        self.workers.iter_mut().map(|worker| &mut worker.fetcher).chain([&mut self.demanded])
    }

    pub(super) fn has_segments(&self) -> bool {
        self.root.count_segments() > 0
    }

    pub(super) fn begin_restore(&mut self) {
        (self.is_restoring, self.is_outdated) = (true, true);
    }

    pub(super) fn adopt_root(&mut self, root: Arc<HistoryRoot>) {
        self.is_restoring = false;
        self.is_outdated &= root.count_segments() > 0;
        self.root = root;
        self.workers[HistoryWorkerId::Local.to_index()].next_step_at = Instant(0);
    }

    /// Returns the segments of this replica's history that `member` may have or can compute. Without a report, it is
    /// taken to have evicted as much as this replica, because the archive can be too large to read.
    fn find_possible_segments(&self, context: &StepContext, member: ReplicaId) -> Range<u64> {
        let heartbeat = context.peers.iter_last_heartbeats().find(|&(id, _)| id == member);
        let summary = heartbeat.map(|(_, heartbeat)| HistorySummary::from(heartbeat.history));
        let summary =
            summary.filter(|summary| summary.lineage.segment_count > 0).unwrap_or(self.summary);
        // A member that stopped long ago has none of the segments that were archived since.
        let end = match summary.lineage.segment_count {
            count if count < self.summary.evicted_end => count,
            _ => self.root.count_segments(),
        };
        summary.get_dropped_end()..end
    }

    /// Returns a segment of which the failed `fetcher` has shown a block range to be lost: every other member has
    /// refused it, or R voters that count as its sources have.
    ///
    /// Otherwise an unreachable member may have the last copy, and replacing disks must wait for it.
    pub(super) fn find_lost_segment(
        &self,
        context: &StepContext,
        fetcher: &ChunkFetcher,
    ) -> Option<u64> {
        let own_history = [(context.id, self.summary)];
        let iter_histories = || context.iter_peer_histories().chain(own_history);
        let is_alone = context.consensus.get_membership().get_members().len() == 1;
        let unrequested = fetcher.iter_missing().filter(|_| is_alone);
        let unrequested =
            unrequested.filter_map(|id| Some((id.find_segment_number()?, ReplicaSet::default())));
        fetcher.iter_refusals().chain(unrequested).find_map(|(number, mut refusers)| {
            refusers.insert(context.id);
            let ends = iter_histories().filter(|&(replica, _)| refusers.contains(replica));
            let ends = ends.map(|(replica, summary)| (replica, summary.complete_end));
            let is_lost = context
                .consensus
                .get_membership()
                .iter_replicas()
                .all(|replica| refusers.contains(replica))
                || context.consensus.get_membership().find_replicated_value(ends) > number;
            (is_lost && iter_histories().all(|(_, summary)| summary.deleted_end <= number))
                .then_some(number)
        })
    }

    /// Records for each segment that the failed `fetcher` lacks whether its loss is certain enough to tell a client.
    ///
    /// That needs the refusal of every member, and none may have read errors. A member refuses an evicted segment without
    /// reading the archive, so it must also have found an object damaged. Otherwise this replica may have misread it.
    fn update_confirmed_losses(&mut self, context: &StepContext, fetcher: &ChunkFetcher) {
        let is_absent_everywhere = |id: ChunkId, number: u64| {
            let lacks_block = |member| {
                let mut histories = context.iter_peer_histories();
                histories.find(|&(replica, _)| replica == member).is_some_and(|(_, summary)| {
                    fetcher.has_refused(id, member)
                        && !summary.has_read_errors
                        && (number >= summary.evicted_end || number < summary.damaged_object_end)
                })
            };
            let members = context.consensus.get_membership().iter_replicas();
            !self.summary.has_read_errors
                && members.filter(|&member| member != context.id).all(lacks_block)
        };
        let missing = fetcher.iter_missing().filter_map(|id| Some((id, id.find_segment_number()?)));
        let (confirmed, unconfirmed): (Vec<_>, Vec<_>) =
            missing.partition(|&(id, number)| is_absent_everywhere(id, number));
        for (_, number) in unconfirmed {
            self.confirmed_losses.remove(&number);
        }
        for (_, number) in confirmed {
            if self.confirmed_losses.len() == MAX_CONFIRMED_LOSS_COUNT {
                self.confirmed_losses.pop_first();
            }
            self.confirmed_losses.insert(number);
        }
    }
}

impl StateManager {
    /// See [`Replica::handle_history_event`](crate::Replica::handle_history_event).
    pub(in crate::replica) fn handle_history_event(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        event: HistoryEvent,
    ) {
        let (now, timeout) = (context.get_now(), context.peers.get_timeout());
        let history = &mut self.history;
        let worker = &mut history.workers[event.worker_id.to_index()];
        let root = worker.running_root.take().expect("each step has one event");
        let is_current = Arc::ptr_eq(&root, &history.root);
        let mut has_archive_work =
            event.worker_id != HistoryWorkerId::Local && event.outcome == StepOutcome::Progressed;
        if let Some(report) = event.report {
            has_archive_work |= report.0.lineage != history.summary.lineage;
            let had_losses = history.status.lost_segment_count > 0;
            (history.summary, history.status) = report;
            if history.status.lost_segment_count == 0 && had_losses {
                history.confirmed_losses.clear();
            }
            history.is_outdated &= !is_current || history.is_restoring;
        }
        if event.worker_id == HistoryWorkerId::Archive {
            if let StepOutcome::ArchiveFailed(error) = &event.outcome {
                history.archive_task_error = Some(error.message.clone());
            }
            history.archive_task_error.take_if(|_| !event.has_failing_task);
        }
        if event.has_reached_archive {
            history.archive_error = None;
        }
        match event.outcome {
            StepOutcome::Idle | StepOutcome::ArchiveFailed(_)
                if matches!(event.worker_id, HistoryWorkerId::Lookahead(_)) =>
            {
                worker.next_step_at = Instant(u64::MAX);
            }
            StepOutcome::Idle if is_current => worker.next_step_at = now + timeout * IDLE_TIMEOUTS,
            StepOutcome::Idle | StepOutcome::Progressed => {}
            StepOutcome::Scrubbed(bytes) => {
                let rate = context.config.scrub_bytes_per_s as u64;
                let pause_ms =
                    bytes.map_or(context.config.scrub_interval_ms, |bytes| bytes * 1000 / rate);
                worker.next_scrub_at = now + Duration::from_millis(pause_ms);
            }
            StepOutcome::Checked { copy, size_bytes } => {
                let check = worker.running_check.expect("the step had a copy_check");
                if let Some(removal_check) = &mut history.removal_check {
                    removal_check.record_intact(check, copy, size_bytes);
                }
            }
            StepOutcome::Missing(ids) => {
                ids.into_iter().for_each(|id| _ = worker.fetcher.add_chunk(id, now));
            }
            StepOutcome::DiskFull => worker.next_step_at = now + timeout * ERROR_TIMEOUTS,
            StepOutcome::ArchiveFailed(error) => {
                worker.next_step_at = now + timeout * ERROR_TIMEOUTS;
                history.archive_error = Some(error.message);
                actions.trace_event(TraceEvent::ArchiveFailed);
            }
            StepOutcome::Fatal(message) => {
                actions.push_back(Action::Stop(FatalError::Checkpoint(message)))
            }
        }
        if has_archive_work && self.history.archive_error.is_none() {
            let workers = &mut self.history.workers[HistoryWorkerId::Archive.to_index()..];
            workers.iter_mut().for_each(|worker| worker.next_step_at = Instant(0));
        }
    }

    /// Fetches a chunk or a block range for a reader, which polls the store for it.
    pub(in crate::replica) fn demand_chunk(&mut self, context: &StepContext, id: ChunkId) {
        if self.history.demanded.count_missing() < MAX_DEMANDED_COUNT {
            self.history.demanded.add_chunk(id, context.clock.get_running_time());
        }
    }

    pub(in crate::replica) fn advance_history(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        is_log_behind: bool,
    ) {
        if self.history.demanded.count_missing() > 0 {
            let mut fetcher = std::mem::take(&mut self.history.demanded);
            if advance_fetcher(context, actions, &mut fetcher, context.config.transfer_window_bytes)
            {
                self.history.demanded = fetcher;
            } else {
                self.history.update_confirmed_losses(context, &fetcher);
            }
        }
        if self.history.has_segments() {
            let has_archive = self.history.status.archived_bytes.is_some();
            let worker_ids =
                if has_archive { &HistoryWorkerId::ALL[..] } else { &[HistoryWorkerId::Local] };
            worker_ids.iter().for_each(|&worker_id| {
                self.advance_history_worker(context, actions, worker_id, is_log_behind)
            });
        } else if self.find_copy_check(context).is_some() {
            self.advance_history_worker(context, actions, HistoryWorkerId::Local, is_log_behind);
        }
    }

    /// Returns the next read for a requested removal, and its worker.
    fn find_copy_check(&self, context: &StepContext) -> Option<(HistoryWorkerId, CopyCheck)> {
        let check = self.history.removal_check.as_ref();
        let check = check.filter(|check| {
            !check.has_expired(context.get_now()) && !self.is_history_unknown(context)
        })?;
        check.find_next_read(
            context.consensus.get_log().get_checkpoint().find_manifest(),
            &self.history.summary,
        )
    }

    /// Begins or continues the [`RemovalCheck`] for `members`, and fails until it has ended.
    pub(super) fn verify_remaining_copies(
        &mut self,
        context: &StepContext,
        members: ReplicaSet,
    ) -> Result<(), ChangeRefusal> {
        let (now, missing_bytes) = (context.get_now(), self.history.status.missing_bytes);
        self.history.removal_check.take_if(|check| check.has_expired(now));
        if self.is_history_unknown(context) {
            return Err(ChangeRefusal::CopiesNotVerified { verified_bytes: 0, missing_bytes });
        }
        let running =
            self.history.removal_check.as_ref().map(|check| (check.members, check.verified_bytes));
        let (checked, verified_bytes) = running.unwrap_or_default();
        if !members.iter().all(|member| checked.contains(member)) {
            // Concurrent removals share one check, and their clients must still see `verified_bytes` increase.
            let checked = checked
                .iter()
                .filter(|&member| context.consensus.get_membership().contains(member));
            let members = ReplicaSet::from_iter(checked.chain(members.iter()));
            let numbers =
                members.iter().map(|member| self.history.find_possible_segments(context, member));
            let numbers =
                numbers.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default();
            let check = self.history.removal_check.insert(RemovalCheck::new(members, numbers, now));
            check.verified_bytes = verified_bytes;
            self.history.workers[HistoryWorkerId::Local.to_index()].next_step_at = Instant(0);
        }
        let HistoryUpkeep { removal_check, summary, .. } = &mut self.history;
        let check = removal_check.as_mut().expect("members is not empty");
        check.requested_at = now;
        match check
            .find_next_read(context.consensus.get_log().get_checkpoint().find_manifest(), summary)
        {
            Some(_) => Err(ChangeRefusal::CopiesNotVerified {
                verified_bytes: check.verified_bytes,
                missing_bytes,
            }),
            None => Ok(()),
        }
    }

    fn advance_history_worker(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        name: HistoryWorkerId,
        is_log_behind: bool,
    ) {
        let (now, index) = (context.get_now(), name.to_index());
        if self.history.workers[index].fetcher.count_missing() > 0 {
            let mut fetcher = std::mem::take(&mut self.history.workers[index].fetcher);
            // The replica is of no use until its log is current, and peers keep the log only for a limited time.
            let window_bytes = match is_log_behind {
                true => 1,
                false => context.config.transfer_window_bytes.div_ceil(WORKER_WINDOW_DIVISOR),
            };
            if is_log_behind && fetcher.poll_pause(now, context.peers.get_timeout())
                || advance_fetcher(context, actions, &mut fetcher, window_bytes)
            {
                return self.history.workers[index].fetcher = fetcher;
            }
            self.history.update_confirmed_losses(context, &fetcher);
            self.history.workers[index].has_fetch_failed = true;
            self.history.workers[index].lost_number =
                self.history.find_lost_segment(context, &fetcher);
        }
        let WorkerState {
            running_root: None, next_step_at, next_scrub_at, has_fetch_failed, ..
        } = self.history.workers[index]
        else {
            return;
        };
        if now < next_step_at {
            return;
        }
        let lost_number = self.history.workers[index].lost_number.take();
        let root = Arc::clone(&self.history.root);
        // Among equal reports, the primary's is the one that is known to describe the current archive.
        let hint = (context.iter_peer_histories())
            .filter(|(_, summary)| summary.archived_end <= root.count_segments())
            .max_by_key(|(id, summary)| {
                (summary.archived_end, *id == context.consensus.get_primary())
            });
        let own_history = [(context.id, self.history.summary)];
        let deleted_ends = (context.iter_peer_histories().chain(own_history))
            .map(|(id, summary)| (id, summary.get_computed_deleted_end()));
        let command = HistoryCommand {
            worker_id: name,
            budget_bytes: context.config.get_kept_history_bytes(),
            is_primary: context.consensus.get_role() == Role::Primary,
            archive_hint: hint.map(|(_, summary)| summary).unwrap_or_default(),
            is_archive_ahead: context
                .iter_peer_histories()
                .any(|(_, summary)| summary.archived_end > root.count_segments()),
            peer_damaged_object_end: (context.iter_peer_histories())
                .map(|(_, summary)| summary.damaged_object_end)
                .fold(0, u64::max),
            deleted_end: context.consensus.get_membership().find_kept_value(deleted_ends),
            unapplied_deleted_end: self.get_unapplied_deleted_end(context),
            first_peer_number: (context.iter_peer_histories())
                .filter(|(_, summary)| summary.complete_end > summary.get_dropped_end())
                .map(|(_, summary)| summary.get_dropped_end())
                .min(),
            peer_unverified_end: (context.iter_peer_histories())
                .filter(|(_, summary)| summary.evicted_end > summary.archived_end)
                .filter(|(_, summary)| {
                    !summary.lineage.conflicts_with(self.history.summary.lineage)
                })
                .map(|(_, summary)| summary.evicted_end)
                .fold(0, u64::max),
            has_archive_error: self.history.archive_error.is_some(),
            is_disk_full: self.disk_space.is_full(),
            may_scrub: now >= next_scrub_at,
            copy_check: self
                .find_copy_check(context)
                .and_then(|(worker_id, check)| (worker_id == name).then_some(check)),
            has_fetch_failed,
            lost_number,
            confirmed_losses: self.history.confirmed_losses.clone(),
            root: Arc::clone(&root),
        };
        let worker = &mut self.history.workers[index];
        (worker.running_root, worker.has_fetch_failed) = (Some(root), false);
        worker.running_check = command.copy_check;
        actions.push_back(Action::History(command));
    }

    pub(super) fn list_segment_sources(
        &self,
        context: &StepContext,
        lineages: &BTreeMap<ReplicaId, Lineage>,
    ) -> SegmentSources {
        let summaries = context.iter_peer_histories().map(|(replica, summary)| {
            let lineage = lineages.get(&replica).copied().unwrap_or(summary.lineage);
            let complete_end = if self.must_verify_sources() { 0 } else { summary.complete_end };
            (replica, HistorySummary { lineage, complete_end, ..summary })
        });
        SegmentSources {
            membership: context.consensus.get_membership().clone(),
            summaries: summaries.collect(),
            lost_number: self.state_transfer.lost_number,
            may_use_reserve: context.may_use_reserve(),
        }
    }

    /// Returns whether the last report of the local worker may describe another state than the saved one.
    pub(super) fn is_history_unknown(&self, context: &StepContext) -> bool {
        self.history.is_outdated
            || self.checkpoints.is_installing()
            || self.state_transfer.is_active()
            || !context.consensus.get_log().is_complete()
    }

    /// Returns whether this replica may lack a segment that it has not left to the archive.
    pub(in crate::replica) fn lacks_history(&self, context: &StepContext) -> bool {
        let HistoryStatus { missing_bytes, damaged_segment_count, lost_segment_count, .. } =
            self.history.status;
        self.is_history_unknown(context)
            || missing_bytes > 0
            || damaged_segment_count > 0
            || lost_segment_count > 0
    }

    pub(in crate::replica) fn get_history_status(
        &self,
        context: &StepContext,
    ) -> Option<HistoryStatus> {
        let source_replicas =
            self.history.has_segments().then(|| self.find_history_sources(context, None))?;
        let mut status = self.history.status.clone();
        status.copy_count = self.count_lossless_copies(context, source_replicas);
        status.voter_copy_count =
            context.consensus.get_membership().count_voters(source_replicas.iter());
        status.archive_error = (self.history.archive_error.as_ref())
            .or(self.history.archive_task_error.as_ref())
            .cloned();
        Some(status)
    }
}

/// Returns false if `fetcher` has failed.
fn advance_fetcher(
    context: &StepContext,
    actions: &mut Actions,
    fetcher: &mut ChunkFetcher,
    window_bytes: usize,
) -> bool {
    let (now, timeout) = (context.get_now(), context.peers.get_timeout());
    let is_alone = context.peers.get_linked().count_replicas() == 0;
    if fetcher.has_failed(now, timeout) || is_alone && fetcher.get_idle_time(now) > timeout {
        actions.trace_event(TraceEvent::AbandonedHistoryFetch);
        return false;
    }
    fetcher.request_chunks(
        context,
        actions,
        context.consensus.get_log().get_checkpoint().head.op,
        window_bytes,
    );
    true
}

impl StepContext<'_> {
    fn iter_peer_histories(&self) -> impl Iterator<Item = (ReplicaId, HistorySummary)> {
        self.peers.iter_linked().map(|(replica, heartbeat)| (replica, heartbeat.history.into()))
    }

    /// Updates `lineages` with those of the peers whose checkpoints are not beyond the pinned one at `op`.
    /// That checkpoint's history can confirm them, and none that these peers report later.
    pub(super) fn record_lineages(
        &self,
        op: OpNumber,
        lineages: &mut BTreeMap<ReplicaId, Lineage>,
    ) {
        let peers =
            self.peers.iter_linked().filter(|(_, heartbeat)| heartbeat.checkpoint.head.op <= op);
        lineages.extend(
            peers.map(|(id, heartbeat)| (id, HistorySummary::from(heartbeat.history).lineage)),
        );
    }
}
