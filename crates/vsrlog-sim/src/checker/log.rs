//! Agreement and durability.
//!
//! The checker keeps every entry that any primary has created. They form a tree with one branch
//! per view. It decides by itself which entries are committed, from the disks and from the
//! acknowledgements as they are *sent*: an entry is committed as soon as a primary could learn
//! that, even if none ever does. Replicas may apply only those entries, and every later view must
//! contain them.

use std::collections::BTreeMap;

use vsrlog_format::entry::{Entry, EntryHeader, EntryKind, LogHead};
use vsrlog_format::quorum::{MAX_REPLICA_COUNT, Membership};
use vsrlog_format::types::{
    Epoch, OpNumber, ReplicaId, ReplicaSet, RequestNumber, SessionId, View,
};

use super::epochs::{EpochChecker, Quorums};
use crate::network::Node;

struct EntryRecord {
    header: EntryHeader,
    /// The replicas whose disks have held the entry.
    synced_on: ReplicaSet,
    /// The body of a `Reconfigure` entry.
    membership: Option<Membership>,
}

/// The entries that one view has created.
struct Branch {
    /// The view of the entry that precedes the `ViewStart` entry.
    parent_view: View,
    entries: Vec<EntryRecord>,
    acknowledged_ops: [OpNumber; MAX_REPLICA_COUNT],
    /// The highest op that a replication quorum has acknowledged in this view, or zero.
    commit: OpNumber,
    /// The op of the `ViewStart` entry, or of the last `EpochStart` entry.
    epoch_start_op: OpNumber,
}

impl Branch {
    fn get_epoch(&self) -> Epoch {
        self.entries.last().expect("a branch is not empty").header.epoch
    }

    fn get_start_op(&self) -> OpNumber {
        self.entries[0].header.op
    }
}

pub(crate) struct LogChecker {
    pub(crate) epochs: EpochChecker,
    branches: BTreeMap<View, Branch>,
    /// The committed log. Op 1 is at index 0.
    committed: Vec<EntryHeader>,
    last_request_numbers: BTreeMap<SessionId, RequestNumber>,
    /// The highest op that a far standby has committed. No failover may lose it.
    pub(super) far_commit: OpNumber,
    /// The committed entries that the last failover has lost.
    pub(crate) lost_entries: Vec<EntryHeader>,
}

impl LogChecker {
    pub(crate) fn new(membership: &Membership) -> Self {
        let (branches, committed, last_request_numbers) = Default::default();
        let (far_commit, lost_entries) = Default::default();
        Self {
            epochs: EpochChecker::new(membership),
            branches,
            committed,
            last_request_numbers,
            far_commit,
            lost_entries,
        }
    }

    pub(crate) fn get_committed_log(&self) -> &[EntryHeader] {
        &self.committed
    }

    pub(crate) fn get_commit(&self) -> OpNumber {
        OpNumber(self.committed.len() as u64)
    }

    pub(crate) fn count_started_views(&self) -> usize {
        self.branches.len()
    }

    /// Returns the entry at `op` in the log whose last entries belong to `view`.
    pub(crate) fn find_header(&self, view: View, op: OpNumber) -> Option<&EntryHeader> {
        self.find_record(view, op).map(|record| &record.header)
    }

    fn find_record(&self, mut view: View, op: OpNumber) -> Option<&EntryRecord> {
        loop {
            let branch = self.branches.get(&view)?;
            if op >= branch.get_start_op() {
                return branch.entries.get(op.count_since(branch.get_start_op()) as usize);
            }
            view = branch.parent_view;
        }
    }

    /// Returns whether the log that ends at `head` contains the entry at `op` of the log of `view`.
    pub(crate) fn contains_entry(&self, head: &LogHead, view: View, op: OpNumber) -> bool {
        let find_checksum = |view| self.find_header(view, op).map(|header| header.checksum);
        op == OpNumber(0) || (op <= head.op && find_checksum(head.view) == find_checksum(view))
    }

    /// Returns whether the log that ends at `head` contains the committed log up to `op`.
    pub(crate) fn contains_committed(&self, head: &LogHead, op: OpNumber) -> bool {
        op == OpNumber(0)
            || (self.committed.get(op.0 as usize - 1))
                .is_some_and(|header| self.contains_entry(head, header.view, op))
    }

