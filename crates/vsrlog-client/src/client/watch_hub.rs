//! One poll for all idle watches of a client, so that their number costs the cluster nothing.
//!
//! While any watch is idle, a task reads the keys of new events under the longest prefix that all of them share. It wakes
//! a watch at its first matching event, and every watch at an error, which each then gets from a read of its own.
//!
//! It also wakes a watch whose position is of another lineage, so that the [cursor](super::cursor) of that watch reacts.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Notify, oneshot};
use vsrlog_client_core::CallError;
use vsrlog_format::types::OpNumber;

use super::lineage::Lineage;
use super::watch::{EventBatch, encode_query};
use super::{Client, ClientError, Position, StreamCursor};

/// Every op ends a poll. So after one that has woken no watch, the next waits for this long.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A prefix, and a number that tells its watches apart.
type WaiterKey = (Bytes, u64);

struct Waiter {
    position: Position,
    /// Takes the position at which the watch continues.
    sender: oneshot::Sender<Position>,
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
            self.waiters.values_mut().for_each(|it| it.position = cursor.max(it.position));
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
        self.wake_watches(|position| position.op < op);
    }

    fn wake_lost_watches(&mut self, lineage: &Lineage) {
        self.wake_watches(|position| lineage.is_lost(position));
    }

    /// Wakes each watch for whose current position `is_woken` is true.
    fn wake_watches(&mut self, is_woken: impl Fn(Position) -> bool) {
        let cursor = self.cursor.unwrap_or_default();
        for (_, waiter) in self.waiters.extract_if(.., |_, it| is_woken(cursor.max(it.position))) {
            let _ = waiter.sender.send(cursor.max(waiter.position));
        }
    }
}

/// Wakes every watch if the task is dropped with its runtime.
struct HubTask(Option<Client>);

impl HubTask {
    async fn run_polls(mut self) {
        let client = self.0.clone().expect("the task has not ended");
        let hub = &client.owner.watch_hub;
        let mut cursor = StreamCursor::new(Position::default());
        while let Some((from, prefix)) = { hub.lock_state().begin_poll() } {
            let mut poll = client.start_long_poll(None, from.op, encode_query(from, &prefix, true));
            cursor.restart_at(from);
            let reply = tokio::select! {
                reply = poll.receive_checked_reply(&mut cursor) => reply,
                () = hub.interruption.notified() => continue,
            };
            hub.lock_state().wake_lost_watches(cursor.get_lineage());
            let Some(reply) = reply.transpose() else {
                // The cursor may have skipped the gap of a restore.
                hub.lock_state().wake_watches_before(cursor.get_fetch_position().op);
                continue;
            };
            let must_wait = match reply
                .and_then(|reply| EventBatch::decode_reply(reply, &mut cursor))
            {
                Ok(batch) => !hub.lock_state().finish_poll(&batch) && batch.is_complete,
                Err(ClientError::Call(CallError::Trimmed { first_op })) if first_op > from.op => {
                    let mut state = hub.lock_state();
                    state.wake_watches_before(first_op);
                    state.cursor = Some(cursor.get_lineage().identify_position(first_op.into()));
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
}

impl IdleWatch {
    pub(super) fn register(client: &Client, prefix: Bytes, position: Position) -> Self {
        let (hub, (sender, receiver)) = (&client.owner.watch_hub, oneshot::channel());
        let mut state = hub.lock_state();
        state.waiter_count += 1;
        let key = (prefix, state.waiter_count);
        state.new_waiters.insert(key.clone(), Waiter { position, sender });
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
        Self { client: client.clone(), key, receiver }
    }

    /// Waits for an event or an error. The watch has no event from its own position on and before the returned one.
    pub(super) async fn wait_for_position(&mut self) -> Position {
        (&mut self.receiver).await.unwrap_or_default()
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
