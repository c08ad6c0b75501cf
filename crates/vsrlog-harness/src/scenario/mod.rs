//! A scenario is a load, a fault schedule and the metrics to reach, read from one TOML file.
//!
//! Parsing has two steps. Serde rejects unknown keys and wrong types, quoting the line. Validation
//! then rejects values out of range and keys that do not apply to a fault's kind. Code that
//! receives a [`Scenario`] can therefore convert its numbers without further checks.
//!
//! # Keys
//!
//! These are the defaults:
//!
//! ```toml
//! seed = 1                          # determines the load and the emulator's random choices
//! warmup_s = 5                      # under load, not measured; fault times count from its end
//! duration_s = 60
//! replicas = 6                      # or 3; of six, 0-1, 2-3 and 4-5 are in zones 0, 1 and 2
//! verify_history = false            # also checks the exports, past balances and retries of every replica
//!
//! [network]
//! zone_rtt_ms = [2.0, 2.0, 2.0]     # zone pairs 0-1, 0-2, 1-2; no added delay inside a zone
//! jitter_ms = 0.2                   # up to this much more, in each direction between zones
//! mtu = 1500
//! # backup_ingress_mib_s = 56       # caps what the target of a `backup` fault receives from then on
//! # replica_egress_mbit_s = 500     # caps all that each replica sends, behind a 20 ms drop-tail queue
//!
//! [cluster]                         # any key of [protocol] or [storage] in the replica configuration
//! # checkpoint_interval_mib = 256   # log bytes between checkpoints
//! # log_retention_mib = 512         # log bytes kept before the latest checkpoint
//!
//! # [archive]                       # without this table, the cluster has no archive
//! # local_budget_mib = 2_700        # shrinks in proportion to the transfers of a scaled run
//!
//! # [groups]                        # without this table, the load goes to one cluster
//! # count = 768                     # ledgers; client i uses ledger i % count
//! # zipf_exponent = 1.0             # their skew; 0 is uniform
//! # name_prefix = "bench/"          # followed by the index
//!
//! [load]
//! accounts = 40_000_000
//! transfers_per_s = 150_000
//! batch_sizes = [[1, 10, 60], [11, 500, 35], [501, 8000, 5]]   # [min, max, weight]
//! clients = 120                     # sessions, each on its own connections
//! client_zones = [0, 1, 2]          # client i is in client_zones[i % length]
//! zipf_exponent = 1.0               # account skew; 0 is uniform
//! limited_account_fraction = 0.2    # cannot overdraw, so some results depend on order
//! duplicate_fraction = 0.001        # batches that another client submits again, up to 30 s later
//! id_delay_ms = [0, 0]              # each id's time precedes its send time by a uniform draw from this range
//! id_history = 0                    # transfers loaded before the run
//! id_history_age_s = 72_000         # their id times ascend evenly over this time
//! exporters = 0                     # clients that export the id_history again and again, at full speed
//! hold_fraction = 0.0               # transfers that open a hold of 30 s: 80% are posted, half of them in part, 10% voided and 10% expire;
//!                                   # one batch follows each batch within 20 s with its posts and voids, which count in transfers_per_s
//! reference_fraction = 0.0          # transfers with a random unique reference; 0.1% of them are sent again under a new id
//! balance_reads_per_s = 0           # linearizable, open loop, 100 accounts per call, with the skew of the transfers
//! statements_per_s = 0              # open loop; the latest 20 transfers of a uniformly drawn account
//!
//! [expect]                          # bounds on report figures, such as p99_ms = { max = 10 }
//! ```
//!
//! # Faults
//!
//! Each `[[faults]]` table has `at_s`, `kind` and usually `target`. The fault is undone after `for_s`, or else when the load
//! ends. It repeats with `every_s` and `count`, and faults may overlap.
//!
//! | `kind` | Keys | Effect |
//! |---|---|---|
//! | `kill` | `until_lag_ops`, `disk`, `copy_at_s` | Sends SIGKILL. The restart waits until `until_lag_ops` more ops have committed. |
//! | `kill_with_backlog` | `uncommitted_ops` | Cuts off the next two primaries and stalls the disks of the other three backups, until those hold that many uncommitted ops or 20 s have passed. It then kills the primary and undoes the rest. |
//! | `pause` | | Sends SIGSTOP. |
//! | `drop` | `peers`, `probability`, `one_way`, `mean_burst_packets` | Drops packets from `peers` (default `all`) to the target with `probability` (default 1), and in the other direction unless `one_way = true`. |
//! | `flap` | `peers`, `down_ms`, `up_ms` | Alternates between total loss and none. |
//! | `corrupt` | `probability` | Flips a bit in packets to the target, or truncates them. |
//! | `slow_disk` | `delay_ms` | Delays each synchronous write. |
//! | `mtu` | `bytes` | Silently drops larger IP packets to and from the target. |
//! | `backup` | | Backs up the running target. After the run, that backup is restored and compared with the reference ledger. |
//! | `load` | `factor` | Multiplies the offered load. |
//! | `upgrade` | | Restarts each replica in turn with the next state machine version. |
//! | `replace` | | Replaces each replica in turn by an empty one. It cannot be combined with other faults. |
//! | `restore` | | Stops the load, completes the backup, deletes all other data, and continues on a restored cluster. The scenario's time stands still meanwhile. |
//!
//! The last four kinds have no target. The others resolve theirs when the fault starts:
//!
//! | `target` | Nodes |
//! |---|---|
//! | `primary` | The primary. During a view change, the fault waits for the next one. |
//! | `backup` | The next running replica after the primary that is in another zone |
//! | `primary_zone`, `backup_zone` | The replicas of that zone, but not its clients |
//! | `replicas`, `clients`, `all` | All nodes of that kind |
//!
//! | `disk` | What happens to the data directory before the restart |
//! |---|---|
//! | `erase` | It is emptied. |
//! | `old_copy` | It is replaced by what a crash at about `copy_at_s` would have left. The target must resolve to the same replicas then and at `at_s`, and the copy must finish in between. |
//! | `corrupt` | 100 used blocks get random bytes. One copy of the superblock stays intact. |
//!
//! # A deployment
//!
//! A scenario with a `[groups]` table runs on the deployment of `--config`, as on an existing cluster. It creates that many
//! ledgers, each with `replicas` replicas and `load.accounts` accounts, divides `load.transfers_per_s` among them by Zipf's
//! law, and verifies each. `load.clients` must be a multiple of their number. Holds, scheduled reads and exports are not
//! available.

