//! Runs a scenario's fault schedule. Each occurrence of a fault is one task, which waits for its
//! start, resolves its target, applies its effects, waits for its end and undoes them.
//!
//! A fault that is still active when the load has ended is undone then, because verification needs
//! all replicas. That does not count toward `catch_up_s`.

mod backup;
mod membership;
mod network;
mod target;
mod trimming;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::{Mutex, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, sleep_until};
use vsrlog::storage::LogHead;
use vsrlog_format::quorum::Membership;
use vsrlog_format::types::Epoch;

pub use self::membership::NEXT_VERSION_ARGUMENT;
pub(crate) use self::network::build_initial_rules;
use self::network::{Impairment, Loss};
pub(crate) use self::target::Topology;
use self::target::{Roles, list_nodes, list_replicas};
use crate::emulator::Node;
use crate::injector::{Effect, Injector, STALL, data_directory};
use crate::launcher::ReplicaProcesses;
use crate::monitor::{Monitor, POLL_INTERVAL};
use crate::scenario::{DiskChange, Fault, FaultKind, Phase, REPLICA_COUNT, Scenario, Target};

const CORRUPTED_BLOCK_COUNT: usize = 100;
/// After this long, `kill_with_backlog` kills the primary with whatever backlog there is.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(20);
/// Ingress limits outlast their faults, so they have their own ids, from this one on.
const FIRST_INGRESS_LIMIT_ID: usize = usize::MAX - REPLICA_COUNT;

/// What one occurrence of a fault did. Times count from the start of the warm-up.
#[derive(Clone, Debug)]
pub(crate) struct FaultRecord {
    pub(crate) kind: FaultKind,
    pub(crate) replicas: Vec<usize>,
    pub(crate) start: Duration,
    pub(crate) end: Duration,
    /// Each replica that has to catch up, and the time from which that counts.
    pub(crate) catch_up_starts: Vec<(usize, Duration)>,
    pub(crate) backlog: Option<Backlog>,
    pub(crate) lag_ops: Option<u64>,
    pub(crate) has_changed_disk: bool,
    /// How the occurrence differed from what the scenario specifies.
    pub(crate) deviation: Option<String>,
}

impl FaultRecord {
    /// Returns the record of an occurrence that has just started.
    pub(crate) fn new(kind: FaultKind, replicas: Vec<usize>, start: Duration) -> Self {
        Self {
            kind,
            replicas,
            start,
            end: start,
            catch_up_starts: Vec::new(),
            backlog: None,
            lag_ops: None,
            has_changed_disk: false,
            deviation: None,
        }
    }
}

/// The state at the kill of a `kill_with_backlog`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Backlog {
    pub(crate) stall_start: Duration,
    pub(crate) uncommitted_ops: u64,
    pub(crate) cut_backups: [usize; 2],
    /// The highest head of the connected backups.
    pub(crate) head: LogHead,
}

/// All that faults act on.
pub(crate) struct Scheduler {
    pub(crate) scenario: Arc<Scenario>,
    pub(crate) phase: Phase,
    pub(crate) injector: Arc<Injector>,
    pub(crate) processes: Arc<ReplicaProcesses>,
    pub(crate) monitor: Arc<Monitor>,
    pub(crate) data_directories: Vec<PathBuf>,
    pub(crate) backup_directory: PathBuf,
    /// Held by the active `backup`, because a repository has one writer.
    pub(crate) backup_lock: Mutex<()>,
    /// Has the replicas' own addresses, and the operator's certificate.
    pub(crate) operator_config: vsrlog::Config,
    /// The start of the warm-up.
    pub(crate) origin: Instant,
    /// Becomes `true` when all faults must be undone.
    pub(crate) is_over: watch::Receiver<bool>,
    /// The occurrences with an end of their own that have not been undone yet.
    pub(crate) unfinished_count: Arc<AtomicUsize>,
    pub(crate) waits_for_trimming: bool,
    /// Held by the active `kill` if `waits_for_trimming`.
    pub(crate) kill_lock: Mutex<()>,
    pub(crate) announce: Box<dyn Fn(String) + Send + Sync>,
}

