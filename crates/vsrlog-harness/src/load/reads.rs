//! The open-loop reads of a scenario: balances and statements, each a Poisson process on every client thread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use tokio::task::JoinSet;

use super::threads::PreciseTimer;
use super::workload::ACCOUNTS_PER_BALANCE_READ;
use super::{MAX_SENDS_PER_TURN, OpenLoop, SEND_TICK};
use crate::driver::Driver;
use crate::records::ReadQuery;

impl<D: Driver> OpenLoop<D> {
    /// Sends the reads of the clients of one thread, and waits for their answers.
    pub(super) async fn send_scheduled_reads(self: Arc<Self>, thread_index: usize) {
        let clients = Vec::from_iter(
            (0..self.clients.len())
                .filter(|&index| self.threads.get_thread_index(index) == thread_index),
        );
        let load = &self.scenario.load;
        let total_rate =
            load.balance_reads_per_s / ACCOUNTS_PER_BALANCE_READ as f64 + load.statements_per_s;
        let rate = total_rate * clients.len() as f64 / load.clients as f64;
        if rate == 0.0 {
            return;
        }
        let stream = (self.phase.index << 32 | self.share.index << 16 | thread_index) as u64;
        let mut rng = SmallRng::seed_from_u64(self.scenario.seed.rotate_left(48) ^ !stream);
        let (timer, mut reads) =
            (PreciseTimer::new().expect("cannot create a timer"), JoinSet::new());
        let mut time_s = self.phase.start.as_secs_f64();
        for number in 1_u64.. {
            time_s += rng.sample::<f64, _>(Exp1) / rate;
            if time_s >= self.phase.end.as_secs_f64() {
                break;
            }
            let intended = Duration::from_secs_f64(time_s);
            // A sleep for each read would cost more than the read. The delay counts as latency.
            let tick = self.origin
                + Duration::from_nanos(
                    intended.as_nanos().next_multiple_of(SEND_TICK.as_nanos()) as u64
                );
            if tick > Instant::now() {
                timer.sleep_until(tick).await.expect("cannot wait for the timer");
            } else if number.is_multiple_of(MAX_SENDS_PER_TURN) {
                tokio::task::yield_now().await;
            }
            let query = match rng.random_bool(load.statements_per_s / total_rate) {
                true => ReadQuery::Statement {
                    account_id: self.workload.sample_uniform_account_id(&mut rng),
                },
                false => ReadQuery::Balances { seed: rng.random() },
            };
            let (load, client) = (Arc::clone(&self), clients[rng.random_range(0..clients.len())]);
            reads.spawn(async move {
                load.clients[client]
                    .perform_read(&load.workload, query, load.origin, intended)
                    .await
            });
            while let Some(result) = reads.try_join_next() {
                result.expect("a read has panicked");
            }
        }
        reads.join_all().await;
    }
}
