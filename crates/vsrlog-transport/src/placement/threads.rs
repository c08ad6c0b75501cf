//! The threads that have had a role, and their affinities. This state belongs to the process, as its cores do.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustix::thread::{CpuSet, Pid, gettid, sched_setaffinity};

use super::layout::{CoreRole, Layout};
use super::usage::read_wait_time;

/// Locked before any [`ThreadState`].
static REGISTRY: Mutex<Registry> = Mutex::new(Registry { placement: None, threads: Vec::new() });

thread_local! {
    static REGISTRATION: Registration = Registration::register_current_thread();
}

struct Registry {
    /// `None` until the first layout, so that a process without one never sets an affinity.
    placement: Option<Arc<Placement>>,
    threads: Vec<Arc<Mutex<ThreadState>>>,
}

struct Placement {
    allowed_cores: CpuSet,
    layout: Option<Layout>,
}

/// Each thread has its own lock, so that a change of its role waits for no thread but the placer.
struct ThreadState {
    id: Pid,
    role: Option<CoreRole>,
    /// The latest value of `role` other than `None`.
    last_role: Option<CoreRole>,
    placement: Option<Arc<Placement>>,
    /// `None` while the thread has the affinity that it inherited.
    affinity: Option<CpuSet>,
    /// The total at the last call of [`find_longest_wait`].
    wait_time: Option<Duration>,
}

impl ThreadState {
    fn update_affinity(&mut self) {
        let Some(Placement { allowed_cores, layout }) = self.placement.as_deref() else { return };
        let affinity = (layout.as_ref().zip(self.role))
            .map_or(*allowed_cores, |(layout, role)| layout.select_cores(role, allowed_cores));
        if self.affinity.replace(affinity) != Some(affinity) {
            // This fails if the process has just lost those cores, which the placer's next review finds.
            let _ = sched_setaffinity(Some(self.id), &affinity);
        }
    }
}

/// Removes its thread from the registry before the kernel can reuse the thread's id.
struct Registration(Arc<Mutex<ThreadState>>);

impl Registration {
    fn register_current_thread() -> Self {
        let mut registry = lock(&REGISTRY);
        let state = Arc::new(Mutex::new(ThreadState {
            id: gettid(),
            role: None,
            last_role: None,
            placement: registry.placement.clone(),
            affinity: None,
            wait_time: None,
        }));
        registry.threads.push(Arc::clone(&state));
        Self(state)
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        lock(&REGISTRY).threads.retain(|state| !Arc::ptr_eq(state, &self.0));
    }
}

/// Restores the previous role, also during a panic.
struct RoleGuard(Option<CoreRole>);

impl Drop for RoleGuard {
    fn drop(&mut self) {
        replace_role(self.0);
    }
}

impl CoreRole {
    /// Gives the calling thread this role until it ends. Threads that it starts can inherit its cores, and keep those
    /// unless they get a role too.
    pub fn assign_current_thread(self) {
        replace_role(Some(self));
    }

    /// Gives the calling thread this role during `run`. That costs about 4 µs while threads are placed.
    pub fn run_in_role<T>(self, run: impl FnOnce() -> T) -> T {
        let _guard = RoleGuard(replace_role(Some(self)));
        run()
    }
}

fn replace_role(role: Option<CoreRole>) -> Option<CoreRole> {
    let replace = |registration: &Registration| {
        let mut state = lock(&registration.0);
        let previous_role = std::mem::replace(&mut state.role, role);
        state.last_role = role.or(state.last_role);
        state.update_affinity();
        previous_role
    };
    // A thread that is ending needs no role.
    REGISTRATION.try_with(replace).ok().flatten()
}

/// Moves every thread that has a role to its cores in `layout`, and lets all others use `allowed_cores`.
pub(super) fn set_layout(allowed_cores: CpuSet, layout: Option<Layout>) {
    let mut registry = lock(&REGISTRY);
    if layout.is_none() && registry.placement.is_none() {
        return;
    }
    registry.placement = Some(Arc::new(Placement { allowed_cores, layout }));
    for thread in &registry.threads {
        let mut state = lock(thread);
        state.placement.clone_from(&registry.placement);
        // Another program may have changed the affinity.
        state.affinity = None;
        state.update_affinity();
    }
}