/// One occurrence of a fault while it runs.
struct Occurrence<'a> {
    scheduler: &'a Scheduler,
    id: usize,
    fault: &'a Fault,
    record: FaultRecord,
}

impl Scheduler {
    /// Runs all faults of the phase, and returns their records in order of time when all are undone.
    pub(crate) async fn run_faults(self) -> anyhow::Result<Vec<FaultRecord>> {
        let scheduler = Arc::new(self);
        let mut tasks = JoinSet::new();
        for (fault, at_s) in scheduler.scenario.iter_occurrences(scheduler.phase) {
            let (scheduler, fault, id) = (Arc::clone(&scheduler), fault.clone(), tasks.len());
            tasks.spawn(async move {
                let result = scheduler.run_fault(id, &fault, at_s).await;
                scheduler.unfinished_count.fetch_sub(fault.has_end().into(), Ordering::Relaxed);
                result.with_context(|| format!("the {} fault at {at_s} s failed", fault.kind))
            });
        }
        let mut records = Vec::new();
        while let Some(result) = tasks.join_next().await {
            records.push(result??);
        }
        records.sort_by_key(|record| record.start);
        Ok(records)
    }

    async fn run_fault(&self, id: usize, fault: &Fault, at_s: f64) -> anyhow::Result<FaultRecord> {
        let (mut old_copies, mut deviation) = (None, None);
        if let Some(copy_at_s) = fault.copy_at_s {
            self.sleep_until_s(copy_at_s).await;
            old_copies = Some(self.copy_directories(fault).await?);
            let late_s = self.origin.elapsed().as_secs_f64() - self.scenario.warmup_s - at_s;
            deviation = (late_s > 0.0).then(|| format!("the copy ended {late_s:.1} s after at_s"));
        }
        self.sleep_until_s(at_s).await;
        let mut _kill_guard = None;
        if self.waits_for_trimming && fault.kind == FaultKind::Kill {
            _kill_guard = self.run_until_over(self.wait_for_trimmed_logs()).await;
        }
        let (targets, peers) = self.resolve_targets(fault).await?;
        let record = FaultRecord {
            has_changed_disk: fault.disk.is_some(),
            deviation,
            ..FaultRecord::new(fault.kind, list_replicas(&targets), self.origin.elapsed())
        };
        let mut occurrence = Occurrence { scheduler: self, id, fault, record };
        if let Some((replicas, _)) = &old_copies {
            occurrence.use_copied_replicas(replicas);
        }
        occurrence.limit_ingress()?;
        occurrence.announce_step("starts");
        let probability = fault.probability.unwrap_or(1.0);
        let is_one_way = fault.one_way.unwrap_or(false);
        let delay = Duration::from_millis(fault.delay_ms.unwrap_or(0));
        let is_on_schedule = match fault.kind {
            FaultKind::Kill => occurrence.kill_replicas(old_copies.unwrap_or_default().1).await?,
            FaultKind::KillWithBacklog => occurrence.kill_with_backlog().await?,
            FaultKind::Pause => {
                occurrence.hold_effects(occurrence.map_replicas(Effect::Pause)).await?
            }
            FaultKind::SlowDisk => {
                let effects = occurrence.map_replicas(|replica| Effect::DelayDisk(replica, delay));
                occurrence.hold_effects(effects).await?
            }
            FaultKind::Drop => {
                let loss = Loss { probability, mean_burst_packets: fault.mean_burst_packets };
                let impairment = Impairment::Drop { targets, peers, loss, is_one_way };
                occurrence.hold_effects(vec![impairment.into_effect()]).await?
            }
            FaultKind::Flap => {
                let outage = Impairment::Drop { targets, peers, loss: Loss::TOTAL, is_one_way };
                occurrence.flap_links(outage.into_effect()).await?
            }
            FaultKind::Corrupt => {
                let impairment = Impairment::Corrupt { targets, probability };
                occurrence.hold_effects(vec![impairment.into_effect()]).await?
            }
            FaultKind::Mtu => {
                let mtu = fault.bytes.expect("mtu was validated").into();
                let impairment = Impairment::LimitMtu { targets, mtu };
                occurrence.hold_effects(vec![impairment.into_effect()]).await?
            }
            FaultKind::Upgrade => occurrence.upgrade_replicas().await.map(|()| false)?,
            FaultKind::Replace => occurrence.replace_replicas().await.map(|()| false)?,
            FaultKind::Backup => occurrence.back_up_replica().await.map(|()| false)?,
            FaultKind::Restore => unreachable!("a restore is between two phases"),
            // The load's schedule already contains it.
            FaultKind::Load => occurrence.wait_for_end().await,
        };
        occurrence.undo_effects(is_on_schedule)
    }

