//! One poll for all idle watches of a client, so that their number costs the cluster nothing.
//!
//! While any watch is idle, a task reads the keys of new events under the longest prefix that all of them share. It wakes
//! a watch at its first matching event, and every watch at an error, which each then gets from a read of its own.
//!
//! A new connection may follow a [rollback of all disks](super::rollback_check). Unless an older one still answers, the
//! hub tells each watch to rewind. It keeps following the events for a watch whose caller is not waiting.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Notify, oneshot};
use vsrlog_client_core::CallError;
use vsrlog_format::types::OpNumber;

use super::poller::{PollTarget, Poller, TimeLimit};
use super::watch::{EventBatch, encode_query};
use super::{Client, ClientError, LongPoll, Position, RollbackCheck};

/// Every op ends a poll. So after one that has woken no watch, the next waits for this long.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The longest wait for the answer of the oldest connection.
const OLD_CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);

/// A prefix, and a number that tells its watches apart.
type WaiterKey = (Bytes, u64);

struct Waiter {
    position: Position,
    /// Takes the position at which the watch continues.
    sender: oneshot::Sender<Position>,
    /// The connections up to this number have the history that the watch has read.
    connection_number: u64,
    /// Tells the watch to rewind.
    rewind_sender: Option<oneshot::Sender<()>>,
}

#[derive(Default)]
pub(super) struct WatchHub {
    state: Mutex<State>,
    /// Ends the running poll.
    interruption: Notify,
}

#[derive(Default)]
struct State {
    /// None of them has an event from its position on and before `cursor`.
    waiters: BTreeMap<WaiterKey, Waiter>,
    /// Those that the running poll does not cover.
    new_waiters: BTreeMap<WaiterKey, Waiter>,
    /// `None` while there is no task.
    cursor: Option<Position>,
    waiter_count: u64,
    /// No waiter has a lower `connection_number`.
    min_connection_number: u64,
    is_checking_connections: bool,
}

impl WatchHub {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    /// Returns the position and the prefix of the next poll. Without a waiter, the task must end.
    fn begin_poll(&mut self) -> Option<(Position, Bytes)> {
        let cursor = self.cursor.take().filter(|_| !self.waiters.is_empty());
        self.cursor = self.new_waiters.values().map(|waiter| waiter.position).chain(cursor).min();
        if let Some(cursor) = cursor.filter(|_| self.cursor < cursor) {
            // The cursor is the only record of their progress.
            self.waiters.values_mut().for_each(|it| it.position = it.position.max(cursor));
        }
        self.waiters.extend(std::mem::take(&mut self.new_waiters));
        let (((first, _), _), ((last, _), _)) =
            self.waiters.first_key_value().zip(self.waiters.last_key_value())?;
        let shared_size = first.iter().zip(last).take_while(|(first, last)| first == last).count();
        Some((self.cursor?, first.slice(..shared_size)))
    }

    /// Returns whether a watch was woken.
    fn finish_poll(&mut self, batch: &EventBatch) -> bool {
        let previous_count = self.waiters.len();
        for event in &batch.events {
            // Each step finds the next registered prefix that is not longer than this part of the key.
            let mut end = Some(event.key.clone());
            while let Some(((prefix, _), _)) =
                end.take().and_then(|end| self.waiters.range(..=(end, u64::MAX)).next_back())
            {
                let shared_size =
                    prefix.iter().zip(&event.key).take_while(|(own, other)| own == other).count();
                if shared_size < prefix.len() {
                    end = Some(event.key.slice(..shared_size));
                    continue;
                }
                let keys = (prefix.clone(), 0)..=(prefix.clone(), u64::MAX);
                for (_, waiter) in
                    self.waiters.extract_if(keys, |_, waiter| waiter.position <= event.position)
                {
                    let _ = waiter.sender.send(event.position);
                }
                end = shared_size.checked_sub(1).map(|size| event.key.slice(..size));
            }
        }
        self.cursor = self.cursor.max(Some(batch.end));
        self.waiters.len() < previous_count
    }

    fn wake_all(&mut self) {
        self.wake_watches_before(OpNumber(u64::MAX));
    }

    /// Wakes the watches that have not examined all events before `op`.
    fn wake_watches_before(&mut self, op: OpNumber) {
        let cursor = self.cursor.unwrap_or_default();
        for (_, waiter) in self.waiters.extract_if(.., |_, it| it.position.max(cursor).op < op) {
            let _ = waiter.sender.send(waiter.position.max(cursor));
        }
    }

    /// Handles the news that the connections `first_number..=last_number` have the current history, and that older ones
    /// may not.
    fn record_current_connections(&mut self, first_number: u64, last_number: u64) {
        for waiter in self.waiters.values_mut().chain(self.new_waiters.values_mut()) {
            if waiter.connection_number < first_number {
                waiter.rewind_sender.take().map(|sender| sender.send(()));
            }
            waiter.connection_number = waiter.connection_number.max(last_number);
        }
        (self.min_connection_number, self.is_checking_connections) = (last_number, false);
    }
}

/// Tells the watches to rewind whose history the connection `new_number` may not have.
async fn check_connections(client: Client, new_number: u64) {
    let replica = client.owner.driver.find_longest_connected_replica();
    let mut poller =
        Poller::new(client.with_timeout(OLD_CONNECTION_TIMEOUT), replica, TimeLimit::Reply);
    let target = PollTarget::CheckOp { op: OpNumber(0) };
    let _ = poll_fn(|context| poller.poll_reply(context, &target)).await;
    let first_number = poller.find_responder().map_or(new_number, |it| it.connection_number);
    client.owner.watch_hub.lock_state().record_current_connections(first_number, new_number);
}

