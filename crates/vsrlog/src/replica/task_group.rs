//! The tasks of one replica on the threads of its node. An error or a panic of one stops the replica, and nothing else.

use std::sync::Arc;
use std::task::Poll;

use crossbeam_channel::{Receiver, Sender, bounded};
use vsrlog_transport::PoolOptions;

use super::ReplicaError;
use super::lifecycle::Lifecycle;
use crate::runtime::{LimitedPool, NodeThreads, Role};

/// A [`TaskGroup`] waits until all of its tokens are dropped.
pub(super) type TaskToken = Sender<()>;

/// A pool of a [`TaskGroup`].
#[derive(Clone)]
pub(super) struct TaskPool {
    lifecycle: Arc<Lifecycle>,
    pool: Arc<LimitedPool>,
}

impl TaskPool {
    /// See [`ThreadPool::queue_task`](vsrlog_transport::ThreadPool::queue_task).
    pub(super) fn queue_task(
        &self,
        run: impl FnOnce(&Lifecycle) -> Result<(), ReplicaError> + Send + 'static,
    ) {
        self.offer_task(usize::MAX, run);
    }

    /// See [`LimitedPool::reserve_threads`].
    pub(super) fn reserve_threads(&self, thread_count: usize) -> usize {
        self.pool.reserve_threads(thread_count)
    }

    /// See [`LimitedPool::offer_task`].
    pub(super) fn offer_task(
        &self,
        max_queued_count: usize,
        run: impl FnOnce(&Lifecycle) -> Result<(), ReplicaError> + Send + 'static,
    ) {
        let lifecycle = Arc::clone(&self.lifecycle);
        self.pool.offer_task(max_queued_count, move || _ = lifecycle.run_guarded(run));
    }
}

/// Dropping it stops the replica, and blocks until the tasks have ended and have released what they own.
pub(super) struct TaskGroup {
    lifecycle: Arc<Lifecycle>,
    threads: Arc<NodeThreads>,
    /// Absent during the drop.
    token: Option<TaskToken>,
    end_signal: Receiver<()>,
    pools: Vec<Arc<LimitedPool>>,
    stop_actions: Vec<Box<dyn FnOnce() + Send + Sync>>,
}

impl TaskGroup {
    pub(super) fn new(lifecycle: &Arc<Lifecycle>, threads: &Arc<NodeThreads>) -> Self {
        let (token, end_signal) = bounded(0);
        Self {
            lifecycle: Arc::clone(lifecycle),
            threads: Arc::clone(threads),
            token: Some(token),
            end_signal,
            pools: Vec::new(),
            stop_actions: Vec::new(),
        }
    }

    /// Makes the group call `action` before it waits for its tasks.
    pub(super) fn add_stop_action(&mut self, action: impl FnOnce() + Send + Sync + 'static) {
        self.stop_actions.push(Box::new(action));
    }

    pub(super) fn create_token(&self) -> TaskToken {
        self.token.clone().expect("only the drop takes the token")
    }

    /// Creates a pool whose threads have the name in `options` as their role.
    pub(super) fn create_pool(&mut self, options: PoolOptions) -> Result<TaskPool, ReplicaError> {
        let pool = self.threads.create_pool(self.pools.len(), options)?;
        self.pools.push(Arc::clone(&pool));
        Ok(TaskPool { lifecycle: Arc::clone(&self.lifecycle), pool })
    }

    /// Starts the task that `create_task` returns. It may block, and must end after a stop is requested.
    pub(super) fn spawn_task<F: Future<Output = Result<(), ReplicaError>> + Send + 'static>(
        &self,
        role: Role,
        create_task: impl FnOnce(Arc<Lifecycle>) -> F,
    ) {
        let (lifecycle, token) = (Arc::clone(&self.lifecycle), self.create_token());
        let mut task = Box::pin(create_task(Arc::clone(&lifecycle)));
        self.threads.spawn_task(role, async move {
            std::future::poll_fn(|context| {
                match lifecycle.run_guarded(|_| Ok(task.as_mut().poll(context)?)) {
                    Some(Poll::Pending) => Poll::Pending,
                    _ => Poll::Ready(()),
                }
            })
            .await;
            drop((task, token));
        });
    }
}

impl Drop for TaskGroup {
    fn drop(&mut self) {
        self.lifecycle.request_stop();
        self.stop_actions.drain(..).for_each(|action| action());
        self.token = None;
        let _ = self.end_signal.recv();
        self.pools.iter().for_each(|pool| pool.stop_tasks());
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use vsrlog_format::types::ReplicaId;
    use vsrlog_transport::ThreadClass;

    use super::*;
    use crate::runtime::Tenancy;

    #[test]
    fn hung_pool_blocks_no_other_with_its_name() {
        for (tenancy, group_count) in [(Tenancy::SingleGroup, 1), (Tenancy::ManyGroups, 3)] {
            let threads = NodeThreads::start(ReplicaId(0), tenancy).unwrap();
            let create_group = |_| {
                TaskGroup::new(
                    &Arc::new(Lifecycle::new(ReplicaId(0), Default::default())),
                    &threads,
                )
            };
            let mut groups = Vec::from_iter((0..group_count).map(create_group));
            let (sender, receiver) = bounded(2 * group_count);
            for index in 0..2 * group_count {
                let options = PoolOptions::new("archive", ThreadClass::Interactive, 1);
                let sender = sender.clone();
                groups[index / 2].create_pool(options).unwrap().queue_task(move |lifecycle| {
                    sender.send(()).unwrap();
                    lifecycle.sleep_while_running(Duration::from_secs(600));
                    Ok(())
                });
                receiver.recv_timeout(Duration::from_secs(60)).unwrap();
            }
        }
    }
}
