//! The order in which the waiting reads of several connections get a thread.
//!
//! The connection that has used the least time goes first, so one that sends many reads or slow ones
//! delays only itself. A connection that has been idle starts level with the others: it saves nothing up.
//!
//! A read that has waited for [`READ_TIMEOUT`] expires. Its client is about to repeat it or to ask
//! another replica, so an overloaded replica would otherwise compute only answers that nobody awaits.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::{Duration, Instant};

use vsrlog_format::types::ConnectionId;

/// Below a client's default retry timeout.
const READ_TIMEOUT: Duration = Duration::from_millis(200);
/// How often a connection that cannot take a turn is checked again.
const RECHECK_INTERVAL: Duration = Duration::from_millis(1);
/// Charged when a turn begins, so that connections alternate while their turns are unfinished.
const MIN_TURN_COST: Duration = Duration::from_micros(1);
/// While no read waits, more accounts than this are forgotten.
const MAX_IDLE_ACCOUNT_COUNT: usize = 64;

/// A read that has left the queue. Pass its `connection` to [`ReadQueue::finish_turn`].
pub(super) struct Turn<T> {
    pub(super) connection: ConnectionId,
    pub(super) read: T,
    pub(super) is_expired: bool,
    pub(super) queue_time: Instant,
}

struct Account<T> {
    waiting: VecDeque<(Instant, T)>,
    running_count: usize,
    /// On the scale of [`ReadQueue::virtual_time`].
    used_time: Duration,
}

/// The protocol bounds the number of reads.
pub(super) struct ReadQueue<T> {
    /// Each is either in `order` or in `suspended`. An idle one stays until its turn comes.
    accounts: HashMap<ConnectionId, Account<T>>,
    /// By `used_time`, which may have grown since.
    order: BTreeSet<(Duration, ConnectionId)>,
    suspended: BTreeSet<ConnectionId>,
    recheck_time: Instant,
    /// The highest `used_time` at which a turn has begun.
    virtual_time: Duration,
    waiting_count: usize,
}

impl<T> Default for ReadQueue<T> {
    fn default() -> Self {
        Self {
            accounts: HashMap::new(),
            order: BTreeSet::new(),
            suspended: BTreeSet::new(),
            recheck_time: Instant::now(),
            virtual_time: Duration::ZERO,
            waiting_count: 0,
        }
    }
}

impl<T> ReadQueue<T> {
    pub(super) fn push_read(&mut self, now: Instant, connection: ConnectionId, read: T) {
        self.insert_read(now, connection, read, |_| false);
    }

    /// Queues `read` ahead of those of its connection for which `is_overtaken` holds, which must be the last.
    pub(super) fn insert_read(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        read: T,
        is_overtaken: impl Fn(&T) -> bool,
    ) {
        let account = self.accounts.entry(connection).or_insert_with(|| {
            self.order.insert((self.virtual_time, connection));
            Account { waiting: VecDeque::new(), running_count: 0, used_time: self.virtual_time }
        });
        let index = account.waiting.partition_point(|(_, other)| !is_overtaken(other));
        // It expires no later than the reads that it would hide.
        let expiry_time = account.waiting.get(index).map_or(now + READ_TIMEOUT, |(time, _)| *time);
        account.waiting.insert(index, (expiry_time, read));
        self.waiting_count += 1;
        if account.waiting.len() == 1 {
            self.resume_connection(connection);
        }
    }

    /// Returns the next read. `can_start` gets a connection and the number of its unfinished turns, and
    /// decides whether that may have another. An expired read needs no permission.
    pub(super) fn start_turn(
        &mut self,
        now: Instant,
        can_start: impl Fn(ConnectionId, usize) -> bool,
    ) -> Option<Turn<T>> {
        if now >= self.recheck_time {
            self.recheck_time = now + RECHECK_INTERVAL;
            while let Some(&connection) = self.suspended.first() {
                self.resume_connection(connection);
            }
        }
        while self.waiting_count > 0
            && let Some((used_time, connection)) = self.order.pop_first()
        {
            let account = self.accounts.get_mut(&connection).expect("it was in the order");
            let is_expired = account.waiting.front().is_some_and(|(time, _)| *time <= now);
            if used_time < account.used_time {
                self.order.insert((account.used_time, connection));
            } else if account.waiting.is_empty() && account.running_count == 0 {
                self.accounts.remove(&connection);
            } else if (is_expired || can_start(connection, account.running_count))
                && let Some((expiry_time, read)) = account.waiting.pop_front()
            {
                self.virtual_time = self.virtual_time.max(used_time);
                self.waiting_count -= 1;
                account.running_count += 1;
                account.used_time += MIN_TURN_COST;
                self.order.insert((account.used_time, connection));
                let queue_time = expiry_time - READ_TIMEOUT;
                return Some(Turn { connection, read, is_expired, queue_time });
            } else {
                self.suspended.insert(connection);
            }
        }
        None
    }

    /// Like [`Self::start_turn`], but returns a read if any waits, as an expired one.
    pub(super) fn expire_next_read(&mut self, now: Instant) -> Option<Turn<T>> {
        self.recheck_time = now;
        self.start_turn(now, |_, _| true).map(|turn| Turn { is_expired: true, ..turn })
    }

