//! Injects faults at random. Each schedule is a thread that injects one fault after another, so the
//! faults of different schedules overlap.
//!
//! Any number of replicas may be down or cut off, but only one disk at a time is erased, old or
//! damaged: the promises end there. An injector has either all replicas and their network, or one
//! replica of a cluster whose other replicas have injectors of their own.

mod disk;
mod membership;
mod network;
mod process;
mod replica;

use std::collections::BTreeSet;
use std::fmt;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;
pub(crate) use network::Network;
pub(crate) use replica::ReplicaProcess;
use vsrlog::{
    Client, ClientOptions, Config, Connector, ReplicaId, ReplicaStatus, Role, Standing, Wait,
};

use crate::history::Event;
use crate::run::Run;
use crate::{get_unix_time, print_event};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const WATCH_INTERVAL: Duration = Duration::from_millis(500);
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// Injectors that share a cluster take turns of this length, by their wall clocks.
const TURN_DURATION_S: u64 = 10;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct FaultOptions {
    /// The typical duration of a fault. The intervals between faults are multiples of it
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u64).range(1..=3_600_000))]
    fault_duration_ms: u64,
    /// The timeout of each attempt of a handover or a membership change
    #[arg(long, default_value_t = 3_000)]
    operator_timeout_ms: u64,
}

/// A fault's name, and the function that injects it and undoes it.
type Fault = (&'static str, fn(&Injector, &mut Rng) -> Result<()>);

/// Faults, and the mean interval between them as a multiple of the typical duration.
type Schedule = (&'static [Fault], u64);

const CLUSTER_SCHEDULES: &[Schedule] = &[
    (process::FAULTS, 3),
    (process::FAULTS, 5),
    (process::POWER_FAULTS, 15),
    (network::FAULTS, 3),
    (disk::FAULTS, 3),
    (membership::FAULTS, 5),
    (membership::REPLACEMENT, 30),
];
const SINGLE_REPLICA_SCHEDULES: &[Schedule] =
    &[(process::FAULTS, 12), (disk::FAULTS, 5), (membership::FAULTS, 30)];

pub(crate) struct Injector {
    run: Arc<Run>,
    options: FaultOptions,
    /// It bypasses the emulated network.
    operator: Client,
    replicas: Vec<ReplicaProcess>,
    /// The ids in `replicas` that are members. The others are spares for replacements.
    members: Mutex<BTreeSet<ReplicaId>>,
    /// `None` if other injectors share the cluster.
    network: Option<Mutex<Network>>,
    /// Held from a disk fault until its replica is verified.
    disk_lock: Mutex<()>,
    /// Held during a change of the voters.
    membership_lock: Mutex<()>,
}

impl Injector {
    /// Starts the first `member_count` of `replicas`.
    pub(crate) fn start_replicas(
        run: Arc<Run>,
        options: FaultOptions,
        config: &Config,
        replicas: Vec<ReplicaProcess>,
        member_count: usize,
        network: Option<Network>,
    ) -> Result<Self> {
        let timeout = Duration::from_millis(options.operator_timeout_ms);
        let client_options = ClientOptions { timeout, socket_count: 1, ..ClientOptions::default() };
        let operator = Connector::new(&config.to_operator_config(), client_options)?
            .connect_in_background()?;
        replicas[..member_count].iter().try_for_each(ReplicaProcess::resume_process)?;
        Ok(Self {
            run,
            options,
            operator,
            members: Mutex::new(
                replicas[..member_count].iter().map(|replica| replica.id).collect(),
            ),
            replicas,
            network: network.map(Mutex::new),
            disk_lock: Mutex::default(),
            membership_lock: Mutex::default(),
        })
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
            // An injector that lost power during a demotion has not undone it.
            self.abort_on_error(membership::restore_voters(self))?;
            threads.into_iter().try_for_each(|thread| thread.join().expect("a schedule panicked"))
        })?;
        membership::restore_voters(self)
    }

    /// Reports the crashes and the resource usage of the replicas until `is_done`.
    pub(crate) fn watch_replicas(&self, is_done: impl Fn() -> bool) -> Result<()> {
        while !is_done() {
            for process in &self.replicas {
                let replica = process.id.0;
                if let Some(status) = self.abort_on_error(process.restart_after_crash())? {
                    self.run.send_event(Event::Exit { replica, status: status.to_string() }).wait();
                }
                let (memory_mib, disk_mib) = process.measure_usage();
                self.run.send_event(Event::Usage { replica, memory_mib, disk_mib }).wait();
            }
            std::thread::sleep(WATCH_INTERVAL);
        }
        Ok(())
    }

    pub(crate) fn log_emulator_load(&self) {
        self.network.iter().for_each(|network| network.lock().unwrap().log_lateness());
    }

    fn run_schedule(
        &self,
        &(faults, interval): &Schedule,
        deadline: Instant,
        mut rng: Rng,
    ) -> Result<()> {
        let mut faults = faults.to_vec();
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
        self.network.is_none()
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

    fn list_members(&self) -> Vec<&ReplicaProcess> {
        let members = self.members.lock().unwrap();
        self.replicas.iter().filter(|replica| members.contains(&replica.id)).collect()
    }

    /// Returns the primary half of the time, if there is one, and otherwise any member.
    fn draw_target(&self, rng: &mut Rng) -> &ReplicaProcess {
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

    /// Returns whether no other injector may start a disk fault or a demotion now. The second half of
    /// each turn is unused, which allows for the offsets between the clocks.
    fn has_turn(&self) -> bool {
        let cycle_time_s =
            get_unix_time().as_secs() % (TURN_DURATION_S * crate::VOTER_COUNT as u64);
        let turn_start_s = TURN_DURATION_S * u64::from(self.replicas[0].id.0);
        !self.is_shared()
            || (turn_start_s..turn_start_s + TURN_DURATION_S / 2).contains(&cycle_time_s)
    }

    /// Waits for one whole turn at most, and returns whether it came with every replica a verified
    /// voter. Without other injectors, the locks serve this purpose.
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
