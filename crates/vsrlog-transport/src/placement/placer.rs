//! Begins and ends the layouts of a process.

use std::num::NonZero;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity};

use super::claims::{CoreClaims, CoreRank, sort_candidates};
use super::layout::{Layout, MAX_CORE_COUNT, MIN_CORE_COUNT, list_cores};
use super::policy::{Contention, MAX_FOREIGN_LOAD, PlacementPolicy, get_wait_weight};
use super::threads::{find_longest_wait, set_layout};
use super::usage::{Usage, UsageSample};

/// Long enough for the counters of `/proc/stat`, whose unit is 10 ms.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// From this load on, a thread gains nothing by moving to a core.
const MIN_FULL_LOAD: f64 = 0.75;
const CLAIM_NAME_PREFIX: &str = "vsrlog-core";

/// Several replicas in one process would put their threads of a role on one core, so none is placed then.
static PLACER_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Places the threads that have a [`CoreRole`](super::CoreRole) while that helps. Dropping it ends their restrictions.
pub struct CorePlacer {
    is_enabled: bool,
    claim_prefix: String,
    allowed_cores: CpuSet,
    /// Those of `allowed_cores`. Empty if they or the quota of the control group are too small for a layout.
    ranks: Vec<CoreRank>,
    review_time: Instant,
    sample: Option<UsageSample>,
    policy: PlacementPolicy,
    /// The cores of the current layout.
    claims: Option<CoreClaims>,
    /// Whether other programs used those cores during the last interval.
    has_foreign_load: bool,
}

impl CorePlacer {
    /// Creates the placer of one replica. Unless `is_enabled`, it only keeps others in this process from placing threads.
    pub fn new(is_enabled: bool) -> Self {
        PLACER_COUNT.fetch_add(1, Ordering::Relaxed);
        let now = Instant::now();
        Self {
            is_enabled,
            claim_prefix: CLAIM_NAME_PREFIX.into(),
            allowed_cores: CpuSet::new(),
            ranks: Vec::new(),
            review_time: now,
            sample: None,
            policy: PlacementPolicy::new(now),
            claims: None,
            has_foreign_load: false,
        }
    }

    /// Call it at least four times a second, on a thread without a role. That thread's affinity bounds the layout.
    pub fn review_placement(&mut self) {
        let now = Instant::now();
        if !self.is_enabled || now < self.review_time {
            return;
        }
        self.review_time = now + REVIEW_INTERVAL;
        self.update_allowed_cores();
        if self.ranks.is_empty() {
            return;
        }
        let start_sample = self.sample.take();
        let sample = self.sample.insert(UsageSample::read_counters(now));
        let Some(start_sample) = start_sample else { return };
        let usage = sample.compute_usage_since(&start_sample);
        self.review_usage(&usage, now - start_sample.time, now);
    }

    fn review_usage(&mut self, usage: &Usage, interval: Duration, now: Instant) {
        if PLACER_COUNT.load(Ordering::Relaxed) > 1 {
            self.end_layout();
        } else if let Some(CoreClaims { cores, .. }) = &self.claims {
            let contention = Contention {
                own_load: usage.own_load,
                foreign_load: usage.compute_foreign_load(cores),
                is_machine_full: self.is_machine_full(usage),
                wait_fraction: find_longest_wait(get_wait_weight).div_duration_f64(interval),
            };
            if !self.policy.review_layout(contention, now) {
                self.end_layout();
                tracing::debug!(?contention, "threads may run on all cores again");
            }
        } else if self.policy.may_begin_layout(usage.own_load, now) {
            self.begin_layout(usage);
        }
        self.has_foreign_load = (self.claims.as_ref())
            .is_some_and(|claims| usage.compute_foreign_load(&claims.cores) > MAX_FOREIGN_LOAD);
    }

    /// Returns whether the threads are placed on cores that other programs leave idle, as of the last review.
    pub fn has_exclusive_cores(&self) -> bool {
        self.claims.is_some() && !self.has_foreign_load
    }

    /// Returns whether other programs leave no allowed core idle, and a layout includes all of those cores.
    fn is_machine_full(&self, usage: &Usage) -> bool {
        let cores = list_cores(&self.allowed_cores);
        cores.len() <= MAX_CORE_COUNT
            && cores.iter().all(|core| usage.core_loads.contains_key(core))
            && usage.compute_foreign_load(&cores) > MAX_FOREIGN_LOAD
            && cores.iter().all(|&core| usage.get_core_load(core) >= MIN_FULL_LOAD)
    }