    /// Observes an entry that a replica writes or sends. Returns whether it is new.
    pub(crate) fn observe_entry(&mut self, entry: &Entry) -> bool {
        let header = *entry.get_header();
        let (view, op) = (header.view, header.op);
        let membership = (header.kind == EntryKind::Reconfigure)
            .then(|| Membership::decode(entry.get_body()).expect("the body is a membership"));
        let record = EntryRecord { header, synced_on: ReplicaSet(0), membership };
        let Some(branch) = self.branches.get_mut(&view) else {
            self.start_view(record);
            return true;
        };
        if header.kind == EntryKind::ViewStart {
            assert!(branch.entries[0].header == header, "view {view} started twice");
            return false;
        }
        if let Some(known) = branch.entries.get(op.count_since(branch.get_start_op()) as usize) {
            assert!(known.header == header, "viewstamp {view}.{op} was assigned twice");
            return false;
        }
        check_parent(&branch.entries.last().expect("a branch is not empty").header, &header);
        if header.kind == EntryKind::EpochStart {
            assert!(branch.commit + 1 == op, "epoch {} starts after uncommitted ops", header.epoch);
            branch.epoch_start_op = op;
        }
        branch.entries.push(record);
        true
    }

    /// Returns whether a view of a later generation than `view` has started. The committed log is then no longer that of `view`.
    pub(crate) fn is_before_failover(&self, view: View) -> bool {
        (self.branches.values().next_back())
            .is_some_and(|last| view < last.get_epoch().get_lowest_view())
    }

    /// If `header` begins the first view after a failover, removes what its log lacks from the committed log, and returns
    /// the last op that remains.
    pub(super) fn observe_failover(&mut self, header: &EntryHeader) -> Option<OpNumber> {
        let lowest_view = header.epoch.get_lowest_view();
        if lowest_view == View(0) || self.branches.range(lowest_view..).next().is_some() {
            return None;
        }
        let mut entries = self.branches.values().flat_map(|branch| &branch.entries);
        let parent = entries.find(|record| record.header.checksum == header.parent_checksum);
        let parent = parent.expect("a failover continues a log").header.to_head();
        let kept_op = self.find_committed_prefix(&parent, parent.op).op;
        assert!(
            kept_op >= self.far_commit,
            "a failover loses op {}, which a far standby has committed",
            self.far_commit
        );
        self.lost_entries = self.committed.split_off(kept_op.0 as usize);
        self.branches.values_mut().for_each(|branch| branch.commit = branch.commit.min(kept_op));
        let requests = self.committed.iter().filter(|header| header.kind == EntryKind::Request);
        self.last_request_numbers =
            requests.map(|header| (header.session, header.request_number)).collect();
        Some(kept_op)
    }

    /// Checks the bound on a request that a primary has created. It is restated from the far standbys' acknowledgements.
    pub(super) fn check_far_lag(&self, header: &EntryHeader) {
        let region = self.epochs.get_membership(header.epoch).find_far_region();
        let Some(region) = region.filter(|region| region.max_lag_ops > 0) else { return };
        let branch = &self.branches[&header.view];
        let is_near = |replica: &ReplicaId| {
            let op = branch.acknowledged_ops[replica.to_index()];
            op >= branch.get_start_op() && header.op.count_since(op) <= region.max_lag_ops
        };
        assert!(
            2 * region.replicas.iter().filter(is_near).count() > region.replicas.count_replicas(),
            "op {} is a request beyond the bound of {region:?}",
            header.op
        );
    }

