//! One `[[faults]]` table, and the keys that each kind of fault requires and allows.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{MAX_DURATION_S, ScenarioError, check_optional_range, check_range, reject_key};

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL. Undoing it restarts the process.
    Kill,
    /// Kills the primary once three backups hold `uncommitted_ops` uncommitted op numbers.
    KillWithBacklog,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// Drops packets.
    Drop,
    /// Alternates total loss and service.
    Flap,
    /// Flips a bit in packets, or truncates them.
    Corrupt,
    /// Delays each synchronous write.
    SlowDisk,
    /// Drops packets above a size.
    Mtu,
    /// Multiplies the offered load.
    Load,
    /// Restarts each replica in turn with the next state machine version.
    Upgrade,
    /// Replaces each replica in turn by a new one.
    Replace,
    /// Adds the data directory of a running replica to a backup, which is restored after the run.
    Backup,
    /// Completes a backup, destroys the cluster, and continues the load on one restored from it.
    Restore,
}

/// A set of nodes, resolved when the fault starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// The primary.
    Primary,
    /// One backup in another zone than the primary.
    Backup,
    /// The replicas of the primary's zone.
    PrimaryZone,
    /// The replicas of one other zone.
    BackupZone,
    /// All replicas.
    Replicas,
    /// All clients.
    Clients,
    /// All replicas and clients.
    All,
}

/// What happens to the data directory of a killed replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskChange {
    /// It is emptied.
    Erase,
    /// It is replaced by a copy taken at `copy_at_s`.
    OldCopy,
    /// 100 random used blocks are damaged.
    Corrupt,
}

/// A `[[faults]]` table. After validation, every key that `kind` requires is present.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// The start, in seconds after the warm-up.
    pub at_s: f64,
    /// The effect.
    pub kind: FaultKind,
    /// The affected nodes.
    pub target: Option<Target>,
    /// The time until the fault is undone. Without it, the fault lasts until the load ends.
    pub for_s: Option<f64>,
    /// The time from one start to the next.
    pub every_s: Option<f64>,
    /// The number of starts.
    pub count: Option<u32>,
    /// `kill`: delays the restart until the cluster has committed this many more op numbers.
    pub until_lag_ops: Option<u64>,
    /// `kill`: changes the data directory before the restart.
    pub disk: Option<DiskChange>,
    /// `kill`: when the copy for `disk = "old_copy"` is taken.
    pub copy_at_s: Option<f64>,
    /// `kill_with_backlog`: the size of the backlog.
    pub uncommitted_ops: Option<u64>,
    /// `drop` and `flap`: the other end of the affected links.
    pub peers: Option<Target>,
    /// `drop` and `corrupt`: the fraction of packets that is affected.
    pub probability: Option<f64>,
    /// `drop`: affects only packets from `peers` to `target`.
    pub one_way: Option<bool>,
    /// `drop`: the mean number of consecutive packets of a link that are lost together.
    pub mean_burst_packets: Option<f64>,
    /// `flap`: the length of each outage.
    pub down_ms: Option<u64>,
    /// `flap`: the time between outages.
    pub up_ms: Option<u64>,
    /// `slow_disk`: the added delay.
    pub delay_ms: Option<u64>,
    /// `mtu`: the size of the largest IP packet that passes.
    pub bytes: Option<u16>,
    /// `load`: the multiplier.
    pub factor: Option<f64>,
}

impl FaultKind {
    /// Returns whether the fault takes all replicas in turn. It then ends by itself.
    pub(super) fn is_rolling(self) -> bool {
        matches!(self, Self::Upgrade | Self::Replace)
    }