    /// Follows a change by `taskset` or by the control group.
    fn update_allowed_cores(&mut self) {
        let Some(cores) = sched_getaffinity(None).ok().filter(|&set| set != self.allowed_cores)
        else {
            return;
        };
        (self.allowed_cores, self.claims) = (cores, None);
        set_layout(cores, None);
        self.ranks.clear();
        if std::thread::available_parallelism().map_or(1, NonZero::get) >= MIN_CORE_COUNT {
            self.ranks.extend(list_cores(&cores).into_iter().map(CoreRank::read_rank));
        }
    }

    fn begin_layout(&mut self, usage: &Usage) {
        let candidates = sort_candidates(&self.ranks, usage);
        self.claims = CoreClaims::claim_cores(&self.claim_prefix, &candidates).filter(|claims| {
            usage.compute_foreign_load(&claims.cores) <= MAX_FOREIGN_LOAD
                || self.is_machine_full(usage)
        });
        if let Some(CoreClaims { cores, .. }) = &self.claims {
            set_layout(self.allowed_cores, Some(Layout { cores: cores.clone() }));
            // Earlier waits do not count against this layout.
            find_longest_wait(get_wait_weight);
            tracing::debug!(?cores, "the threads of the commit path have their own cores");
        }
    }

    fn end_layout(&mut self) {
        if self.claims.take().is_some() {
            set_layout(self.allowed_cores, None);
        }
    }
}

impl Drop for CorePlacer {
    fn drop(&mut self) {
        self.end_layout();
        PLACER_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use rustix::thread::sched_setaffinity;

    use super::super::CoreRole;
    use super::super::threads::tests::{list_own_cores, lock_registry_for_test};
    use super::*;

    /// Reviews a load of `core_load` on every core, and returns the number of cores of the apply thread.
    fn count_apply_cores(placer: &mut CorePlacer, core_load: f64, now: &mut Instant) -> usize {
        const INTERVAL: Duration = Duration::from_secs(1_000);
        let core_loads = list_own_cores().into_iter().map(|core| (core, core_load)).collect();
        *now += INTERVAL;
        placer.update_allowed_cores();
        placer.review_usage(&Usage { core_loads, own_load: 0.0 }, INTERVAL, *now);
        CoreRole::Apply.run_in_role(list_own_cores).len()
    }

    #[test]
    fn machine_is_full_if_other_programs_keep_all_cores_of_a_layout_busy() {
        let _guard = lock_registry_for_test();
        let is_full = |core_loads: &[f64], own_load| {
            let mut placer = CorePlacer::new(false);
            (0..core_loads.len()).for_each(|core| placer.allowed_cores.set(core));
            let core_loads = core_loads.iter().copied().enumerate().collect();
            placer.is_machine_full(&Usage { core_loads, own_load })
        };
        assert!(is_full(&[1.0; 4], 1.5) && is_full(&[0.9; 5], 0.0));
        assert!(!is_full(&[1.0, 1.0, 1.0, 0.5], 1.5), "a core is partly idle");
        assert!(!is_full(&[1.0; 4], 3.8), "the load is the replica's own");
        assert!(!is_full(&[1.0; 6], 1.5), "a layout would leave a core unused");
    }

    #[test]
    fn layout_needs_four_idle_cores_and_a_single_replica() {
        let _guard = lock_registry_for_test();
        let (cores, now) = (list_own_cores(), &mut Instant::now());
        let has_enough_cores = std::thread::available_parallelism().unwrap().get() >= 4;
        let (placed_count, full_count) =
            (if has_enough_cores { 1 } else { cores.len() }, cores.len());
        let mut placer = CorePlacer::new(true);
        placer.claim_prefix = format!("vsrlog-placer-test-{}", std::process::id());

        let counts =
            [0.5, 0.0, 0.1, 0.5, 0.0].map(|load| count_apply_cores(&mut placer, load, now));
        assert_eq!(counts, [full_count, placed_count, placed_count, full_count, placed_count]);

        assert_eq!(placer.has_exclusive_cores(), has_enough_cores);

        let other_placer = CorePlacer::new(false);
        assert_eq!(count_apply_cores(&mut placer, 0.0, now), full_count);
        assert!(!placer.has_exclusive_cores());
        drop(other_placer);
        assert_eq!(count_apply_cores(&mut placer, 0.0, now), placed_count);

        let (full_set, mut small_set) = (sched_getaffinity(None).unwrap(), CpuSet::new());
        cores.iter().take(3).for_each(|&core| small_set.set(core));
        sched_setaffinity(None, &small_set).unwrap();
        assert_eq!(count_apply_cores(&mut placer, 0.0, now), full_count.min(3));
        sched_setaffinity(None, &full_set).unwrap();
        assert_eq!(count_apply_cores(&mut placer, 0.0, now), placed_count);

        drop(placer);
        assert_eq!(CoreRole::Apply.run_in_role(list_own_cores), cores);
    }
}