mod fault;
mod groups;
mod phase;
mod scale;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize};

pub use self::fault::{DiskChange, Fault, FaultKind, Target};
pub use self::groups::Groups;
pub(crate) use self::phase::Phase;
pub use self::scale::Scale;
use crate::faults::Topology;
use crate::report::Metrics;

/// The number of zones in every scenario.
pub const ZONE_COUNT: usize = 3;
/// The default and largest number of replicas.
pub const REPLICA_COUNT: usize = 6;
/// The largest number of transfers in one request.
pub const MAX_BATCH_SIZE: u32 = 8000;

const MAX_DURATION_S: f64 = 86_400.0;
const MAX_ID_DELAY_MS: u64 = 365 * 86_400_000;

/// Why a scenario cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    /// The file cannot be read.
    #[error("cannot read {path}")]
    Read {
        /// The file.
        path: PathBuf,
        /// The cause.
        source: std::io::Error,
    },
    /// The text is not TOML, or has an unknown key or a value of the wrong type.
    #[error("{0}")]
    Syntax(String),
    /// A value is out of range, or a key is missing or does not apply.
    #[error("`{key}` {problem}")]
    Invalid {
        /// The path of the key, such as `faults[0].for_s`.
        key: String,
        /// What is wrong with it.
        problem: String,
    },
}

