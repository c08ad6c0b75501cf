//! The threads of a node, which all of its groups share. Nothing here knows the protocol.
//!
//! A group owns no thread. Its protocol is a task of an [`EventLoop`], each of its workers is an async task on the
//! [`Scheduler`] of its [`Role`], and its parallel work goes through a [`LimitedPool`].
//! `journal/node-runtime.md` has the alternatives.

mod event_loop;
mod limited_pool;
mod scheduler;
mod timer;

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use vsrlog_format::types::ReplicaId;
use vsrlog_transport::{CoreRole, PoolOptions, ThreadClass, ThreadPool};

pub(crate) use self::event_loop::{EventLoop, LoopTask, LoopWaker};
pub(crate) use self::limited_pool::LimitedPool;
use self::scheduler::{Scheduler, SchedulerOptions};
pub(crate) use self::timer::timeout_at;

/// A kind of task of which each group has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Wal,
    Read,
    Maintain,
    Checkpoint,
    Chunk,
    Peers,
    Apply,
    Monitor,
}

impl Role {
    const ALL: [Self; 8] = [
        Self::Wal,
        Self::Read,
        Self::Maintain,
        Self::Checkpoint,
        Self::Chunk,
        Self::Peers,
        Self::Apply,
        Self::Monitor,
    ];

    fn create_options(self, replica: ReplicaId, core_count: usize) -> SchedulerOptions {
        let (name, class, max_active_count, stall_timeout_ms) = match self {
            Self::Wal => ("wal", ThreadClass::Interactive, 48, 50),
            Self::Read => ("read", ThreadClass::Compute, 4, 20),
            Self::Maintain => ("maintain", ThreadClass::Compute, 2, 100),
            Self::Checkpoint => ("checkpoint", ThreadClass::Bulk, 4, 200),
            Self::Chunk => ("chunk", ThreadClass::Bulk, 4, 100),
            Self::Peers => ("peers", ThreadClass::Compute, 1, 100),
            Self::Apply => ("apply", ThreadClass::Compute, core_count.min(8), 10),
            Self::Monitor => ("monitor", ThreadClass::Compute, 2, 20),
        };
        SchedulerOptions {
            name: format!("vsr{replica}-{name}"),
            class,
            core_role: match self {
                Self::Wal => Some(CoreRole::LogWriter),
                Self::Maintain => Some(CoreRole::Background),
                _ => None,
            },
            // The state machine may start threads, which must not inherit a single core.
            sleep_role: (self == Self::Apply).then_some(CoreRole::Apply),
            // These tasks recurse once for each level of the state's nesting.
            stack_size: matches!(self, Self::Apply | Self::Checkpoint)
                .then_some(vsrlog_value::STATE_STACK_BYTES),
            max_active_count,
            stall_timeout: Duration::from_millis(stall_timeout_ms),
            idle_timeout: Duration::from_secs(2),
        }
    }
}

/// The number of groups that a node is started for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Tenancy {
    SingleGroup,
    ManyGroups,
}

/// The operating system has refused to start `thread`.
#[derive(Debug)]
pub(crate) struct SpawnError {
    pub(crate) thread: String,
    pub(crate) cause: io::Error,
}

/// The threads for everything but the network and the protocol. Dropping it joins them.
pub(crate) struct NodeThreads {
    replica: ReplicaId,
    pub(crate) tenancy: Tenancy,
    /// In the order of [`Role::ALL`].
    schedulers: Vec<Scheduler>,
    /// By the index among the pools of a group, and by name.
    pools: Mutex<BTreeMap<(usize, String), Arc<ThreadPool>>>,
}

impl NodeThreads {
    /// Starts one thread for each role. They are named `vsr<replica>-<role>`, of which Linux shows 15 bytes.
    pub(crate) fn start(replica: ReplicaId, tenancy: Tenancy) -> Result<Arc<Self>, SpawnError> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let start_scheduler =
            |role: Role| Scheduler::start(role.create_options(replica, core_count));
        let schedulers = Role::ALL.into_iter().map(start_scheduler).collect::<Result<_, _>>()?;
        Ok(Arc::new(Self { replica, tenancy, schedulers, pools: Mutex::default() }))
    }

    /// Runs `task`, which may block, on the threads of `role`.
    pub(crate) fn spawn_task(&self, role: Role, task: impl Future<Output = ()> + Send + 'static) {
        self.schedulers[role as usize].spawn_task(Box::pin(task));
    }

    /// Returns one group's share of a pool. Groups share the one that has the same `index` among their pools and the same
    /// name. Two pools of one group never share threads, because each must run while the other's tasks hang.
    pub(crate) fn create_pool(
        &self,
        index: usize,
        mut options: PoolOptions,
    ) -> Result<Arc<LimitedPool>, SpawnError> {
        options.name = format!("vsr{}-{}", self.replica, options.name);
        let max_running_count = options.max_thread_count;
        let mut pools = self.pools.lock().unwrap_or_else(PoisonError::into_inner);
        let key = (index, options.name.clone());
        if let Some(threads) = pools.get(&key) {
            return Ok(LimitedPool::new(Arc::clone(threads), max_running_count));
        }
        // Each group has its limit. One for the node would let stalled groups take the threads that others need.
        if self.tenancy == Tenancy::ManyGroups && !options.is_optional {
            options.max_thread_count = usize::MAX;
        }
        let to_error = |cause| SpawnError { thread: options.name.clone(), cause };
        let threads = Arc::new(ThreadPool::new(options.clone()).map_err(to_error)?);
        pools.insert(key, Arc::clone(&threads));
        Ok(LimitedPool::new(threads, max_running_count))
    }
}

impl Drop for NodeThreads {
    fn drop(&mut self) {
        let pools = self.pools.get_mut().unwrap_or_else(PoisonError::into_inner);
        pools.values().for_each(|threads| threads.stop_threads());
    }
}