    fn start_view(&mut self, record: EntryRecord) {
        let header = record.header;
        let view = header.view;
        assert!(header.kind == EntryKind::ViewStart, "view {view} starts with {:?}", header.kind);
        let mut parent_view = View(0);
        if header.op > OpNumber(1) {
            let candidates = self.branches.range(..view).rev();
            let parent = candidates
                .filter_map(|(&view, _)| self.find_header(view, header.op - 1))
                .find(|parent| parent.checksum == header.parent_checksum)
                .unwrap_or_else(|| panic!("view {view} starts after an unknown entry"));
            check_parent(parent, &header);
            parent_view = parent.view;
        }
        let (acknowledged_ops, commit) = Default::default();
        let (entries, epoch_start_op) = (vec![record], header.op);
        let branch = Branch { parent_view, entries, acknowledged_ops, commit, epoch_start_op };
        self.branches.insert(view, branch);
        for &earlier_view in self.branches.range(..view).map(|(view, _)| view) {
            self.check_commit_survives(earlier_view, view);
        }
    }

    fn check_commit_survives(&self, view: View, later_view: View) {
        let op = self.branches[&view].commit;
        let start = self.branches[&later_view].entries[0].header.to_head();
        assert!(
            self.contains_entry(&start, view, op),
            "op {op} committed in view {view} but is missing from the log of view {later_view}"
        );
    }

    /// Records that the disk of `replica` holds the log that ends at `head`.
    pub(crate) fn record_synced(&mut self, replica: ReplicaId, head: &LogHead) {
        let known =
            self.find_header(head.view, head.op).map(EntryHeader::to_head).unwrap_or_default();
        // Storage knows only bounds of the timestamp and the epoch of a damaged head.
        let timestamp = known.timestamp.max(head.timestamp);
        let first_epoch =
            self.branches.get(&head.view).map(|branch| branch.entries[0].header.epoch);
        let epoch = head.epoch.clamp(first_epoch.unwrap_or_default(), known.epoch);
        assert!(
            LogHead { timestamp, epoch, ..known } == *head,
            "no primary created the head {head:?}"
        );
        let (mut view, mut op) = (head.view, head.op);
        while let Some(branch) = self.branches.get_mut(&view) {
            let start_op = branch.get_start_op();
            for record in branch.entries[..=op.count_since(start_op) as usize].iter_mut().rev() {
                if record.synced_on.contains(replica) {
                    return;
                }
                record.synced_on.insert(replica);
            }
            (view, op) = (branch.parent_view, start_op - 1);
        }
    }

    /// Records that `replica`, whose disk ends at `synced_head`, acknowledges `op` in `view`.
    pub(crate) fn record_acknowledgement(
        &mut self,
        replica: ReplicaId,
        synced_head: &LogHead,
        view: View,
        op: OpNumber,
    ) {
        let name = Node::Replica(replica);
        assert!(
            self.find_header(view, op).is_some() && self.contains_entry(synced_head, view, op),
            "{name} acknowledged op {op} in view {view} before syncing it; its disk ends at {}.{}",
            synced_head.view,
            synced_head.op
        );
        let is_old_site = self.is_before_failover(view);
        // The voters of an epoch count only for its own entries.
        let quorums = self.epochs.get_quorums(self.branches[&view].get_epoch());
        let branch = self.branches.get_mut(&view).expect("checked above");
        let acknowledged_op = &mut branch.acknowledged_ops[replica.to_index()];
        if op <= *acknowledged_op {
            return;
        }
        *acknowledged_op = op;
        if is_old_site {
            return;
        }
        let (ops, lowest_op) =
            (branch.acknowledged_ops, branch.epoch_start_op.max(branch.commit + 1));
        let find_sources =
            |op| (0..).zip(ops).filter(move |&(_, other)| other >= op).map(|(id, _)| ReplicaId(id));
        let candidates = ops.into_iter().filter(|&op| op >= lowest_op);
        if let Some(op) =
            candidates.filter(|&op| quorums.is_replication_quorum(find_sources(op).collect())).max()
        {
            self.commit_entries(view, op, quorums);
        }
    }

    /// Checks that a replica that becomes verified in `view`, with a disk that ends at `head`, has
    /// regained what its earlier boots acknowledged.
    pub(crate) fn check_caught_up(&self, replica: ReplicaId, head: &LogHead, view: View) {
        let name = Node::Replica(replica);
        assert!(head.view == view, "{name} is verified in view {view} without its ViewStart entry");
        for (&other_view, branch) in self.branches.range(view..) {
            let op = branch.acknowledged_ops[replica.to_index()];
            assert!(
                op < branch.get_start_op() || self.contains_entry(head, other_view, op),
                "{name} is verified without op {op}, which it acknowledged in view {other_view}"
            );
        }
    }