/// The contents of a scenario file. The module documentation lists the keys.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// Determines the load and the emulator's random choices.
    pub seed: u64,
    /// The time under load before the measured time.
    pub warmup_s: f64,
    /// The measured time.
    pub duration_s: f64,
    /// The number of replicas: one or two in each zone.
    pub replicas: usize,
    /// Whether the exports, past balances and retries of every replica are checked after the load. It is off because
    /// every replica then exports all transfers. Turn it on to test the history (`journal/book-of-record-check.md`).
    pub verify_history: bool,
    /// The emulated network.
    pub network: Network,
    /// Overrides of the replicas' default configuration.
    pub cluster: toml::Table,
    /// Gives the cluster an archive.
    pub archive: Option<Archive>,
    /// Divides the load among many ledgers of a deployment.
    pub groups: Option<Groups>,
    /// The offered load.
    pub load: Load,
    /// The fault schedule.
    pub faults: Vec<Fault>,
    /// Bounds on the report's metrics, by key.
    pub expect: BTreeMap<String, Bounds>,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            seed: 1,
            warmup_s: 5.0,
            duration_s: 60.0,
            replicas: REPLICA_COUNT,
            verify_history: false,
            network: Network::default(),
            cluster: toml::Table::new(),
            archive: None,
            groups: None,
            load: Load::default(),
            faults: Vec::new(),
            expect: BTreeMap::new(),
        }
    }
}

/// The `[network]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    /// The round-trip times of the zone pairs 0-1, 0-2 and 1-2.
    #[serde(deserialize_with = "deserialize_triple")]
    pub zone_rtt_ms: [f64; 3],
    /// The random variation of the delay between zones.
    pub jitter_ms: f64,
    /// The largest IP packet, in bytes.
    pub mtu: u16,
    /// Caps what the target of a `backup` fault receives.
    pub backup_ingress_mib_s: Option<f64>,
    /// Caps all that each replica sends.
    pub replica_egress_mbit_s: Option<f64>,
}

impl Default for Network {
    fn default() -> Self {
        Self {
            zone_rtt_ms: [2.0; 3],
            jitter_ms: 0.2,
            mtu: 1500,
            backup_ingress_mib_s: None,
            replica_egress_mbit_s: None,
        }
    }
}

/// The `[archive]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Archive {
    /// The size of the history that each replica keeps on its disk.
    pub local_budget_mib: u64,
}

/// The `[load]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    /// The number of accounts.
    pub accounts: u64,
    /// The mean offered rate.
    pub transfers_per_s: f64,
    /// The distribution of batch sizes, as `(min, max, weight)`.
    #[serde(deserialize_with = "deserialize_triples")]
    pub batch_sizes: Vec<(u32, u32, f64)>,
    /// The number of sessions.
    pub clients: usize,
    /// Client `i` is in zone `client_zones[i % length]`.
    pub client_zones: Vec<usize>,
    /// The skew of account popularity; 0 is uniform.
    pub zipf_exponent: f64,
    /// The fraction of accounts that cannot be overdrawn.
    pub limited_account_fraction: f64,
    /// The fraction of batches that another client submits again.
    pub duplicate_fraction: f64,
    /// The range of the time by which each id's time precedes its first send time.
    #[serde(deserialize_with = "deserialize_pair")]
    pub id_delay_ms: [u64; 2],
    /// The number of transfers that are loaded before the run.
    pub id_history: u64,
    /// The age of the oldest of those ids.
    pub id_history_age_s: u32,
    /// The number of clients that export the `id_history` repeatedly during the load, at full speed.
    pub exporters: usize,
    /// The fraction of transfers that open a hold. Their posts and voids count in `transfers_per_s`.
    pub hold_fraction: f64,
    /// The fraction of transfers with a unique reference.
    pub reference_fraction: f64,
    /// The rate of accounts that are read, in calls of 100.
    pub balance_reads_per_s: f64,
    /// The rate of statements.
    pub statements_per_s: f64,
}

impl Default for Load {
    fn default() -> Self {
        Self {
            accounts: 40_000_000,
            transfers_per_s: 150_000.0,
            batch_sizes: vec![(1, 10, 60.0), (11, 500, 35.0), (501, 8000, 5.0)],
            clients: 120,
            client_zones: vec![0, 1, 2],
            zipf_exponent: 1.0,
            limited_account_fraction: 0.2,
            duplicate_fraction: 0.001,
            id_delay_ms: [0, 0],
            id_history: 0,
            id_history_age_s: 72_000,
            exporters: 0,
            hold_fraction: 0.0,
            reference_fraction: 0.0,
            balance_reads_per_s: 0.0,
            statements_per_s: 0.0,
        }
    }
}

