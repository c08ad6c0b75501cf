//! The faults of disks.
//!
//! Damage is not restricted, because the cluster must stay safe under any amount of it: at worst it
//! waits. Only silent rollbacks are limited, and the cluster enforces that limit at each boot, when
//! it knows whether a disk has really lost something.

use vsrlog_format::types::{OpNumber, ReplicaId};
use vsrlog_storage::{BLOCK_SIZE, Disk, SUPERBLOCK_FILE_NAMES};

use super::Driver;
use super::faults::FaultEnd;
use crate::disk::{DiskFaults, DiskImage, is_chunk_file};
use crate::network::{Node, RuleId};
use crate::random::RngExt;

pub(super) struct Snapshot {
    replica: ReplicaId,
    image: DiskImage,
    /// Records what the replica receives from the snapshot until its first restoration.
    rule: RuleId,
    /// Whether the replica receives those packets again at its next boot.
    is_replay_due: bool,
}

impl Driver {
    /// Records that `replica` may boot empty, unless too many replicas are empty already.
    fn reserve_empty_boot(&mut self, replica: ReplicaId) -> bool {
        let checker = self.cluster.get_protocol_checker();
        let is_empty =
            |&id: &ReplicaId| self.may_boot_empty[id.to_index()] || checker.is_marked_empty(id);
        let empty_count = self.list_other_replicas(&[replica]).into_iter().filter(is_empty).count();
        let is_allowed = empty_count < self.parameters.max_empty_count;
        self.may_boot_empty[replica.to_index()] |= is_allowed;
        is_allowed
    }

    /// Returns whether to damage entries. With one copy, the cluster could then only wait.
    pub(super) fn sample_damage_permission(&mut self) -> bool {
        self.get_replica_count() > 1 || self.rng.sample_bernoulli(0.1)
    }

    /// Samples the replicas that get the same damage: mostly only `replica`.
    pub(super) fn sample_damaged_group(&mut self, replica: ReplicaId) -> Vec<ReplicaId> {
        let all_but_one = (self.get_replica_count() - 1).max(1);
        let max_count = if self.rng.sample_bernoulli(0.2) { all_but_one } else { 1 };
        let count = self.rng.usize(1..=max_count);
        self.sample_group(replica, count)
    }

    pub(super) fn erase_disk(&mut self, replica: ReplicaId) {
        if self.reserve_empty_boot(replica) {
            self.cluster.keep_machine_running(replica, |cluster| cluster.erase_disk(replica));
            self.schedule_boot(replica);
        }
    }

    /// Copies the disk now, and restores the copy after the replica has made more promises.
    pub(super) fn prepare_rollback(&mut self, replica: ReplicaId) {
        let image = self.cluster.copy_disk(replica);
        let rule = self.cluster.copy_packets(move |packet| packet.destination == replica);
        self.snapshots.push(Snapshot { replica, image, rule, is_replay_due: false });
        self.schedule_end(FaultEnd::RollBack(self.snapshots.len() - 1));
    }

    /// Erases the disk, rolls it back, removes its superblock or leaves it as it is.
    pub(super) fn replace_disk(&mut self, replica: ReplicaId) {
        let snapshot = self.snapshots.iter().rposition(|snapshot| snapshot.replica == replica);
        match (self.rng.u8(..6), snapshot) {
            (0 | 1, _) => self.erase_disk(replica),
            (2 | 3, Some(index)) => self.restore_snapshot(index),
            (4, _) if self.reserve_empty_boot(replica) => {
                self.cluster.trace(Node::from(replica), format_args!("loses its superblock"));
                let memory = self.cluster.get_disk(replica).get_memory();
                SUPERBLOCK_FILE_NAMES.into_iter().for_each(|name| memory.remove_file(name));
            }
            _ => {}
        }
    }

    pub(super) fn restore_snapshot(&mut self, index: usize) {
        let snapshot = &mut self.snapshots[index];
        let replica = snapshot.replica;
        self.cluster.remove_rule(snapshot.rule);
        if self.cluster.get_protocol_checker().can_roll_back(replica) {
            snapshot.is_replay_due = self.rng.bool();
            self.cluster.keep_machine_running(replica, |cluster| {
                cluster.restore_disk(replica, &snapshot.image)
            });
            if self.rng.sample_bernoulli(0.3) {
                self.cluster.crash_replica(replica);
            }
            self.schedule_boot(replica);
            // Without its usual peers, the replica has only its old disk and old packets to go by.
            match self.rng.u8(..3) {
                0 => self.partition_replicas(replica),
                1 => self.invert_links(replica),
                _ => {}
            }
        }
    }

    /// Lets a rolled-back replica receive again what it received after the snapshot.
    pub(super) fn replay_since_snapshot(&mut self, replica: ReplicaId) {
        for snapshot in self.snapshots.iter_mut().filter(|snapshot| snapshot.replica == replica) {
            if std::mem::take(&mut snapshot.is_replay_due) {
                let packets = self.cluster.get_matched_packets(snapshot.rule);
                self.cluster.inject_packets(packets[..self.rng.usize(..=packets.len())].to_vec());
            }
        }
    }

