//! The state of the model of resumption.

use vsrlog_format::types::{ReplicaId, ReplicaSet};

use super::options::MAX_REPLICA_COUNT;

/// The rank of the latest known admission of each replica.
pub(super) type Admissions = [u8; MAX_REPLICA_COUNT];

/// States that a disk has every promise of the boots up to `admission`.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Evidence {
    pub(super) admission: u8,
    pub(super) epoch: u8,
    pub(super) required_peer: Option<ReplicaId>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub(super) struct Record {
    pub(super) disk_version: u8,
    pub(super) evidence: Evidence,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Disk {
    pub(super) admissions: Admissions,
    /// Identifies the set of promises on the disk.
    pub(super) version: u8,
    pub(super) head_epoch: u8,
    pub(super) shutdown_marker: Option<Evidence>,
    pub(super) is_empty: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) enum Phase {
    #[default]
    Verified,
    Stopped,
    Started,
    Admitted,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct ReplicaState {
    /// Whether the replica may restart. Otherwise only its admissions and its epoch change.
    pub(super) can_restart: bool,
    pub(super) phase: Phase,
    pub(super) disk: Disk,
    pub(super) snapshot: Disk,
    pub(super) evidence: Option<Evidence>,
    /// The records of the current machine and of the other one.
    pub(super) records: [Option<Record>; 2],
    /// The version of a disk with every promise, and the highest epoch of a promise.
    pub(super) promised_version: u8,
    pub(super) promised_epoch: u8,
    pub(super) last_admission: u8,
    pub(super) is_rolled_back: bool,
    /// Whether this boot has `--trust-disk`, until it is verified.
    pub(super) is_trusted: bool,
}

impl ReplicaState {
    pub(super) fn is_disk_current(&self) -> bool {
        self.disk.version == self.promised_version
    }

    pub(super) fn save_record(&mut self) {
        if self.can_restart && self.phase == Phase::Verified {
            let (admission, epoch) = (self.last_admission, self.disk.head_epoch);
            self.evidence = Some(Evidence { admission, epoch, required_peer: None });
        }
        self.records[0] =
            self.evidence.map(|evidence| Record { disk_version: self.disk.version, evidence });
    }

    /// A disk that lacks an earlier promise stays outdated.
    pub(super) fn make_promise(&mut self) {
        if self.can_restart {
            self.disk.version += u8::from(self.is_disk_current());
            self.promised_version += 1;
            self.promised_epoch = self.promised_epoch.max(self.disk.head_epoch);
            self.save_record();
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct State {
    pub(super) replicas: [ReplicaState; MAX_REPLICA_COUNT],
    /// The epoch of the latest view, and what its primary knows.
    pub(super) epoch: u8,
    pub(super) primary_admissions: Admissions,
    pub(super) restart_count: u8,
    /// Limits the aborted admissions to one after each restart.
    pub(super) has_aborted_admission: bool,
    pub(super) has_counted_outdated_disk: bool,
}

impl State {
    pub(super) fn merge_admissions(&self, replicas: ReplicaSet, initial: Admissions) -> Admissions {
        replicas.iter().fold(initial, |merged, id| {
            let admissions = self.replicas[id.to_index()].disk.admissions;
            std::array::from_fn(|index| merged[index].max(admissions[index]))
        })
    }

    /// Replaces the admissions and versions of the replica at `index` with their ranks, which makes the state
    /// space finite.
    pub(super) fn compress_counters(&mut self, index: usize) {
        let mut admissions = Vec::with_capacity(24);
        admissions.push(&mut self.primary_admissions[index]);
        for (source_index, replica) in self.replicas.iter_mut().enumerate() {
            let ReplicaState { disk, snapshot, evidence, records, last_admission, .. } = replica;
            admissions.extend([&mut disk.admissions[index], &mut snapshot.admissions[index]]);
            if source_index == index {
                let copies = [evidence, &mut disk.shutdown_marker, &mut snapshot.shutdown_marker];
                admissions
                    .extend(copies.into_iter().flatten().map(|evidence| &mut evidence.admission));
                admissions.extend(
                    records.iter_mut().flatten().map(|record| &mut record.evidence.admission),
                );
                admissions.push(last_admission);
            }
        }
        replace_with_ranks(admissions);
        let ReplicaState { disk, snapshot, records, promised_version, .. } =
            &mut self.replicas[index];
        let mut versions = vec![&mut disk.version, &mut snapshot.version, promised_version];
        versions.extend(records.iter_mut().flatten().map(|record| &mut record.disk_version));
        replace_with_ranks(versions);
    }
}

fn replace_with_ranks(values: Vec<&mut u8>) {
    let mask = values.iter().fold(0u64, |mask, value| mask | 1 << **value);
    values.into_iter().for_each(|value| *value = (mask & ((1 << *value) - 1)).count_ones() as u8);
}