/// An inclusive range in the `[expect]` table.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bounds {
    /// The lowest value that passes.
    pub min: Option<f64>,
    /// The highest value that passes.
    pub max: Option<f64>,
}

impl Scenario {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ScenarioError> {
        let text = std::fs::read_to_string(path)
            .map_err(|source| ScenarioError::Read { path: path.to_owned(), source })?;
        Self::parse(&text)
    }

    /// Parses and validates the text of a scenario file.
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        let scenario: Self = vsrlog::parse_toml(text.as_bytes()).map_err(ScenarioError::Syntax)?;
        scenario.validate()?;
        Ok(scenario)
    }

    pub(crate) fn get_topology(&self) -> Topology {
        Topology { voter_count: self.replicas }
    }

    /// Returns `warmup_s`.
    pub fn get_warmup(&self) -> Duration {
        Duration::from_secs_f64(self.warmup_s)
    }

    /// Returns the time from the start of the warm-up to the end of the load.
    pub fn get_load_duration(&self) -> Duration {
        Duration::from_secs_f64(self.warmup_s + self.duration_s)
    }

    /// Returns the load factor as a step function: `(time, factor)` pairs in ascending order of
    /// seconds since the start of the warm-up, beginning at 0.
    pub fn get_load_steps(&self) -> Vec<(f64, f64)> {
        let mut intervals = Vec::new();
        for fault in self.faults.iter().filter(|fault| fault.kind == FaultKind::Load) {
            for start_s in fault.get_start_times_s().map(|at_s| self.warmup_s + at_s) {
                let end_s = start_s + fault.for_s.unwrap_or(f64::INFINITY);
                intervals.push((start_s..end_s, fault.factor.unwrap_or(1.0)));
            }
        }
        let mut times: Vec<f64> = (intervals.iter())
            .flat_map(|(interval, _)| [interval.start, interval.end])
            .filter(|&time| time < self.warmup_s + self.duration_s)
            .chain([0.0])
            .collect();
        times.sort_by(f64::total_cmp);
        times.dedup();
        let get_factor = |time: f64| {
            let active = intervals.iter().filter(|(interval, _)| interval.contains(&time));
            active.map(|(_, factor)| factor).product()
        };
        times.into_iter().map(|time| (time, get_factor(time))).collect()
    }

    /// Returns the mean number of transfers in a run, including the warm-up and the id history.
    pub fn estimate_transfer_count(&self) -> f64 {
        let steps = self.get_load_steps();
        let ends = steps.iter().skip(1).map(|step| step.0).chain([self.warmup_s + self.duration_s]);
        let weighted_s: f64 =
            steps.iter().zip(ends).map(|((start, factor), end)| (end - start) * factor).sum();
        weighted_s * self.load.transfers_per_s + self.load.id_history as f64
    }

    /// The checks of exports, of backups and of a shortened id window know no expiries.
    pub(crate) fn validate_holds(&self) -> Result<(), ScenarioError> {
        let has_backup = self.has_fault(FaultKind::Backup) || self.has_fault(FaultKind::Restore);
        if self.load.hold_fraction > 0.0
            && (self.verify_history || self.archive.is_some() || has_backup)
        {
            return reject_key(
                "load.hold_fraction",
                "cannot be combined with verify_history, an archive or a backup",
            );
        }
        Ok(())
    }

    fn validate_replica_count(&self) -> Result<(), ScenarioError> {
        let count = self.replicas;
        if ![ZONE_COUNT, REPLICA_COUNT].contains(&count) {
            return reject_key("replicas", format!("is {count}, but must be 3 or 6"));
        }
        if count < REPLICA_COUNT && self.has_fault(FaultKind::KillWithBacklog) {
            return reject_key("replicas", format!("is {count}, but kill_with_backlog needs 6"));
        }
        Ok(())
    }

    /// Returns whether the links inside a zone bypass the emulator, because it would do nothing to their
    /// packets. Any fault that stops or replaces a process keeps them in it, where that is silent.
    pub(crate) fn has_direct_links(&self) -> bool {
        use FaultKind::{Backup, Load, Pause, SlowDisk};
        let Network { mtu, backup_ingress_mib_s, replica_egress_mbit_s, .. } = self.network;
        mtu == Network::default().mtu
            && backup_ingress_mib_s.or(replica_egress_mbit_s).is_none()
            && self
                .faults
                .iter()
                .all(|fault| matches!(fault.kind, Backup | Load | Pause | SlowDisk))
    }

    pub(crate) fn has_fault(&self, kind: FaultKind) -> bool {
        self.faults.iter().any(|fault| fault.kind == kind)
    }

    fn validate(&self) -> Result<(), ScenarioError> {
        check_range("warmup_s", self.warmup_s, 0.0..=MAX_DURATION_S)?;
        check_range("duration_s", self.duration_s, 0.1..=MAX_DURATION_S)?;
        self.validate_replica_count()?;
        self.network.validate()?;
        self.load.validate()?;
        let budget_mib = self.archive.as_ref().map(|archive| archive.local_budget_mib);
        check_optional_range("archive.local_budget_mib", budget_mib, 1..=1 << 40)?;
        for (index, fault) in self.faults.iter().enumerate() {
            fault.validate(&format!("faults[{index}]"), self.duration_s)?;
            // The targets of other faults are resolved among the first replicas.
            if fault.kind == FaultKind::Replace && self.faults.len() > 1 {
                return reject_key(&format!("faults[{index}]"), "must be the only fault");
            }
        }
        if self.load.exporters > 0 && self.has_fault(FaultKind::Restore) {
            return reject_key("load.exporters", "cannot be combined with a restore");
        }
        self.validate_holds()?;
        self.validate_groups()?;
        let known_keys = Metrics::default().to_map();
        for (name, bounds) in &self.expect {
            let key = format!("expect.{name}");
            if !known_keys.contains_key(name) {
                let names = known_keys.keys().cloned().collect::<Vec<_>>().join(", ");
                return reject_key(&key, format!("is not a figure of the report: {names}"));
            }
            if bounds.min.is_none() && bounds.max.is_none() {
                return reject_key(&key, "needs `min` or `max`");
            }
            let (min, max) = (bounds.min.unwrap_or(f64::MIN), bounds.max.unwrap_or(f64::MAX));
            if (min..=max).is_empty() {
                return reject_key(&key, format!("allows no value: {bounds}"));
            }
        }
        Ok(())
    }
}