    async fn sleep_until_s(&self, seconds_after_warmup: f64) {
        sleep_until((self.origin + self.scenario.get_offset(seconds_after_warmup)).into()).await;
    }

    /// Returns the output of `future`, or `None` if the load ends first.
    async fn run_until_over<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        let mut is_over = self.is_over.clone();
        tokio::select! {
            biased;
            output = future => Some(output),
            _ = is_over.wait_for(|&is_over| is_over) => None,
        }
    }

    /// Returns the nodes of `target` and `peers`. If they depend on the primary, waits for one.
    async fn resolve_targets(&self, fault: &Fault) -> anyhow::Result<(Vec<Node>, Vec<Node>)> {
        let is_running = |replica| self.processes.get_process_id(replica).is_some();
        let is_fixed = |target| matches!(target, Target::Replicas | Target::Clients | Target::All);
        let mut primary = 0;
        if !fault.target.into_iter().chain(fault.peers).all(is_fixed) {
            let find_primary = || self.monitor.find_primary().filter(|&index| is_running(index));
            primary = (self.monitor.wait_until("a primary", find_primary)).await?;
        }
        let roles = Roles::new(self.scenario.get_topology(), primary, is_running);
        let targets = fault.target.map_or(Vec::new(), |target| roles.resolve_target(target));
        Ok((targets, roles.resolve_target(fault.peers.unwrap_or(Target::All))))
    }

    /// Copies the data directories of the replicas that the target stands for now. Copying all six
    /// would take most of the disk's bandwidth.
    async fn copy_directories(&self, fault: &Fault) -> anyhow::Result<(Vec<usize>, Vec<PathBuf>)> {
        let replicas = list_replicas(&self.resolve_targets(fault).await?.0);
        let mut copies = Vec::new();
        for &replica in &replicas {
            let directory = self.data_directories[replica].clone();
            let copy = spawn_blocking(move || data_directory::copy_directory(&directory)).await?;
            copies
                .push(copy.with_context(|| format!("cannot copy the data of replica {replica}"))?);
        }
        Ok((replicas, copies))
    }
}

