//! This replica's reply checksums since the last verified one, and how those of its peers compare with them.
//!
//! A checksum chains all earlier replies, so an equal one at some op implies equal ones before it.

use std::collections::VecDeque;

use vsrlog_format::message::ReplyMark;
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::types::{BootId, Instant, OpNumber, ReplicaId};

use super::tally::Comparison;

#[derive(Clone, Copy, Debug, Default)]
struct PeerMarks {
    /// The process and the restore whose state has produced the marks.
    origin: (BootId, OpNumber),
    latest: ReplyMark,
    /// The first mark that the own executor has not reached.
    unreached: Option<ReplyMark>,
    matched_op: OpNumber,
    /// The first op after `matched_op` at which the checksums differed.
    differing_op: Option<OpNumber>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Marks {
    /// In ascending order, each with the time of its arrival.
    own: VecDeque<(ReplyMark, Instant)>,
    peers: [PeerMarks; MAX_REPLICA_COUNT],
}

impl Marks {
    pub(super) fn get_latest(&self) -> ReplyMark {
        self.own.back().map(|&(mark, _)| mark).unwrap_or_default()
    }

    pub(super) fn find_own(&self, op: OpNumber) -> Option<(ReplyMark, Instant)> {
        let index = self.own.binary_search_by_key(&op, |(mark, _)| mark.op).ok()?;
        Some(self.own[index])
    }

    pub(super) fn extend_own(&mut self, marks: &[ReplyMark], now: Instant) {
        self.own.extend(marks.iter().map(|&mark| (mark, now)));
        for index in 0..MAX_REPLICA_COUNT {
            if let Some(mark) = self.peers[index].unreached.take() {
                self.compare_mark(index, mark);
                self.compare_mark(index, self.peers[index].latest);
            }
        }
    }

    /// Drops the marks before the last one up to `op`.
    pub(super) fn release_before(&mut self, op: OpNumber) {
        while self.own.get(1).is_some_and(|(mark, _)| mark.op <= op) {
            self.own.pop_front();
        }
    }

    /// Forgets the comparisons with `peer` if its state has another `origin` now.
    pub(super) fn set_peer_origin(&mut self, peer: ReplicaId, origin: (BootId, OpNumber)) {
        let marks = &mut self.peers[peer.to_index()];
        if marks.origin != origin {
            *marks = PeerMarks { origin, ..PeerMarks::default() };
        }
    }

    pub(super) fn record_peer_mark(&mut self, peer: ReplicaId, mark: ReplyMark) {
        if mark.op >= self.peers[peer.to_index()].latest.op {
            self.peers[peer.to_index()].latest = mark;
            self.compare_mark(peer.to_index(), mark);
        }
    }

    fn compare_mark(&mut self, index: usize, mark: ReplyMark) {
        let (own, latest_op) = (self.find_own(mark.op), self.get_latest().op);
        let peer = &mut self.peers[index];
        match own {
            _ if mark.op > latest_op => _ = peer.unreached.get_or_insert(mark),
            Some((own, _)) if own == mark => {
                peer.matched_op = peer.matched_op.max(mark.op);
                peer.differing_op.take_if(|op| *op <= mark.op);
            }
            Some(_) => _ = peer.differing_op.get_or_insert(mark.op),
            None => {}
        }
    }

    pub(super) fn find_differing_op(&self, peer: ReplicaId) -> Option<OpNumber> {
        self.peers[peer.to_index()].differing_op
    }

    /// Iterates over the marks that `peer` is known to have computed last, and last in common with this replica.
    pub(super) fn iter_peer_marks(&self, peer: ReplicaId) -> impl Iterator<Item = ReplyMark> {
        let PeerMarks { latest, matched_op, .. } = self.peers[peer.to_index()];
        self.find_own(matched_op).map(|(mark, _)| mark).into_iter().chain([latest])
    }

    /// Compares `mark` with this replica's checksum at its op.
    pub(super) fn compare_own(&self, mark: ReplyMark) -> Comparison {
        match self.find_own(mark.op) {
            Some((own, _)) if own == mark => Comparison::Equal,
            Some(_) => Comparison::Different,
            None => Comparison::Pending,
        }
    }

    /// Compares `mark` with the checksum of `peer` at its op.
    pub(super) fn compare_peer(&self, peer: ReplicaId, mark: ReplyMark) -> Comparison {
        let PeerMarks { latest, matched_op, differing_op, .. } = self.peers[peer.to_index()];
        if latest.op == mark.op {
            return if latest == mark { Comparison::Equal } else { Comparison::Different };
        }
        match self.compare_own(mark) {
            own if matched_op >= mark.op => own,
            Comparison::Equal if differing_op.is_some() => Comparison::Different,
            _ => Comparison::Pending,
        }
    }
}
