//! Injects faults at random. Each schedule is a thread that injects one fault after another, so the
//! faults of different schedules overlap. Their effects are those of the harness's [`Injector`].
//!
//! Any number of replicas may be down or cut off, but only one disk at a time is erased, old or
//! damaged: the promises end there. A scheduler has either all replicas and their network, or one
//! replica of a cluster whose other replicas have schedulers of their own.

mod clock;
mod disk;
mod full_disk;
mod load;
mod membership;
mod network;
mod process;

use std::collections::BTreeSet;
use std::fmt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;
use vsrlog::{
    Client, ClientOptions, Config, Connector, ReplicaId, ReplicaStatus, Role, Standing, Wait,
};
use vsrlog_harness::emulator::{Emulator, Node, Rules};
use vsrlog_harness::injector::{Effect, Injector, OffsetClock};
use vsrlog_harness::launcher::{ReplicaProcesses, get_disk_usage_bytes};

pub(crate) use self::network::{CLIENTS, start_emulator};
use crate::history::Event;
use crate::run::Run;
use crate::{get_unix_time, print_event};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const WATCH_INTERVAL: Duration = Duration::from_millis(500);
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// Schedulers that share a cluster take turns of this length, by their wall clocks.
const TURN_DURATION_S: u64 = 10;
/// What a replica may write beside its log while its data is on a small file system.
const DISK_MARGIN_MIB: u64 = 256;
/// The id of the fault that keeps every replica down that is not a member of this scheduler.
const NON_MEMBER_FAULT_ID: usize = 0;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct FaultOptions {
    /// The typical duration of a fault. The intervals between faults are multiples of it
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u64).range(1..=3_600_000))]
    fault_duration_ms: u64,
    /// The timeout of each attempt of a handover or a membership change
    #[arg(long, default_value_t = 3_000)]
    operator_timeout_ms: u64,
    /// Inject only these faults, by their names in the report, with hyphens for spaces
    #[arg(long, value_delimiter = ',', value_parser = parse_fault_name)]
    faults: Vec<&'static str>,
    /// Do not inject these faults
    #[arg(long, value_delimiter = ',', value_parser = parse_fault_name)]
    skip_faults: Vec<&'static str>,
}

fn parse_fault_name(text: &str) -> Result<&'static str, String> {
    let names = CLUSTER_SCHEDULES.iter().flat_map(|(faults, _)| *faults).map(|(name, _)| *name);
    let spell_name = |name: &str| name.replace(' ', "-");
    names.clone().find(|name| spell_name(name) == text).ok_or_else(|| {
        format!("expected one of {:?}", names.map(spell_name).collect::<BTreeSet<_>>())
    })
}

impl FaultOptions {
    fn is_enabled(&self, name: &str) -> bool {
        let is_default = load::PLANTED_FAULTS.iter().all(|(planted, _)| *planted != name);
        let is_selected =
            if self.faults.is_empty() { is_default } else { self.faults.contains(&name) };
        is_selected && !self.skip_faults.contains(&name)
    }
}