/// Returns the longest time for which one thread has waited for a core since the last call. `get_weight` scales the time
/// of each role.
pub(super) fn find_longest_wait(get_weight: impl Fn(CoreRole) -> f64) -> Duration {
    let threads = lock(&REGISTRY).threads.clone();
    let measure_wait = |thread: &Arc<Mutex<ThreadState>>| {
        let id = lock(thread).id;
        let total = read_wait_time(id)?;
        let mut state = lock(thread);
        let wait = total.saturating_sub(state.wait_time.replace(total)?);
        Some(wait.mul_f64(get_weight(state.last_role?)))
    };
    threads.iter().filter_map(measure_wait).max().unwrap_or_default()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
pub(super) mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::thread;
    use std::time::Instant;

    use rustix::thread::sched_getaffinity;

    use super::super::layout::list_cores;
    use super::*;

    /// `cargo test` runs several tests in one process, which has one registry.
    pub(in super::super) fn lock_registry_for_test() -> MutexGuard<'static, ()> {
        static TEST_LOCK: Mutex<()> = Mutex::new(());
        lock(&TEST_LOCK)
    }

    pub(in super::super) fn list_own_cores() -> Vec<usize> {
        list_cores(&sched_getaffinity(None).unwrap())
    }

    #[test]
    fn wait_of_threads_that_share_a_core_is_measured() {
        let _guard = lock_registry_for_test();
        let allowed_set = sched_getaffinity(None).unwrap();
        set_layout(allowed_set, Some(Layout { cores: vec![list_own_cores()[0]; 4] }));
        let deadline = Instant::now() + Duration::from_secs(60);
        let get_weight = |role| f64::from(role == CoreRole::LogWriter);
        let has_wait = AtomicBool::new(false);
        let compute_until_wait = || {
            CoreRole::LogWriter.assign_current_thread();
            while !has_wait.load(Ordering::Relaxed) && Instant::now() < deadline {
                has_wait.fetch_or(!find_longest_wait(get_weight).is_zero(), Ordering::Relaxed);
            }
        };
        thread::scope(|scope| _ = [(); 2].map(|()| scope.spawn(compute_until_wait)));
        set_layout(allowed_set, None);
        assert_eq!(has_wait.into_inner(), std::fs::exists("/proc/self/schedstat").unwrap());
    }

    #[test]
    fn role_restricts_a_thread_only_while_it_has_the_role_and_a_layout_exists() {
        let _guard = lock_registry_for_test();
        let (allowed_set, allowed_cores) = (sched_getaffinity(None).unwrap(), list_own_cores());
        let cores = Vec::from_iter(allowed_cores.iter().copied().cycle().take(4));
        let barrier = Barrier::new(2);
        let observe_step = || {
            barrier.wait();
            barrier.wait();
            list_own_cores()
        };
        let (writer_id, observed_cores) = thread::scope(|scope| {
            let writer = scope.spawn(|| {
                CoreRole::LogWriter.assign_current_thread();
                (gettid(), [list_own_cores(), observe_step(), observe_step()])
            });
            barrier.wait();
            set_layout(allowed_set, Some(Layout { cores: cores.clone() }));
            barrier.wait();
            let role_cores = CoreRole::Apply.run_in_role(list_own_cores);
            let _ = std::panic::catch_unwind(|| CoreRole::Apply.run_in_role(|| panic!("injected")));
            let inherited_cores = thread::spawn(list_own_cores).join().unwrap();
            barrier.wait();
            set_layout(allowed_set, None);
            barrier.wait();
            assert_eq!([role_cores, inherited_cores], [vec![cores[1]], allowed_cores.clone()]);
            writer.join().unwrap()
        });

        assert_eq!(observed_cores, [allowed_cores.clone(), vec![cores[2]], allowed_cores.clone()]);
        assert_eq!(CoreRole::Apply.run_in_role(list_own_cores), allowed_cores);
        assert!(lock(&REGISTRY).threads.iter().all(|thread| lock(thread).id != writer_id));
    }
}