impl Network {
    fn validate(&self) -> Result<(), ScenarioError> {
        for rtt_ms in self.zone_rtt_ms {
            check_range("network.zone_rtt_ms", rtt_ms, 0.0..=2000.0)?;
        }
        check_range("network.jitter_ms", self.jitter_ms, 0.0..=2000.0)?;
        // QUIC needs 1,200 bytes of UDP payload.
        check_range("network.mtu", self.mtu, 1280..=9000)?;
        let egress = self.replica_egress_mbit_s;
        check_optional_range("network.replica_egress_mbit_s", egress, 1.0..=1e6)?;
        check_optional_range("network.backup_ingress_mib_s", self.backup_ingress_mib_s, 0.1..=1e6)
    }
}

impl Load {
    /// Returns the mean number of transfers in a batch.
    pub fn get_mean_batch_size(&self) -> f64 {
        let sizes = self.batch_sizes.iter();
        let total_weight: f64 = sizes.clone().map(|&(_, _, weight)| weight).sum();
        sizes.map(|&(min, max, weight)| f64::from(min + max) / 2.0 * weight / total_weight).sum()
    }

    /// Returns the zone of the client with index `client`.
    pub fn get_client_zone(&self, client: usize) -> usize {
        self.client_zones[client % self.client_zones.len()]
    }