/// A fault's name, and the function that injects it and undoes it.
type Fault = (&'static str, fn(&Scheduler, &mut Rng) -> Result<()>);

/// Faults, and the mean interval between them as a multiple of the typical duration.
type Schedule = (&'static [Fault], u64);

const CLUSTER_SCHEDULES: &[Schedule] = &[
    (process::FAULTS, 3),
    (process::FAULTS, 5),
    (process::POWER_FAULTS, 15),
    (network::FAULTS, 3),
    (network::PATH_FAULTS, 3),
    (disk::FAULTS, 3),
    (full_disk::FAULTS, 15),
    (clock::FAULTS, 3),
    (load::FAULTS, 5),
    (load::PLANTED_FAULTS, 5),
    (membership::FAULTS, 5),
    (membership::REPLACEMENT, 30),
];
const SINGLE_REPLICA_SCHEDULES: &[Schedule] =
    &[(process::FAULTS, 12), (disk::FAULTS, 5), (membership::FAULTS, 30)];

struct Replica {
    id: ReplicaId,
    zone: u8,
    data_directory: PathBuf,
}

/// The replicas that a scheduler runs.
pub(crate) enum Scope {
    /// All of them, behind an emulator that has `rules`, under a load of `transfers_per_s`.
    Cluster { emulator: Box<Emulator>, rules: Rules, transfers_per_s: u64 },
    /// One of a cluster whose other replicas have schedulers of their own.
    Replica(ReplicaId),
}

pub(crate) struct Scheduler {
    run: Arc<Run>,
    options: FaultOptions,
    config: Config,
    /// It bypasses the emulated network.
    operator: Client,
    injector: Injector,
    last_fault_id: AtomicUsize,
    /// Every replica of the configuration.
    replicas: Vec<Replica>,
    /// Their wall clocks. Empty if no clock fault is enabled.
    clocks: Vec<OffsetClock>,
    /// The scale of a link cap.
    transfers_per_s: u64,
    /// The free space with which a replica works normally.
    disk_headroom_mib: u64,
    /// The replicas that this scheduler runs. With the whole cluster, the others are spares.
    members: Mutex<BTreeSet<ReplicaId>>,
    /// The only member, if other schedulers share the cluster.
    single_replica: Option<ReplicaId>,
    /// Held from a disk fault until its replica is verified.
    disk_lock: Mutex<()>,
    /// Held during a change of the voters.
    membership_lock: Mutex<()>,
}

impl Scheduler {
    /// Starts the voters of `scope`. Their configurations and logs go to `output_directory`.
    pub(crate) fn start_replicas(
        run: Arc<Run>,
        options: FaultOptions,
        config: &Config,
        scope: Scope,
        output_directory: &Path,
        id_budget: u64,
    ) -> Result<Self> {
        let timeout = Duration::from_millis(options.operator_timeout_ms);
        let client_options = ClientOptions { timeout, socket_count: 1, ..ClientOptions::default() };
        let operator = Connector::new(&config.to_operator_config(), client_options)?
            .connect_in_background()?;
        let processes = ReplicaProcesses::new(output_directory)?;
        let (mut replicas, mut clocks) = (Vec::new(), Vec::new());
        let has_clock_faults = matches!(scope, Scope::Cluster { .. })
            && clock::FAULTS.iter().any(|(name, _)| options.is_enabled(name));
        for (id, replica) in config.iter_replica_ids().zip(&config.replicas) {
            let config_path = output_directory.join(format!("replica-{id}.toml"));
            match &scope {
                Scope::Cluster { emulator, .. } => {
                    let node = Node::Replica(id.to_index());
                    emulator.route_config(config, node).save(&config_path)?;
                }
                Scope::Replica(own_id) if *own_id == id => config.save(&config_path)?,
                Scope::Replica(_) => {}
            }
            let mut command = Command::new("/proc/self/exe");
            command.args(["start", "--no-http", "--config"]).arg(config_path);
            command.args([format!("--id-budget={id_budget}"), format!("--replica={id}")]);
            if has_clock_faults {
                let clock = OffsetClock::create()?;
                command = clock.attach_to(command);
                clocks.push(clock);
            }
            processes.add_replica(command);
            run.evidence
                .add_log(format!("replica {}", id.0), processes.get_log_path(id.to_index()));
            let data_directory = replica.data_directory.clone();
            replicas.push(Replica { id, zone: replica.zone, data_directory });
        }
        let (network, single_replica, transfers_per_s) = match scope {
            Scope::Cluster { emulator, rules, transfers_per_s } => {
                (Some((*emulator, rules)), None, transfers_per_s)
            }
            Scope::Replica(id) => (None, Some(id), 0),
        };
        let voters = (0..crate::VOTER_COUNT as u8).map(ReplicaId);
        let scheduler = Self {
            run,
            options,
            config: config.clone(),
            operator,
            injector: Injector::new(Arc::new(processes), network),
            last_fault_id: AtomicUsize::new(NON_MEMBER_FAULT_ID),
            replicas,
            clocks,
            transfers_per_s,
            disk_headroom_mib: config.storage.max_log_size_mib + DISK_MARGIN_MIB,
            members: Mutex::default(),
            single_replica,
            disk_lock: Mutex::default(),
            membership_lock: Mutex::default(),
        };
        scheduler.change_members(|members| {
            members.extend(voters.filter(|id| single_replica.is_none_or(|own_id| own_id == *id)));
        })?;
        Ok(scheduler)
    }

    /// Injects faults for `duration`, and returns when all are undone. With the whole cluster, it
    /// continues until each fault has occurred, so that a slow machine skips none.
    pub(crate) fn inject_faults(&self, duration: Duration) -> Result<()> {
        let deadline = Instant::now() + duration;
        let schedules = if self.is_shared() { SINGLE_REPLICA_SCHEDULES } else { CLUSTER_SCHEDULES };
        let mut rng = Rng::with_seed(self.run.get_seed());
        std::thread::scope(|scope| {
            let start_thread = |schedule| {
                let rng = rng.fork();
                scope.spawn(move || self.abort_on_error(self.run_schedule(schedule, deadline, rng)))
            };
            let threads: Vec<_> = schedules.iter().map(start_thread).collect();
            // A scheduler that lost power during a demotion has not undone it.
            self.abort_on_error(membership::restore_voters(self))?;
            threads.into_iter().try_for_each(|thread| thread.join().expect("a schedule panicked"))
        })?;
        membership::restore_voters(self)
    }

    /// Reports the crashes and the resource usage of the replicas until `is_done`.
    pub(crate) fn watch_replicas(&self, is_done: impl Fn() -> bool) -> Result<()> {
        while !is_done() {
            for exit in self.abort_on_error(self.injector.restart_crashed_replicas())? {
                let (replica, status) = (exit.replica as u8, exit.status.to_string());
                self.run.send_event(Event::Exit { replica, status }).wait();
            }
            for Replica { id, data_directory, .. } in self.list_members() {
                let memory_mib = self.injector.get_processes().get_rss_bytes(id.to_index()) >> 20;
                let disk_mib = get_disk_usage_bytes(data_directory) >> 20;
                self.run.send_event(Event::Usage { replica: id.0, memory_mib, disk_mib }).wait();
            }
            self.run.evidence.record_log_sizes();
            std::thread::sleep(WATCH_INTERVAL);
        }
        Ok(())
    }

    /// Logs how late the emulator was. A saturated one is a fault that nothing undoes.
    pub(crate) fn log_emulator_load(&self) {
        match self.injector.take_emulator_counters() {
            Ok(counters) => print_event(format_args!(
                "the emulator was {} µs late at the median and {} µs at p99, and had {} unintended drops",
                counters.lateness_p50_us,
                counters.lateness_p99_us,
                counters.packets.count_unintended_drops(),
            )),
            Err(error) => print_event(format_args!("the emulator has failed: {error}")),
        }
    }

    /// Applies `change` to the members, starts the new ones and kills the former ones.
    fn change_members(&self, change: impl FnOnce(&mut BTreeSet<ReplicaId>)) -> Result<()> {
        let mut members = self.members.lock().unwrap();
        change(&mut members);
        let others = self.replicas.iter().filter(|replica| !members.contains(&replica.id));
        let effects = others.map(|replica| Effect::Kill(replica.id.to_index())).collect();
        self.injector.set_effects(NON_MEMBER_FAULT_ID, effects)
    }

    /// Runs `action` while `effects` apply.
    fn run_with_effects<T>(
        &self,
        effects: Vec<Effect>,
        action: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let fault_id = self.last_fault_id.fetch_add(1, Ordering::Relaxed) + 1;
        self.injector.set_effects(fault_id, effects)?;
        let output = action()?;
        self.injector.set_effects(fault_id, Vec::new())?;
        Ok(output)
    }

    /// Kills `replica`, runs `action` once it has exited, and restarts it.
    fn run_while_stopped<T>(
        &self,
        replica: &Replica,
        action: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let index = replica.id.to_index();
        self.run_with_effects(vec![Effect::Kill(index)], || {
            self.injector.get_processes().reap_replica(index);
            action()
        })
    }

    fn run_schedule(
        &self,
        &(faults, interval): &Schedule,
        deadline: Instant,
        mut rng: Rng,
    ) -> Result<()> {
        let mut faults = faults.to_vec();
        faults.retain(|(name, _)| self.options.is_enabled(name));
        if faults.is_empty() {
            return self.sleep_until(deadline);
        }
        let mut may_end = self.is_shared();
        loop {
            rng.shuffle(&mut faults);
            for (name, inject_fault) in &faults {
                let delay_ms = rng.u64(..2 * interval * self.options.fault_duration_ms);
                let start = Instant::now() + Duration::from_millis(delay_ms);
                self.sleep_until(start.min(deadline))?;
                if may_end && start >= deadline {
                    return Ok(());
                }
                inject_fault(self, &mut rng)?;
                self.run.count_occurrence(format!("faults: {name}"));
            }
            may_end = true;
        }
    }

    fn is_shared(&self) -> bool {
        self.single_replica.is_some()
    }

    fn abort_on_error<T>(&self, result: Result<T>) -> Result<T> {
        result.inspect_err(|error| {
            if !self.run.is_aborted() {
                print_event(format_args!("the injection of faults failed: {error:#}"));
                self.run.abort_run();
            }
        })
    }

    fn sleep_until(&self, time: Instant) -> Result<()> {
        loop {
            ensure!(!self.run.is_aborted(), "the run was aborted");
            let Some(remaining) = time.checked_duration_since(Instant::now()) else {
                return Ok(());
            };
            std::thread::sleep(remaining.min(POLL_INTERVAL));
        }
    }

    /// Logs a fault, and sleeps for its duration. One in ten lasts five times as long, for which the
    /// log is not retained.
    fn hold_fault(&self, rng: &mut Rng, description: fmt::Arguments<'_>) -> Result<()> {
        let factor = if rng.u8(..10) == 0 { 10 } else { 2 };
        let duration = Duration::from_millis(rng.u64(..factor * self.options.fault_duration_ms));
        print_event(format_args!("fault for {duration:?}: {description}"));
        self.sleep_until(Instant::now() + duration)
    }

    fn wait_until(&self, condition: &str, mut is_true: impl FnMut() -> bool) -> Result<()> {
        let deadline = Instant::now() + self.run.get_recovery_timeout();
        while !is_true() {
            if Instant::now() > deadline {
                return Err(self.run.report_timeout(condition).wait());
            }
            self.sleep_until(Instant::now() + POLL_INTERVAL)?;
        }
        Ok(())
    }

    fn list_members(&self) -> Vec<&Replica> {
        let members = self.members.lock().unwrap();
        self.replicas.iter().filter(|replica| members.contains(&replica.id)).collect()
    }

    /// Returns the primary half of the time, if there is one, and otherwise any member.
    fn sample_target(&self, rng: &mut Rng) -> &Replica {
        let members = self.list_members();
        let random_member = members[rng.usize(..members.len())];
        if rng.bool() {
            return random_member;
        }
        let client = self.operator.with_timeout(STATUS_TIMEOUT);
        let statuses: Vec<_> = members.iter().map(|member| client.get_status(member.id)).collect();
        let is_primary = |status: ReplicaStatus| status.role == Role::Primary;
        let index = statuses.into_iter().position(|status| status.wait().is_ok_and(is_primary));
        index.map_or(random_member, |index| members[index])
    }

    fn is_verified(&self, replica: ReplicaId) -> bool {
        self.operator
            .get_status(replica)
            .wait()
            .is_ok_and(|status| status.standing == Standing::Verified)
    }

    fn count_verified_voters(&self, replicas: &[ReplicaId]) -> usize {
        let client = self.operator.with_timeout(STATUS_TIMEOUT);
        let is_verified_voter = |status: ReplicaStatus| {
            status.standing == Standing::Verified && status.membership.is_voter(status.id)
        };
        replicas
            .iter()
            .filter(|id| client.get_status(**id).wait().is_ok_and(is_verified_voter))
            .count()
    }

    /// Returns whether no other scheduler may start a disk fault or a demotion now. The second half of
    /// each turn is unused, which allows for the offsets between the clocks.
    fn has_turn(&self) -> bool {
        let cycle_time_s =
            get_unix_time().as_secs() % (TURN_DURATION_S * crate::VOTER_COUNT as u64);
        self.single_replica.is_none_or(|id| {
            let turn_start_s = TURN_DURATION_S * u64::from(id.0);
            (turn_start_s..turn_start_s + TURN_DURATION_S / 2).contains(&cycle_time_s)
        })
    }

    /// Waits for one whole turn at most, and returns whether it came with every replica a verified
    /// voter. Without other schedulers, the locks serve this purpose.
    fn wait_for_turn(&self) -> Result<bool> {
        if !self.is_shared() {
            return Ok(true);
        }
        while !self.has_turn() {
            self.sleep_until(Instant::now() + POLL_INTERVAL)?;
        }
        let replicas: Vec<_> = (0..crate::VOTER_COUNT as u8).map(ReplicaId).collect();
        while self.has_turn() {
            if self.count_verified_voters(&replicas) == replicas.len() {
                return Ok(self.has_turn());
            }
            self.sleep_until(Instant::now() + POLL_INTERVAL)?;
        }
        Ok(false)
    }
}
