//! The kinds of faults, and those of processes. Each fault schedules its own end.

use std::time::Duration;

use vsrlog_format::operator::OperatorCommand;
use vsrlog_format::types::ReplicaId;

use super::membership_faults::LAST_VERSION;
use super::{Driver, Step};
use crate::bandwidth::Bottleneck;
use crate::cluster::{BootFailure, Stage};
use crate::disk::{DiskFaults, DiskImage};
use crate::network::{ClientId, LinkState, Node, RuleId};
use crate::random::RngExt;

macro_rules! define_faults {
    ($($(#[$attribute:meta])* $name:ident = $weight:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(super) enum Fault { $($(#[$attribute])* $name,)* }

        impl Fault {
            /// Every fault with its relative frequency.
            pub(super) const WEIGHTS: &[(Self, usize)] = &[$((Self::$name, $weight),)*];

            fn get_mark(self) -> &'static str {
                match self { $(Self::$name => concat!("fault: ", stringify!($name)),)* }
            }
        }
    };
}

define_faults! {
    Crash = 4,
    /// The processes of a random group end at the same instant, and their machines keep running.
    ProcessExit = 2,
    /// One or more replicas move to other machines for a while, and may return to their old disks.
    Relocation = 3,
    /// A zone, a random group or all replicas crash at the same instant.
    PowerLoss = 1,
    /// A replica stops in an orderly way, after a handover if it is the primary.
    Shutdown = 1,
    /// An operator asks a replica to hand over.
    Handover = 1,
    /// An operator changes the membership. Only seeds with spare machines enable this and the next.
    Reconfiguration = 0,
    /// A replica restarts with a newer or an older binary.
    Upgrade = 0,
    /// Most replicas are told that one has crashed, which is true half of the time.
    CrashNotice = 2,
    Pause = 2,
    Stall = 2,
    Slowdown = 1,
    /// One, some or all wall clocks step by the same amount, for a while or for ever.
    WallClockJump = 2,
    WallClockDrift = 1,
    MonotonicClockError = 1,
    /// A monotonic clock runs at a wrong rate for long. The wall clock may too, and then does not contradict it.
    OscillatorDrift = 1,
    /// An operator, whose clock may be as wrong as the replica's, resets log time.
    TimeReset = 1,
    /// One replica loses its inbound links, its outbound links or both.
    Isolation = 3,
    Partition = 4,
    /// All links are restored, and a minority around the replica is cut off until the next such fault.
    Repartition = 2,
    /// The primary's next entries reach few replicas, and then it fails.
    DivergentSuffix = 3,
    /// A replaced primary receives reads, and old packets of its backups.
    StalePrimary = 1,
    /// A replica restarts on the other side of a partition, perhaps with an empty or old disk.
    RestartAcrossPartition = 2,
    /// A replica receives packets of its past again.
    Replay = 3,
    /// One client loses its links to some replicas.
    ClientPartition = 1,
    /// Packets of some commands are lost on some links.
    SelectiveLoss = 3,
    /// What a replica sends or receives, or one of its links, has little bandwidth.
    NarrowLink = 2,
    /// Packets of some commands arrive, or arrive again, much later.
    LongDelay = 3,
    /// A replica's last packets arrive after it has restarted, perhaps with an empty or old disk.
    DelayAcrossRestart = 2,
    ErasedDisk = 2,
    RolledBackDisk = 3,
    DamagedEntry = 2,
    DamagedChunk = 3,
    /// Only seeds with a history enable this and the next three.
    DamagedSegment = 0,
    DamagedObject = 0,
    /// The archive is down, slow, or damages uploads.
    ArchiveFaults = 0,
    /// Every disk is erased, one after another.
    RollingErasure = 0,
    /// A minority is cut off until the others have trimmed what it lacks.
    Lag = 3,
    Nondeterminism = 3,
    DamagedBlock = 1,
    /// A file is missing, short or an old version.
    DamagedFile = 1,
    /// Writes are lost or misdirected, or reads, writes and syncs fail.
    DeviceErrors = 2,
    FullDisk = 1,
    ClientRestart = 1,
    /// A client is replaced by a copy of another one, with its session.
    ClientClone = 2,
    Cancellation = 1,
    ConnectionReset = 1,
    /// Not faults, but as useful right after a fault trigger.
    Calls = 1,
    Reads = 2,
}

pub(super) enum FaultEnd {
    Boot(ReplicaId),
    Resume(ReplicaId),
    ResumeStage(ReplicaId, Stage),
    /// Like `ResumeStage`, but the stall does not count as an active fault.
    ResumeReads(ReplicaId),
    ResetClockRate(Vec<ReplicaId>),
    /// Sets the wall clocks this many milliseconds ahead.
    AdvanceWallClocks(Vec<ReplicaId>, i64),
    CorrectWallClocks(Vec<ReplicaId>),
    ResetOscillators(Vec<ReplicaId>),
    RestoreDeterminism(ReplicaId),
    RestoreLinks(Vec<(Node, Node)>),
    RestoreBandwidth(Bottleneck),
    RemoveRule(RuleId),
    /// Ends the rule, and replays its packets after the duration.
    ScheduleReplay(RuleId, Duration),
    ReplayPackets(RuleId),
    /// Ends the rule, and fails the primary whose entries it has dropped.
    FailPrimary(RuleId, ReplicaId),
    /// Ends the rule, isolates the primary and replays the packets to it.
    IsolateAndReplay(RuleId, ReplicaId),
    /// Restores the snapshot with this index.
    RollBack(usize),
    /// Moves the replica back, perhaps to the disk that it left.
    Return(ReplicaId, DiskImage),
    RepairDevice(ReplicaId),
    RepairArchive,
}

impl FaultEnd {
    /// Returns whether the cluster is impaired until this end.
    fn is_active(&self) -> bool {
        !matches!(
            self,
            Self::ReplayPackets(_)
                | Self::RollBack(_)
                | Self::Return(..)
                | Self::ResumeReads(_)
                | Self::RestoreDeterminism(_)
                | Self::RepairArchive
        )
    }
}

impl Driver {
    pub(super) fn sample_fault(&mut self) -> Fault {
        self.rng.sample_element(&self.parameters.faults)
    }

    pub(super) fn sample_fault_duration(&mut self) -> Duration {
        let max_count = self.parameters.max_fault_timeouts;
        // Most faults are long enough to be noticed.
        let min_count = self.rng.sample_element(&[0.02, 0.5, 1.0]);
        self.sample_timeouts(min_count, max_count)
    }

    pub(super) fn schedule_end(&mut self, end: FaultEnd) {
        let delay = self.sample_fault_duration();
        self.schedule_end_after(delay, end);
    }

    pub(super) fn schedule_end_after(&mut self, delay: Duration, end: FaultEnd) {
        self.active_fault_count += usize::from(end.is_active());
        self.schedule_step(delay, Step::EndFault(end));
    }

    /// Starts `calls`, which is [`Fault::Calls`] or [`Fault::Reads`], a few times within `duration`.
    pub(super) fn schedule_bursts(&mut self, calls: Fault, duration: Duration) {
        for index in 1..=6 {
            self.schedule_step(duration * index / 7, Step::StartFault(calls, ReplicaId(0)));
        }
    }

    pub(super) fn start_fault(&mut self, fault: Fault, replica: ReplicaId) {
        let is_harmless =
            matches!(fault, Fault::Replay | Fault::Calls | Fault::Reads | Fault::Reconfiguration);
        if !is_harmless && self.active_fault_count >= self.parameters.max_active_faults {
            return;
        }
        self.record_mark(fault.get_mark());
        match fault {
            Fault::Crash => self.crash_replica(replica),
            Fault::CrashNotice => self.report_crash(replica),
            Fault::ProcessExit => self.end_processes(replica),
            Fault::Relocation => self.relocate_replicas(replica),
            Fault::PowerLoss => self.cut_power(replica),
            Fault::Shutdown => self.cluster.shut_down_replica(replica),
            Fault::Handover => self.request_handover(replica),
            Fault::Reconfiguration => self.change_membership(replica),
            Fault::Upgrade => self.replace_binaries(replica),
            Fault::Pause if self.cluster.is_running(replica) => {
                self.cluster.pause_replica(replica);
                self.schedule_end(FaultEnd::Resume(replica));
            }
            Fault::Pause => {}
            Fault::Stall | Fault::Slowdown => {
                let stage = self.rng.sample_element(&[
                    Stage::Write,
                    Stage::Write,
                    Stage::Read,
                    Stage::Apply,
                    Stage::Checkpoint,
                    Stage::Chunk,
                    Stage::History,
                ]);
                if fault == Fault::Stall {
                    self.cluster.stall_stage(replica, stage);
                } else {
                    self.cluster.slow_stage(
                        replica,
                        stage,
                        self.rng.sample_log_uniform(4, 256) as u32,
                    );
                }
                self.schedule_end(FaultEnd::ResumeStage(replica, stage));
            }
            Fault::WallClockJump => self.step_wall_clocks(replica),
            Fault::WallClockDrift => self.start_wall_clock_drift(replica),
            Fault::MonotonicClockError => self.disturb_monotonic_clocks(replica),
            Fault::OscillatorDrift => self.start_oscillator_drift(replica),
            Fault::TimeReset => self.request_time_reset(replica),
            Fault::Isolation => self.isolate_replica(replica),
            Fault::Partition => self.partition_replicas(replica),
            Fault::Repartition => self.replace_partition(replica),
            Fault::DivergentSuffix => self.create_divergent_suffix(replica),
            Fault::RestartAcrossPartition => self.restart_across_partition(replica),
            Fault::StalePrimary => self.create_stale_primary(replica),
            Fault::Replay => self.replay_old_packets(replica),
            Fault::ClientPartition => self.partition_client(replica),
            Fault::SelectiveLoss => self.drop_selected_packets(replica),
            Fault::NarrowLink => self.limit_bandwidth(replica),
            Fault::LongDelay => self.delay_selected_packets(replica),
            Fault::DelayAcrossRestart => self.delay_packets_across_restart(replica),
            Fault::ErasedDisk => self.erase_disk(replica),
            Fault::RolledBackDisk => self.prepare_rollback(replica),
            Fault::DamagedEntry => self.damage_entry(replica),
            Fault::DamagedChunk => self.damage_chunks(replica),
            Fault::DamagedSegment => self.damage_segments(replica),
            Fault::DamagedObject => self.damage_objects(replica),
            Fault::ArchiveFaults => self.start_archive_faults(),
            Fault::RollingErasure => self.erase_disks_in_turn(replica),
            Fault::Lag => self.create_lag(replica),
            Fault::Nondeterminism => self.start_nondeterminism(),
            Fault::DamagedBlock => self.damage_block(replica),
            Fault::DamagedFile => self.damage_file(replica),
            Fault::DeviceErrors => self.start_device_errors(replica),
            Fault::FullDisk => self.fill_disk(replica),
            Fault::ClientRestart => self.restart_client(),
            Fault::ClientClone => self.clone_client(),
            Fault::Cancellation => self.cancel_calls(),
            Fault::ConnectionReset => {
                let client = self.sample_client();
                self.cluster.reset_connection(client, replica);
            }
            Fault::Calls => self.start_calls(),
            Fault::Reads => self.read_from_all_replicas(),
        }
    }

    pub(super) fn end_fault(&mut self, end: FaultEnd) {
        self.active_fault_count -= usize::from(end.is_active());
        match end {
            FaultEnd::Boot(replica) => self.boot_replica(replica),
            FaultEnd::Resume(replica) => self.cluster.resume_replica(replica),
            FaultEnd::ResumeStage(replica, stage) => self.cluster.resume_stage(replica, stage),
            FaultEnd::ResumeReads(replica) => self.cluster.resume_stage(replica, Stage::Read),
            FaultEnd::AdvanceWallClocks(replicas, offset_ms) => {
                replicas
                    .into_iter()
                    .for_each(|replica| self.cluster.set_wall_clock_offset(replica, offset_ms));
            }
            FaultEnd::ResetClockRate(replicas) => {
                replicas.into_iter().for_each(|replica| self.cluster.set_clock_rate(replica, 100));
            }
            FaultEnd::ResetOscillators(replicas) => {
                replicas.iter().for_each(|&replica| self.cluster.set_clock_rate(replica, 100));
                self.correct_wall_clocks(&replicas);
            }
            FaultEnd::CorrectWallClocks(replicas) => self.correct_wall_clocks(&replicas),
            FaultEnd::RestoreDeterminism(replica) => self.cluster.set_nondeterminism(replica, None),
            FaultEnd::RestoreLinks(links) => {
                for (source, destination) in links {
                    self.cluster.set_link(source, destination, LinkState::Up);
                }
            }
            FaultEnd::RestoreBandwidth(bottleneck) => self.cluster.set_bandwidth(bottleneck, None),
            FaultEnd::RemoveRule(rule) => self.cluster.remove_rule(rule),
            FaultEnd::ScheduleReplay(rule, delay) => {
                self.cluster.remove_rule(rule);
                self.schedule_end_after(delay, FaultEnd::ReplayPackets(rule));
            }
            FaultEnd::ReplayPackets(rule) => self.cluster.replay_packets(rule),
            FaultEnd::FailPrimary(rule, primary) => {
                self.cluster.remove_rule(rule);
                let fault = self.rng.sample_element(&[
                    Fault::Crash,
                    Fault::Pause,
                    Fault::Isolation,
                    Fault::Repartition,
                ]);
                self.schedule_step(Duration::ZERO, Step::StartFault(fault, primary));
            }
            FaultEnd::IsolateAndReplay(rule, primary) => self.isolate_and_replay(rule, primary),
            FaultEnd::RollBack(index) => self.restore_snapshot(index),
            FaultEnd::Return(replica, image) => self.return_replica(replica, &image),
            FaultEnd::RepairArchive => self.cluster.set_archive_faults(Default::default()),
            FaultEnd::RepairDevice(replica) => {
                let disk = self.cluster.get_disk(replica);
                disk.set_faults(DiskFaults::default());
                disk.get_memory().set_capacity(u64::MAX);
            }
        }
    }

    pub(super) fn crash_replica(&mut self, replica: ReplicaId) {
        match self.rng.u8(..5) {
            0 => self.cluster.kill_replica(replica),
            1 => self.cluster.crash_replica(replica),
            2 => self
                .cluster
                .keep_machine_running(replica, |cluster| cluster.crash_during_write(replica)),
            _ => self.cluster.crash_during_write(replica),
        }
        self.schedule_boot(replica);
    }

    fn report_crash(&mut self, replica: ReplicaId) {
        let mut receivers = self.list_other_replicas(&[replica]);
        receivers.retain(|_| self.rng.sample_bernoulli(0.9));
        self.cluster.report_crash(replica, &receivers);
        if self.rng.bool() {
            self.crash_replica(replica);
        }
    }

    pub(super) fn request_handover(&mut self, replica: ReplicaId) {
        let Some(view) = self.cluster.find_status(replica).map(|status| status.view) else {
            return;
        };
        let successor = self.rng.bool().then(|| self.sample_replica());
        let command = OperatorCommand::Handover { view, successor };
        self.cluster.send_operator_command(ClientId(0), replica, &command);
    }

    fn cut_power(&mut self, replica: ReplicaId) {
        let replica_count = self.get_replica_count();
        let group = match self.rng.u8(..4) {
            0 => {
                let is_in_zone = |&other: &ReplicaId| {
                    self.cluster.get_zone(other) == self.cluster.get_zone(replica)
                };
                self.cluster.iter_replicas().filter(is_in_zone).collect()
            }
            1 => {
                let count = self.rng.usize(1..=replica_count);
                self.sample_group(replica, count)
            }
            _ => self.sample_group(replica, replica_count),
        };
        for replica in group {
            self.cluster.crash_during_write(replica);
            self.schedule_boot(replica);
        }
    }

    pub(super) fn schedule_boot(&mut self, replica: ReplicaId) {
        if !std::mem::replace(&mut self.is_boot_scheduled[replica.to_index()], true) {
            let downtime = self.sample_timeouts(0.01, self.parameters.max_downtime_timeouts);
            self.schedule_end_after(downtime, FaultEnd::Boot(replica));
        }
    }

    /// A replica that fails to boot stays down until [`Step::RestartStoppedReplicas`] finds it. So
    /// a second rolled-back disk waits until the first one is verified.
    pub(super) fn boot_replica(&mut self, replica: ReplicaId) {
        self.is_boot_scheduled[replica.to_index()] = false;
        let memory = self.cluster.get_disk(replica).get_memory();
        memory.restore_power();
        if self.rng.sample_bernoulli(0.1) {
            memory.schedule_power_loss(self.rng.sample_log_uniform(0, 64));
        }
        let trust_disk = self.rng.sample_bernoulli(self.parameters.trust_disk_probability);
        self.sample_changed_logic(replica);
        let unreadable_prefix = self.sample_unreadable_prefix();
        self.cluster.get_disk(replica).set_unreadable_prefix(unreadable_prefix);
        let result = self.cluster.boot_replica(replica, trust_disk);
        self.cluster.get_disk(replica).set_unreadable_prefix(None);
        match result {
            Ok(()) => {
                self.may_boot_empty[replica.to_index()] = false;
                self.replay_since_snapshot(replica);
            }
            Err(BootFailure::DeviceError) => self.schedule_boot(replica),
            Err(BootFailure::ExcessRollback) => self.record_mark("boot: PostponedRollback"),
            Err(BootFailure::BinaryTooOld) => {
                self.cluster.set_binary_version(replica, LAST_VERSION)
            }
        }
    }
}