/// The methods that return a `bool` run the fault up to its end. They return `false` if the end of
/// the load, and not the fault's own keys, ended it.
impl Occurrence<'_> {
    fn announce_step(&self, step: &str) {
        let FaultRecord { kind, replicas, .. } = &self.record;
        let time_s =
            self.scheduler.origin.elapsed().as_secs_f64() - self.scheduler.scenario.warmup_s;
        let target = self.fault.target.map(|target| format!(" of {target} {replicas:?}"));
        (self.scheduler.announce)(format!(
            "at {time_s:.1} s: {kind}{} {step}",
            target.unwrap_or_default()
        ));
    }

    fn check_load_is_running(&mut self) {
        if self.scheduler.origin.elapsed() > self.scheduler.phase.end {
            self.record.deviation = Some("it ended after the load".to_owned());
        }
    }

    fn map_replicas(&self, create_effect: impl Fn(usize) -> Effect) -> Vec<Effect> {
        self.record.replicas.iter().copied().map(create_effect).collect()
    }

    fn set_effects(&self, effects: Vec<Effect>) -> anyhow::Result<()> {
        self.scheduler.injector.set_effects(self.id, effects)
    }

    fn use_copied_replicas(&mut self, replicas: &[usize]) {
        if self.record.replicas != replicas {
            self.record.deviation = Some(format!(
                "the target was {replicas:?} at copy_at_s and {:?} at at_s; the former was used",
                self.record.replicas
            ));
            self.record.replicas = replicas.to_vec();
        }
    }

    fn limit_ingress(&self) -> anyhow::Result<()> {
        if let Some(mib_per_s) = self.scheduler.scenario.network.backup_ingress_mib_s
            && self.fault.target == Some(Target::Backup)
        {
            let replica = self.record.replicas[0];
            let effect = Impairment::LimitIngress { replica, mib_per_s }.into_effect();
            self.scheduler.injector.set_effects(FIRST_INGRESS_LIMIT_ID + replica, vec![effect])?;
        }
        Ok(())
    }

    async fn wait_for_end(&self) -> bool {
        let start = self.scheduler.origin + self.record.start;
        let timer = async {
            match self.fault.for_s {
                Some(for_s) => sleep_until((start + Duration::from_secs_f64(for_s)).into()).await,
                None => std::future::pending().await,
            }
        };
        self.scheduler.run_until_over(timer).await.is_some()
    }

    async fn hold_effects(&self, effects: Vec<Effect>) -> anyhow::Result<bool> {
        self.set_effects(effects)?;
        Ok(self.wait_for_end().await)
    }

    async fn flap_links(&self, outage: Effect) -> anyhow::Result<bool> {
        let mut change_time = self.scheduler.origin + self.record.start;
        let alternate = async {
            loop {
                let down = (vec![outage.clone()], self.fault.down_ms);
                for (effects, length_ms) in [down, (Vec::new(), self.fault.up_ms)] {
                    self.set_effects(effects)?;
                    change_time += Duration::from_millis(length_ms.expect("flap was validated"));
                    sleep_until(change_time.into()).await;
                }
            }
        };
        tokio::select! {
            result = alternate => result,
            is_on_schedule = self.wait_for_end() => Ok(is_on_schedule),
        }
    }

    async fn kill_replicas(&mut self, old_copies: Vec<PathBuf>) -> anyhow::Result<bool> {
        let Scheduler { monitor, .. } = self.scheduler;
        self.set_effects(self.map_replicas(Effect::Kill))?;
        // A status from before the kill would overstate the lag.
        sleep(2 * POLL_INTERVAL).await;
        let commit_at_kill = monitor.get_highest_commit();
        self.change_disks(old_copies).await?;

        let mut is_on_schedule = true;
        if self.fault.for_s.is_some() || self.fault.until_lag_ops.is_none() {
            is_on_schedule = self.wait_for_end().await;
        }
        let get_lag_ops = || monitor.get_highest_commit().saturating_sub(commit_at_kill);
        let wait_for_lag = async {
            while get_lag_ops() < self.fault.until_lag_ops.unwrap_or(0) {
                sleep(POLL_INTERVAL).await;
            }
            if self.scheduler.waits_for_trimming {
                self.scheduler.wait_for_trimmed_gap().await;
            }
        };
        is_on_schedule &= self.scheduler.run_until_over(wait_for_lag).await.is_some();
        self.record.lag_ops = Some(get_lag_ops());
        Ok(is_on_schedule)
    }

    /// Waits until the killed processes have exited, and then applies the fault's `disk` key.
    async fn change_disks(&mut self, old_copies: Vec<PathBuf>) -> anyhow::Result<()> {
        let mut old_copies = old_copies.into_iter();
        for &replica in &self.record.replicas {
            let processes = Arc::clone(&self.scheduler.processes);
            let directory = self.scheduler.data_directories[replica].clone();
            let (change, old_copy) = (self.fault.disk, old_copies.next());
            let seed = self.scheduler.scenario.seed ^ (self.id * REPLICA_COUNT + replica) as u64;
            let change_disk = move || {
                processes.reap_replica(replica);
                match change {
                    None => Ok(()),
                    Some(DiskChange::Erase | DiskChange::OldCopy) => {
                        data_directory::replace_directory(&directory, old_copy.as_deref())?;
                        Ok(())
                    }
                    Some(DiskChange::Corrupt) => {
                        let rng = &mut SmallRng::seed_from_u64(seed);
                        data_directory::corrupt_blocks(&directory, CORRUPTED_BLOCK_COUNT, rng)
                    }
                }
            };
            let result = spawn_blocking(change_disk).await?;
            result.with_context(|| format!("cannot change the data of replica {replica}"))?;
        }
        Ok(())
    }

    async fn kill_with_backlog(&mut self) -> anyhow::Result<bool> {
        let Scheduler { monitor, origin, .. } = self.scheduler;
        let primary = self.record.replicas[0];
        // The next two primaries are the ones cut off, which is the hardest case: the view change
        // must either skip them or transfer the backlog to them.
        let membership =
            Membership::new(Epoch(0), self.scheduler.scenario.get_topology().list_replica_zones())?;
        let view = membership.find_next_view(vsrlog::View(0), vsrlog::ReplicaId(primary as u8));
        let backups = (1..REPLICA_COUNT as u32).map(|step| membership.get_primary(view + step));
        let backups: Vec<usize> = backups.map(|replica| replica.to_index()).collect();
        let (cut_backups, stalled_backups) = backups.split_at(2);

        let cut = Impairment::Drop {
            targets: cut_backups.iter().copied().map(Node::Replica).collect(),
            peers: list_nodes(REPLICA_COUNT).collect(),
            loss: Loss::TOTAL,
            is_one_way: false,
        };
        let stalls = stalled_backups.iter().map(|&replica| Effect::DelayDisk(replica, STALL));
        self.set_effects(stalls.chain([cut.into_effect()]).collect())?;

        let stall_start = self.record.start;
        let observe_backlog = || {
            let get_head = |&replica: &usize| monitor.get_latest(replica).map(|status| status.head);
            let heads = stalled_backups.iter().map(|replica| get_head(replica).unwrap_or_default());
            let lowest_op = heads.clone().map(|head| head.op.0).min().unwrap_or(0);
            Backlog {
                stall_start,
                cut_backups: [cut_backups[0], cut_backups[1]],
                uncommitted_ops: lowest_op.saturating_sub(monitor.get_highest_commit()),
                head: heads.max_by_key(LogHead::get_viewstamp).unwrap_or_default(),
            }
        };
        let wait_for_backlog = async {
            // Until the stall has reached every disk, statuses of different ages are not comparable.
            sleep(2 * POLL_INTERVAL).await;
            while Some(observe_backlog().uncommitted_ops) < self.fault.uncommitted_ops {
                sleep(Duration::from_millis(1)).await;
            }
        };
        self.scheduler
            .run_until_over(tokio::time::timeout(BACKLOG_TIMEOUT, wait_for_backlog))
            .await;
        self.record.backlog = Some(observe_backlog());
        if monitor.find_primary() != Some(primary) {
            self.record.deviation = Some("the primary was replaced before the kill".to_owned());
        }

        self.record.start = origin.elapsed();
        self.set_effects(vec![Effect::Kill(primary)])?;
        self.announce_step("kills");
        self.record.catch_up_starts =
            backups.iter().map(|&index| (index, self.record.start)).collect();
        self.change_disks(Vec::new()).await?;
        Ok(self.wait_for_end().await)
    }

    fn undo_effects(mut self, is_on_schedule: bool) -> anyhow::Result<FaultRecord> {
        let end = self.scheduler.origin.elapsed();
        self.set_effects(Vec::new())?;
        self.announce_step("ends");
        self.record.end = end;
        if is_on_schedule {
            self.record
                .catch_up_starts
                .extend(self.record.replicas.iter().map(|&index| (index, end)));
        }
        Ok(self.record)
    }
}