    fn commit_entries(&mut self, view: View, commit: OpNumber, quorums: Quorums) {
        self.branches.get_mut(&view).expect("the view has started").commit = commit;
        for &later_view in self.branches.range(view + 1..).map(|(view, _)| view) {
            self.check_commit_survives(view, later_view);
        }
        for op in (self.get_commit().0 + 1..=commit.0).map(OpNumber) {
            let record = self.find_record(view, op).expect("an acknowledged entry is known");
            let (header, synced_on) = (record.header, record.synced_on);
            let is_replicated = quorums.is_replication_quorum(synced_on);
            assert!(is_replicated, "op {op} committed without a quorum of disks");
            if let Some(membership) = record.membership.clone() {
                self.epochs.record_commit(header.epoch, &membership);
            }
            if header.kind == EntryKind::Request {
                let last_number = self.last_request_numbers.entry(header.session).or_default();
                assert!(
                    header.request_number == *last_number + 1,
                    "op {op} is request {} of session {}, but follows request {last_number}",
                    header.request_number,
                    header.session
                );
                *last_number = header.request_number;
            }
            self.committed.push(header);
        }
    }

    /// Returns the highest op that has committed in `view` or an earlier one. The log of `view` may
    /// differ from the committed log above it.
    pub(crate) fn find_commit_in_view(&self, view: View) -> OpNumber {
        self.branches.range(..=view).map(|(_, branch)| branch.commit).max().unwrap_or_default()
    }

    /// Checks that `replica` may apply `entry`.
    pub(crate) fn check_applied_entry(&self, replica: ReplicaId, entry: &Entry) {
        let (name, header) = (Node::Replica(replica), entry.get_header());
        let Some(committed) = self.committed.get(header.op.0 as usize - 1) else {
            panic!("{name} applies {entry:?}, which no quorum has synced and acknowledged");
        };
        assert!(committed == header, "{name} applies {entry:?}, but {committed:?} is committed");
    }

    /// Returns the last entry up to `max_op` that is committed and in the log that ends at `head`.
    pub(crate) fn find_committed_prefix(&self, head: &LogHead, max_op: OpNumber) -> LogHead {
        let mut headers = self.committed.iter().take(head.op.min(max_op).0 as usize);
        let last = headers.rfind(|header| self.contains_committed(head, header.op));
        last.map(EntryHeader::to_head).unwrap_or_default()
    }

    /// Checks that a replica in `view` keeps the committed entries when its log changes from
    /// `old_head` to `new_head`. Commits of later views are exempt: it need not know of them.
    pub(crate) fn check_truncation(
        &self,
        replica: ReplicaId,
        view: View,
        old_head: &LogHead,
        new_head: &LogHead,
    ) {
        let op = self.find_committed_prefix(old_head, self.find_commit_in_view(view)).op;
        assert!(
            self.contains_committed(new_head, op),
            "{} truncates the committed op {op} in view {view}",
            Node::Replica(replica)
        );
    }
}

fn check_parent(parent: &EntryHeader, child: &EntryHeader) {
    let (view, op) = (child.view, child.op);
    let is_chained = child.parent_checksum == parent.checksum && op == parent.op + 1;
    assert!(is_chained, "entry {view}.{op} does not follow the last entry of its view");
    let is_in_epoch = match child.kind {
        EntryKind::ViewStart if child.epoch.get_generation() > parent.epoch.get_generation() => {
            true
        }
        EntryKind::ViewStart => (parent.epoch.0..=parent.epoch.0 + 1).contains(&child.epoch.0),
        EntryKind::EpochStart => child.epoch.0 == parent.epoch.0 + 1,
        _ => child.epoch == parent.epoch,
    };
    assert!(is_in_epoch, "entry {view}.{op} has epoch {} after {}", child.epoch, parent.epoch);
    assert!(
        child.timestamp >= parent.timestamp || child.kind == EntryKind::TimeStep,
        "the timestamp decreases at entry {view}.{op}"
    );
}