/// Handles a response to the hub's poll from the connection `number`.
fn observe_connection(client: &Client, number: u64) {
    let mut state = client.owner.watch_hub.lock_state();
    if number > state.min_connection_number && !state.is_checking_connections {
        state.is_checking_connections = true;
        drop(state);
        tokio::spawn(check_connections(client.clone(), number));
    }
}

/// Wakes every watch if the task is dropped with its runtime.
struct HubTask(Option<Client>);

impl HubTask {
    async fn run_polls(mut self) {
        let client = self.0.clone().expect("the task has not ended");
        let hub = &client.owner.watch_hub;
        while let Some((from, prefix)) = { hub.lock_state().begin_poll() } {
            let mut poll = client.start_long_poll(None, from.op, encode_query(from, &prefix, true));
            let LongPoll { poller, poll_target } = &mut poll;
            let wait_for_reply = poll_fn(|context| {
                let result = poller.poll_reply(context, poll_target);
                let idle_number = poller.find_status().map(|status| status.idle_connection_number);
                let reply_number = poller.find_responder().map(|it| it.connection_number);
                observe_connection(&client, idle_number.max(reply_number).unwrap_or(0));
                result
            });
            let reply = tokio::select! {
                reply = wait_for_reply => reply,
                () = hub.interruption.notified() => continue,
            };
            let must_wait = match reply.and_then(EventBatch::decode_reply) {
                Ok(batch) => !hub.lock_state().finish_poll(&batch) && batch.is_complete,
                Err(ClientError::Call(CallError::Trimmed { first_op })) if first_op > from.op => {
                    let mut state = hub.lock_state();
                    state.wake_watches_before(first_op);
                    state.cursor = Some(first_op.into());
                    false
                }
                Err(_) => {
                    hub.lock_state().wake_all();
                    true
                }
            };
            if must_wait {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        self.0 = None;
    }
}

impl Drop for HubTask {
    fn drop(&mut self) {
        if let Some(client) = &self.0 {
            let mut state = client.owner.watch_hub.lock_state();
            state.wake_all();
            (state.new_waiters, state.cursor) = Default::default();
        }
    }
}

/// The registration of a watch that has caught up. Dropping it cancels that.
pub(super) struct IdleWatch {
    client: Client,
    key: WaiterKey,
    receiver: oneshot::Receiver<Position>,
    rewind_receiver: oneshot::Receiver<()>,
}

impl IdleWatch {
    pub(super) fn register(client: &Client, prefix: Bytes, check: &RollbackCheck) -> Self {
        let (position, connection_number) =
            (check.get_request_position(), check.get_connection_number());
        let (rewind_sender, rewind_receiver) = oneshot::channel();
        let (hub, (sender, receiver)) = (&client.owner.watch_hub, oneshot::channel());
        let mut state = hub.lock_state();
        if state.waiter_count == 0 || connection_number < state.min_connection_number {
            state.min_connection_number = connection_number;
        }
        state.waiter_count += 1;
        let key = (prefix, state.waiter_count);
        let waiter =
            Waiter { position, sender, connection_number, rewind_sender: Some(rewind_sender) };
        state.new_waiters.insert(key.clone(), waiter);
        let cursor = state.cursor;
        state.cursor.get_or_insert(position);
        drop(state);
        match cursor {
            None => drop(
                client.owner.driver.runtime.handle.spawn(HubTask(Some(client.clone())).run_polls()),
            ),
            // The running poll may wait for a later op.
            Some(cursor) if position < cursor => hub.interruption.notify_one(),
            Some(_) => {}
        }
        Self { client: client.clone(), key, receiver, rewind_receiver }
    }

    /// Waits for an event, an error or a possible rollback. The watch has no event from its own position on and before
    /// the returned one. Also returns whether it must rewind.
    pub(super) async fn wait_for_position(&mut self) -> (Position, bool) {
        // Waking a watch drops its `rewind_sender`.
        let must_rewind = (&mut self.rewind_receiver).await.is_ok();
        // The hub sends the position, and removes the waiter, under its mutex.
        let position = self.find_position().or_else(|| self.receiver.try_recv().ok());
        (position.unwrap_or_default(), must_rewind)
    }

    /// Returns such a position while the watch is idle.
    pub(super) fn find_position(&self) -> Option<Position> {
        let state = self.lock_hub()?;
        state.cursor.max(Some(state.waiters.get(&self.key)?.position))
    }

    /// Returns `None` in the child of a `fork`.
    fn lock_hub(&self) -> Option<MutexGuard<'_, State>> {
        let owner = &self.client.owner;
        (!owner.driver.process.is_inherited()).then(|| owner.watch_hub.lock_state())
    }
}

impl Drop for IdleWatch {
    fn drop(&mut self) {
        if let Some(mut state) = self.lock_hub() {
            state.waiters.remove(&self.key);
            state.new_waiters.remove(&self.key);
            // The task keeps the client's session open.
            if state.waiters.is_empty() {
                self.client.owner.watch_hub.interruption.notify_one();
            }
        }
    }
}