    /// Damages one op, mostly a recent one, on one or several replicas.
    pub(super) fn damage_entry(&mut self, replica: ReplicaId) {
        let head_op = self.cluster.get_protocol_checker().get_synced_head(replica).op;
        if head_op == OpNumber(0) || !self.sample_damage_permission() {
            return;
        }
        let op = head_op - self.rng.sample_log_uniform(0, head_op.0 - 1);
        for replica in self.sample_damaged_group(replica) {
            let disk = self.cluster.get_disk(replica);
            let Some(location) = disk.locate_entry(op) else { continue };
            disk.flip_bit(&location.file_name, self.rng.usize(location.byte_range));
            self.cluster.trace(Node::from(replica), format_args!("gets a damaged op {op}"));
            if self.rng.bool() {
                self.crash_replica(replica);
            }
        }
    }

    /// Damages random used blocks, of the superblock, of the log or of the chunk store.
    pub(super) fn damage_block(&mut self, replica: ReplicaId) {
        let is_superblock = self.rng.sample_bernoulli(0.3);
        let is_allowed = match is_superblock {
            true => self.reserve_empty_boot(replica),
            false => self.sample_damage_permission(),
        };
        let disk = self.cluster.get_disk(replica);
        let mut blocks = disk.get_memory().list_used_blocks();
        blocks.retain(|(name, _)| SUPERBLOCK_FILE_NAMES.contains(&name.as_str()) == is_superblock);
        if !is_superblock {
            let is_in_chunks = self.rng.sample_bernoulli(0.3);
            blocks.retain(|(name, _)| is_chunk_file(name) == is_in_chunks);
        }
        let count = if is_allowed { self.rng.sample_log_uniform(1, 4) as usize } else { 0 };
        for _ in 0..count.min(blocks.len()) {
            let distance = self.rng.sample_log_uniform(1, blocks.len() as u64) as usize;
            let (name, index) = blocks.remove(blocks.len() - distance);
            self.cluster.trace(Node::from(replica), format_args!("gets a damaged {name}[{index}]"));
            match self.rng.u8(..4) {
                0 => disk.corrupt_block(&name, index),
                1 => disk.mark_unreadable(&name, index),
                _ => {
                    let offset = self.rng.sample_log_uniform(0, BLOCK_SIZE as u64 - 1) as usize;
                    disk.flip_bit(&name, index as usize * BLOCK_SIZE + offset);
                }
            }
        }
        if self.rng.bool() {
            self.crash_replica(replica);
        }
    }

    pub(super) fn damage_file(&mut self, replica: ReplicaId) {
        if !self.reserve_empty_boot(replica) {
            return;
        }
        self.crash_replica(replica);
        let disk = self.cluster.get_disk(replica);
        let memory = disk.get_memory();
        memory.restore_power();
        let snapshot = self.snapshots.iter().rfind(|snapshot| snapshot.replica == replica);
        let mut names = memory.list_files().expect("the disk has power");
        self.rng.shuffle(&mut names);
        for name in names.into_iter().take(self.rng.sample_log_uniform(1, 4) as usize) {
            self.cluster.trace(Node::from(replica), format_args!("gets a damaged {name}"));
            match (self.rng.u8(..3), snapshot) {
                (0, _) => disk.remove_file(&name),
                (1, _) | (_, None) => disk.truncate_file(&name, self.rng.sample_log_uniform(0, 16)),
                (_, Some(snapshot)) => disk.restore_file(&name, &snapshot.image),
            }
        }
    }

    /// Samples the name prefix of the files that are unreadable during one boot, of any replica.
    pub(super) fn sample_unreadable_prefix(&mut self) -> Option<&'static str> {
        let prefixes = ["", "wal-", "superblock-", "chunk-index-"];
        self.rng.sample_bernoulli(0.05).then(|| self.rng.sample_element(&prefixes))
    }

    pub(super) fn start_device_errors(&mut self, replica: ReplicaId) {
        let (mut faults, probability) =
            (DiskFaults::default(), self.rng.sample_element(&[0.03, 0.1, 0.5]));
        // Each of the last three can hit every copy of the superblock.
        let kind_count =
            if self.rng.sample_bernoulli(0.8) && self.reserve_empty_boot(replica) { 5 } else { 2 };
        match self.rng.u8(..kind_count) {
            0 => faults.failed_sync = probability,
            1 => faults.no_space = probability,
            2 => faults.lost_write = probability,
            3 => faults.misdirected_write = probability,
            _ => faults.read_error = probability,
        }
        self.cluster.trace(Node::from(replica), format_args!("has {faults:?}"));
        self.cluster.get_disk(replica).set_faults(faults);
        self.schedule_end(FaultEnd::RepairDevice(replica));
    }

    pub(super) fn fill_disk(&mut self, replica: ReplicaId) {
        let count = self.rng.sample_log_uniform(1, self.get_replica_count() as u64) as usize;
        let duration = self.sample_fault_duration() * 2;
        for replica in self.sample_group(replica, count) {
            self.cluster.trace(Node::from(replica), format_args!("has a full disk"));
            let memory = self.cluster.get_disk(replica).get_memory();
            memory.set_capacity(memory.count_used_bytes());
            self.schedule_end_after(duration, FaultEnd::RepairDevice(replica));
        }
    }
}