    fn validate(&self) -> Result<(), ScenarioError> {
        check_range("load.accounts", self.accounts, 2..=u64::from(u32::MAX))?;
        check_range("load.transfers_per_s", self.transfers_per_s, 1.0..=1e9)?;
        if self.batch_sizes.is_empty() {
            return reject_key("load.batch_sizes", "is empty");
        }
        for (index, &(min, max, weight)) in self.batch_sizes.iter().enumerate() {
            check_range(&format!("load.batch_sizes[{index}].min"), min, 1..=MAX_BATCH_SIZE)?;
            check_range(&format!("load.batch_sizes[{index}].max"), max, min..=MAX_BATCH_SIZE)?;
            check_range(&format!("load.batch_sizes[{index}].weight"), weight, 1e-6..=1e9)?;
        }
        check_range("load.clients", self.clients, 1..=100_000)?;
        if self.client_zones.is_empty() {
            return reject_key("load.client_zones", "is empty");
        }
        for &zone in &self.client_zones {
            check_range("load.client_zones", zone, 0..=ZONE_COUNT - 1)?;
        }
        check_range("load.hold_fraction", self.hold_fraction, 0.0..=0.5)?;
        check_range(
            "load.reference_fraction",
            self.reference_fraction,
            0.0..=1.0 - self.hold_fraction,
        )?;
        check_range("load.balance_reads_per_s", self.balance_reads_per_s, 0.0..=1e9)?;
        check_range("load.statements_per_s", self.statements_per_s, 0.0..=1e7)?;
        check_range("load.zipf_exponent", self.zipf_exponent, 0.0..=10.0)?;
        check_range("load.limited_account_fraction", self.limited_account_fraction, 0.0..=1.0)?;
        check_range("load.duplicate_fraction", self.duplicate_fraction, 0.0..=1.0)?;
        let [min_delay_ms, max_delay_ms] = self.id_delay_ms;
        check_range("load.id_delay_ms[0]", min_delay_ms, 0..=MAX_ID_DELAY_MS)?;
        check_range("load.id_delay_ms[1]", max_delay_ms, min_delay_ms..=MAX_ID_DELAY_MS)?;
        check_range("load.exporters", self.exporters, 0..=64)?;
        if self.exporters > 0 && self.id_history == 0 {
            return reject_key("load.exporters", "needs an `id_history` to export");
        }
        check_range("load.id_history_age_s", self.id_history_age_s, 0..=86_400)?;
        check_range("load.id_history", self.id_history, 0..=100_000_000_000)
    }
}

impl Bounds {
    /// Returns whether `value` is within the bounds.
    pub fn contains(&self, value: f64) -> bool {
        self.min.is_none_or(|min| value >= min) && self.max.is_none_or(|max| value <= max)
    }
}

impl Display for Bounds {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let limits = [("min", self.min), ("max", self.max)].into_iter();
        let limits = limits.filter_map(|(name, limit)| Some(format!("{name} = {}", limit?)));
        formatter.write_str(&limits.collect::<Vec<_>>().join(", "))
    }
}

/// `toml` ignores the surplus items of an array that it reads into a type of fixed length.
fn convert_tuple<T: DeserializeOwned, E: Error>(
    items: Vec<toml::Value>,
    length: usize,
) -> Result<T, E> {
    if items.len() != length {
        return Err(E::invalid_length(items.len(), &format!("{length} items").as_str()));
    }
    toml::Value::Array(items).try_into().map_err(|error| E::custom(error.message()))
}

fn deserialize_pair<'a, D: Deserializer<'a>>(input: D) -> Result<[u64; 2], D::Error> {
    convert_tuple(Vec::deserialize(input)?, 2)
}

fn deserialize_triple<'a, D: Deserializer<'a>, T: DeserializeOwned>(
    input: D,
) -> Result<T, D::Error> {
    convert_tuple(Vec::deserialize(input)?, 3)
}

fn deserialize_triples<'a, D: Deserializer<'a>, T: DeserializeOwned>(
    input: D,
) -> Result<Vec<T>, D::Error> {
    Vec::deserialize(input)?.into_iter().map(|items| convert_tuple(items, 3)).collect()
}

fn reject_key(key: &str, problem: impl Into<String>) -> Result<(), ScenarioError> {
    Err(ScenarioError::Invalid { key: key.to_owned(), problem: problem.into() })
}

fn check_range<T: PartialOrd + Display>(
    key: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), ScenarioError> {
    if range.contains(&value) {
        return Ok(());
    }
    reject_key(key, format!("is {value}, but must be from {} to {}", range.start(), range.end()))
}

fn check_optional_range<T: PartialOrd + Display>(
    key: &str,
    value: Option<T>,
    range: RangeInclusive<T>,
) -> Result<(), ScenarioError> {
    value.map_or(Ok(()), |value| check_range(key, value, range))
}