    pub(super) fn has_waiting_reads(&self) -> bool {
        self.waiting_count > 0
    }

    /// Charges `connection` for a turn that took `duration`. Returns the charge.
    pub(super) fn finish_turn(&mut self, connection: ConnectionId, duration: Duration) -> Duration {
        let account = self.accounts.get_mut(&connection).expect("a turn keeps its account");
        // A job that has hung must not cost its connection all turns for as long again.
        let charge = duration.min(READ_TIMEOUT);
        account.running_count -= 1;
        account.used_time += charge;
        self.resume_connection(connection);
        if self.waiting_count == 0 && self.accounts.len() > MAX_IDLE_ACCOUNT_COUNT {
            self.accounts.retain(|_, account| account.running_count > 0);
            self.order.retain(|(_, connection)| self.accounts.contains_key(connection));
            self.suspended.retain(|connection| self.accounts.contains_key(connection));
        }
        charge
    }

    /// Returns when [`Self::start_turn`] may next return a read, if any waits.
    pub(super) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        (self.waiting_count > 0)
            .then(|| if self.order.is_empty() { self.recheck_time.max(now) } else { now })
    }

    fn resume_connection(&mut self, connection: ConnectionId) {
        if self.suspended.remove(&connection) {
            let account = self.accounts.get_mut(&connection).expect("it was suspended");
            account.used_time = account.used_time.max(self.virtual_time);
            self.order.insert((account.used_time, connection));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// A read is the time that it takes.
    fn push_reads(
        queue: &mut ReadQueue<Duration>,
        now: Instant,
        (connection, count, cost): (u64, usize, Duration),
    ) {
        (0..count).for_each(|_| queue.push_read(now, ConnectionId(connection), cost));
    }

    /// Returns the connections of up to `count` turns.
    fn run_turns(queue: &mut ReadQueue<Duration>, now: Instant, count: usize) -> Vec<u64> {
        let run_turn = || {
            let turn = queue.start_turn(now, |_, _| true)?;
            queue.finish_turn(turn.connection, turn.read);
            Some(turn.connection.0)
        };
        std::iter::from_fn(run_turn).take(count).collect()
    }

    #[test]
    fn connections_get_equal_time_and_a_new_one_goes_next() {
        let (mut queue, now) = (ReadQueue::default(), Instant::now());
        push_reads(&mut queue, now, (1, 1000, 10 * MILLISECOND));
        push_reads(&mut queue, now, (2, 1000, MILLISECOND));

        let turns = run_turns(&mut queue, now, 110);
        push_reads(&mut queue, now, (3, 1000, MILLISECOND));
        let later_turns = run_turns(&mut queue, now, 210);

        let count_turns =
            |turns: &[u64], id| turns.iter().filter(|&&connection| connection == id).count();
        assert_eq!([1, 2].map(|id| count_turns(&turns, id)), [10, 100]);
        assert_eq!(later_turns[0], 3);
        assert_eq!([1, 2, 3].map(|id| count_turns(&later_turns, id)), [10, 100, 100]);
    }

    #[test]
    fn connection_with_one_slow_read_at_a_time_keeps_its_charge() {
        let (mut queue, now) = (ReadQueue::default(), Instant::now());
        push_reads(&mut queue, now, (2, 100, MILLISECOND));
        push_reads(&mut queue, now, (1, 1, 10 * MILLISECOND));
        assert_eq!(run_turns(&mut queue, now, 3), [1, 2, 2]);
        push_reads(&mut queue, now, (1, 1, 10 * MILLISECOND));
        assert_eq!(
            run_turns(&mut queue, now, 20).iter().position(|&connection| connection == 1),
            Some(8)
        );
    }

    #[test]
    fn connection_that_cannot_start_delays_no_other_and_its_reads_expire() {
        let (mut queue, now) = (ReadQueue::default(), Instant::now());
        [1, 1, 2].into_iter().for_each(|id| push_reads(&mut queue, now, (id, 1, MILLISECOND)));
        let mut start_turn = |delay, blocked_id| {
            let turn = queue.start_turn(now + delay, |connection, _| connection.0 != blocked_id);
            (turn.map(|turn| (turn.connection.0, turn.is_expired)), queue.get_deadline(now + delay))
        };

        assert_eq!(start_turn(Duration::ZERO, 1).0, Some((2, false)));
        assert_eq!(start_turn(RECHECK_INTERVAL, 1), (None, Some(now + 2 * RECHECK_INTERVAL)));
        assert_eq!(start_turn(2 * RECHECK_INTERVAL, 0).0, Some((1, false)));
        assert_eq!(start_turn(READ_TIMEOUT, 1), (Some((1, true)), None));
    }

    #[test]
    fn accounts_of_past_connections_are_bounded() {
        let (mut queue, now) = (ReadQueue::default(), Instant::now());
        for connection in 0..10_000 {
            push_reads(&mut queue, now, (connection, 1, MILLISECOND));
            assert_eq!(run_turns(&mut queue, now, 2), [connection]);
            assert!(queue.accounts.len() <= MAX_IDLE_ACCOUNT_COUNT);
            assert_eq!(queue.accounts.len(), queue.order.len() + queue.suspended.len());
        }
    }
}