    /// Returns the required and the optional keys, apart from those that every kind has.
    fn get_keys(self) -> (&'static [&'static str], &'static [&'static str]) {
        match self {
            Self::Kill => (&["target"], &["until_lag_ops", "disk", "copy_at_s"]),
            Self::KillWithBacklog => (&["target", "uncommitted_ops"], &[]),
            Self::Pause | Self::Backup => (&["target"], &[]),
            Self::Drop => (&["target"], &["peers", "probability", "one_way", "mean_burst_packets"]),
            Self::Flap => (&["target", "down_ms", "up_ms"], &["peers"]),
            Self::Corrupt => (&["target", "probability"], &[]),
            Self::SlowDisk => (&["target", "delay_ms"], &[]),
            Self::Mtu => (&["target", "bytes"], &[]),
            Self::Load => (&["factor"], &[]),
            Self::Upgrade | Self::Replace | Self::Restore => (&[], &[]),
        }
    }

    fn accepts_target(self, target: Target) -> bool {
        match self {
            Self::KillWithBacklog => target == Target::Primary,
            Self::Backup => matches!(target, Target::Primary | Target::Backup),
            Self::Kill | Self::Pause | Self::SlowDisk => target != Target::Clients,
            Self::Drop | Self::Flap | Self::Corrupt | Self::Mtu | Self::Load => true,
            Self::Upgrade | Self::Replace | Self::Restore => false,
        }
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl Fault {
    /// Returns the start of each repetition, in seconds after the warm-up.
    pub fn get_start_times_s(&self) -> impl Iterator<Item = f64> + use<> {
        let (at_s, every_s) = (self.at_s, self.every_s.unwrap_or(0.0));
        (0..self.count.unwrap_or(1)).map(move |index| at_s + every_s * f64::from(index))
    }

    /// Returns whether the fault's own keys, and not only the end of the load, can end it.
    pub fn has_end(&self) -> bool {
        self.for_s.is_some()
            || self.until_lag_ops.is_some()
            || self.kind.is_rolling()
            || self.kind == FaultKind::Backup
    }

    pub(super) fn validate(&self, table: &str, duration_s: f64) -> Result<(), ScenarioError> {
        let key = |name: &str| format!("{table}.{name}");
        self.validate_key_set(table)?;
        if let Some(target) = self.target.filter(|&target| !self.kind.accepts_target(target)) {
            return reject_key(&key("target"), format!("cannot be {target} for {}", self.kind));
        }
        check_range(&key("at_s"), self.at_s, 0.0..=duration_s)?;
        check_optional_range(&key("for_s"), self.for_s, 0.0..=MAX_DURATION_S)?;
        check_optional_range(&key("every_s"), self.every_s, 0.001..=MAX_DURATION_S)?;
        check_optional_range(&key("count"), self.count, 1..=10_000)?;
        if let Some(start_s) = self.get_start_times_s().find(|&start_s| start_s > duration_s) {
            let problem = format!("starts a fault at {start_s} s, after duration_s = {duration_s}");
            return reject_key(&key("count"), problem);
        }
        check_optional_range(&key("until_lag_ops"), self.until_lag_ops, 1..=u64::MAX)?;
        check_optional_range(&key("copy_at_s"), self.copy_at_s, 0.0..=self.at_s)?;
        check_optional_range(&key("uncommitted_ops"), self.uncommitted_ops, 1..=u64::MAX)?;
        check_optional_range(&key("probability"), self.probability, 0.0..=1.0)?;
        check_optional_range(&key("mean_burst_packets"), self.mean_burst_packets, 1.0..=1e6)?;
        if let Some(packet_count) = self.mean_burst_packets {
            // Two bursts are at least one packet apart.
            let range = 0.0..=packet_count / (packet_count + 1.0);
            check_range(&key("probability"), self.probability.unwrap_or(1.0), range)?;
        }
        check_optional_range(&key("down_ms"), self.down_ms, 1..=3_600_000)?;
        check_optional_range(&key("up_ms"), self.up_ms, 1..=3_600_000)?;
        check_optional_range(&key("delay_ms"), self.delay_ms, 1..=3_600_000)?;
        check_optional_range(&key("bytes"), self.bytes, 68..=9000)?;
        check_optional_range(&key("factor"), self.factor, 0.0..=10_000.0)
    }

    fn validate_key_set(&self, table: &str) -> Result<(), ScenarioError> {
        let key = |name: &str| format!("{table}.{name}");
        let (required, optional) = self.kind.get_keys();
        for (name, is_present) in [
            ("target", self.target.is_some()),
            ("until_lag_ops", self.until_lag_ops.is_some()),
            ("disk", self.disk.is_some()),
            ("copy_at_s", self.copy_at_s.is_some()),
            ("uncommitted_ops", self.uncommitted_ops.is_some()),
            ("peers", self.peers.is_some()),
            ("probability", self.probability.is_some()),
            ("one_way", self.one_way.is_some()),
            ("mean_burst_packets", self.mean_burst_packets.is_some()),
            ("down_ms", self.down_ms.is_some()),
            ("up_ms", self.up_ms.is_some()),
            ("delay_ms", self.delay_ms.is_some()),
            ("bytes", self.bytes.is_some()),
            ("factor", self.factor.is_some()),
        ] {
            if !is_present && required.contains(&name) {
                return reject_key(&key(name), format!("is required for {}", self.kind));
            }
            if is_present && !required.contains(&name) && !optional.contains(&name) {
                return reject_key(&key(name), format!("does not apply to {}", self.kind));
            }
        }
        if self.kind.is_rolling() && (self.for_s.is_some() || self.count.is_some()) {
            return reject_key(&key("for_s"), format!("and `count` do not apply to {}", self.kind));
        }
        if matches!(self.kind, FaultKind::Backup | FaultKind::Restore) && self.for_s.is_some() {
            return reject_key(&key("for_s"), format!("does not apply to {}", self.kind));
        }
        if self.every_s.is_some() != self.count.is_some() {
            return reject_key(&key("every_s"), "and `count` must be given together");
        }
        if self.copy_at_s.is_some() != (self.disk == Some(DiskChange::OldCopy)) {
            return reject_key(&key("copy_at_s"), "and disk = \"old_copy\" must be given together");
        }
        Ok(())
    }
}
